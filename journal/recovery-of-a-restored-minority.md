# `ring recover --promises N` could not repair a restored minority

**Found by** a model tester of the operator's tools. Only three of a group's seven directories had a backup. The command that `ring status` advised failed every time, which left `reopen` and the loss of intact records. 770dcd6 recovers that group.

**Cause.** A restored identity signs nothing until a majority [confirms the restore](restored-member-identity.md), so it could not request a recovery.

**Fix.** If nobody requests a recovery, the command tells the members its N. A member resumes if N have confirmed that they were restored, and fewer than a quorum have answered at all. It cannot catch up without a quorum, so it
only requests the recovery, which the repeated command orders. That assumes what the command always assumes: the other members are gone.

**Tests.** `TestOperatorRecoversARestoredMinority` fails without the fix. `TestOperatorsRecoveryRevivesNoRestoredMinorityBesideAQuorum` covers the guard.

**Cost.** The operator runs the command twice, two minutes apart. One field is appended to a request. If the other members return after the first run, the restored ones count as faulty.
