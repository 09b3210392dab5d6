# A long supervisor outage loses ranges (K10)

**Found by** the project's own risk study.

**Symptom.** If all peers in a group and its list leave while the supervisor is down, the range is lost, although new peers have started. Before that, groups exceed 21 colluders after about 6 hours, because colluders never leave.

**Cause.** Only the supervisor admits peers. A group can take only the 448 candidates in its last list.

**No fix with admitted peers alone.** At 15% hourly churn, a share e^(−0.15 t) of the honest peers that the supervisor has admitted is left after t hours, and all colluders are. From 5%, they are a third of those after 15 hours.
That holds for longer lists, for the lists of other groups, and for the whole registry. Once no admitted honest peer is left, the range is either unavailable or in the attacker's hands. Refusing writes once a list is exhausted
keeps a rollback out of reach until 43 colluders hold slots.

**Admission without the supervisor** is therefore the only fix, and it is not impossible, but a second design. Members cannot sample those who contact them, which an attacker does most. They would have to
derive a peer's range from its address and from randomness that the attacker cannot predict or bias, verify that address in every group, and agree on the result. Every client would have to trust such groups. We did not build it.

A peer that leaves keeps its disk, so the range returns with its last members, and no lookup is wrong meanwhile while the fault limit holds.

**Test.** `TestKnownBugRangeIsLostIfAllListedPeersLeaveWhileTheSupervisorIsDown`.
