# A restarted supervisor ordered no recovery, and waited for client-only peers (U28)

**Found by** a model tester of membership, on real processes.

**Symptom.** A group that lost its quorum just after a restart was down for almost 8 minutes. Members in the client role kept the supervisor from signing lists for 12 hours.

**Cause.** Orders waited for the registry to refill, because the threshold depended on leases. And a member that answers probes without registering counted as a peer that has not found the supervisor yet.

**Fix.** [Leases decide no order](minority-recovery.md), so orders do not wait. A member that resigns says so in its reply to a probe, and does not count.

**Tests.** `TestRestartedSupervisorOrdersARecoveryBeforeItsRegistryHasRefilled`, `TestMembersInTheClientRoleDoNotKeepARestartedSupervisorFromSigningLists`.

**Cost.** One flag in a reply. Members that answer a probe and crash before they register still delay the lists by up to a lease.
