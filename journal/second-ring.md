# A supervisor restored from before genesis created a second ring

**Found by** a model developer, while resolving a contradiction between the manual and the Go documentation about backups (K38).

**Symptom.** The supervisor's directory was copied after `network init`, and restored later. In a network without running bootstrap peers, four new peers registered before any member had renewed its lease.
The supervisor created an empty ring from them, whose later epochs displaced the real group. If a member did register first, the supervisor believed that it knew every recovery that it had ordered, and could order a rival.

**Cause.** The mark that allows genesis survives a copy. The supervisor waited one second for an existing ring to show itself, and a ring that it then found did not count as a restore.

**Fix.** A copied directory waits for half a lease after enough peers have registered, in which every running member names its configuration. Finding a ring starts the same rules as any restore.

**Tests.** `TestSupervisorRestoredFromBeforeGenesisCreatesNoSecondRing` and `TestSupervisorRestoredFromBeforeGenesisOrdersNoRecoveryByItself`. A first version of the former passed without the fix,
because it looked for the second ring after that had left its first epoch.

**Cost.** A new network whose directory was copied, for example into a container, gets its ring 5 minutes later.

**Open.** If every peer that knows the ring is off for those minutes, the supervisor sees exactly what it sees in such a new network (`TestSupervisorRestoredFromBeforeGenesisWaitsForMembersThatAreOff`).
Refusing every copy would close that, but would break each deployment that creates its network on another machine. The documented backup holds only the keys, and never creates a ring.
