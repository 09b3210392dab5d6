# A long supervisor outage loses ranges (K10)

**Found by** the project's own risk study.

**Symptom.** If all peers in a group and its list leave while the supervisor is down, the range is lost, although new peers have started. Before that, groups exceed 21 colluders after about 6 hours, because colluders never leave.

**Cause.** Only the supervisor admits peers. A group can take only the 448 candidates in its last list.

**No fix within the design.** To survive complete turnover, a group would have to admit peers that no authority has sampled. Identities are free, and the members cannot sample addresses fairly: they see only who contacts them, which an attacker
does most. That would turn an outage after many hours into a captured group after minutes. Longer lists only postpone both effects, since their honest entries leave at the same rate. Refusing writes once a list is exhausted
keeps a rollback out of reach until 43 colluders hold slots. We tried no change.

**Test.** `TestKnownBugRangeIsLostIfAllListedPeersLeaveWhileTheSupervisorIsDown`.
