# A supervisor restored from before genesis created a second ring

**Found by** a model developer, while resolving a contradiction between the manual and the Go documentation about backups (K38).

**Symptom.** The supervisor's directory was copied after `network init`, and restored later. In a network without running bootstrap peers, four new peers registered before any member had renewed its lease.
The supervisor created an empty ring from them, whose later epochs displaced the real group. If a member did register first, the supervisor believed that it knew every recovery that it had ordered, and could order a rival.

**Cause.** The mark that allows genesis survives a copy. The supervisor waited one second for an existing ring to show itself, and a ring that it then found did not count as a restore.

**First fix.** A copied directory waited for half a lease, in which every running member names its configuration. Finding a ring starts the same rules as any restore.
If every peer that knew the ring was off for those minutes, the supervisor saw exactly what it sees in a new network whose directory was copied, and still created a second ring.

**Fix.** Only the operator can tell the two apart. A copy creates no ring, and its log and status name `pollen network confirm-new`, which marks it as the original. The wait is gone.
It is no flag of the daemon, which would stay in a unit file, and not `accept-backup`, which a restore runs over many directories.

**Tests.** `TestSupervisorRestoredFromBeforeGenesisWaitsForMembersThatAreOff` was the expected failure, and passes. `TestSupervisorRestoredFromBeforeGenesisCreatesNoSecondRing` and `TestSupervisorRestoredFromBeforeGenesisOrdersNoRecoveryByItself`
cover running members. A first version of the former passed without any fix, because it looked for the second ring after that had left its first epoch. `TestCopyOfANewDirectoryCreatesTheRingAfterItsConfirmation` runs real daemons.

**Cost.** A new network whose directory was copied, for example into a container, needs one more command. A disk image of the new directory cannot be detected, like any other.
