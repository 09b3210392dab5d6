# An old client's update stopped a restored network (U31)

A model tester of the operator's tools found it. The backup predated a key replacement. One client offered its saved update, all peers dropped the restored routes, the supervisor did not start again, and health said `ok`.

Clients fetch updates and pass none on. That does not suffice: the update is genuine, any peer may hold it, and that client cannot read routes of the revoked key. A peer that ignored it would also ignore the revocation of a
stolen key. So the restore keeps the newest file and key, or signs a newer revision. If that step is missed, every range is `unavailable` with the cause, and `replace-key` repairs it.

Tests: `TestClientPassesNoUpdateToARestoredNetwork`, `TestRevokedSupervisorReportsAnOutageUntilItsKeyIsReplaced`. Cost: a release with a newer file spreads it through its peers only.
