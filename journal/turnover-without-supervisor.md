# A long supervisor outage loses ranges (K10)

**Found by** the project's own risk study.

**Symptom.** If all peers in a group and its list leave while the supervisor is down, the range is lost, although new peers have started. Before that, groups exceed 21 colluders after about 6 hours, because colluders never leave.

**Cause.** Only the supervisor admits peers. A group can take only the 448 candidates in its last list.

**No fix with admitted peers alone.** At 15% hourly churn, a share e^(−0.15 t) of the honest peers that the supervisor has admitted is left after t hours, and all colluders are. From 5%, they are a third of those after 15 hours.
That holds for longer lists, for the lists of other groups, and for the whole registry. Once no admitted honest peer is left, the range is either unavailable or in the attacker's hands. Refusing writes once a list is exhausted
keeps a rollback out of reach until 43 colluders hold slots.

**Admission without the supervisor** is therefore the only fix, and it is not impossible, but a second design. Members cannot sample those who contact them, which an attacker does most. They would have to
derive a peer's range from its address and from randomness that the attacker cannot predict or bias, verify that address in every group, and agree on the result. Every client would have to trust such groups.

**Failed attempt.** We built the simplest form. A peer whose registration gets no answer applies to all members of the range that the hash of its address selects. Every two minutes, each member makes a list of
its current applicants, one for each address, in the order of a hash of the address and the configuration. The agreement then works as with a signed list. Each run had a group of 7 on virtual time:

| Run | The product | The prototype |
|---|---|---|
| No supervisor; one of 30 peers is replaced every 5 minutes | Unavailable within 40 minutes | Serves for all 200 minutes. Its proof has 47 of at most 64 steps by then |
| The same, and three colluders each reach only half of the peers | The same | The members' lists differ, so they decide nothing more. Unavailable within an hour |
| The supervisor runs, with 60 honest peers. An attacker cuts it off from the members alone, and three colluders apply | No colluder gets a slot in 30 minutes | All three have one after 9 minutes, and the fault limit is 2 |

An agreement on the applicants could repair the second run, but not the third: honest peers that reach the supervisor do not apply, and the members cannot tell that from an outage. So all peers would have to apply at all times, and each group would
repeat the supervisor's admission. The prototype turns the loss of one link into a captured group, which is worse than the bug, so we removed it.

A peer that leaves keeps its disk, so the range returns with its last members, and no lookup is wrong meanwhile while the fault limit holds.

**Test.** `TestKnownBugRangeIsLostIfAllListedPeersLeaveWhileTheSupervisorIsDown`.
