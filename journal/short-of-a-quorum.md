# Lookups wait while a group is short of a quorum (K18, K19, U39)

These come from the project's scenario runs and campaign, and U39 from a model tester. A model developer reproduced them on virtual time, in a group of 16 with a quorum of 11. K19 is [fixed](slow-new-member.md), and the others stay open.

**K18.** After 6 members crash, the range is recovered within 28 to 32 s. A read needs a quorum, and a majority is none. Test: `TestKnownBugLookupsStopUntilAMajorityIsRecovered`.
Writing it exposed [a read that never noticed the recovery](read-across-a-recovery.md). The timeouts of writes during the copies, and the operator's part with 40% of a ring missing, have no test.
No fix can meet 2 s: the missing members may be serving behind a partition, so the survivors may answer only after a recovery has excluded them, and the detection alone takes over a heartbeat.

**U39.** Dead members keep their slots, and a restarted member votes only after it has merged the state of a quorum. With 3 dead and 3 restarted members, 13 run, but a read takes 7.8 s.
Test: `TestKnownBugRestartsBesideDeadMembersStopLookups`.

A later trace divided the 7.5 s until the restarted members voted: 0.4 s for the first tick, 2.1 s for the copy that precedes a merge, whose requests to dead members time out, and 5 s in which the merge waits for a quorum of
members that have not restarted. That wait keeps the disk of a restarted member, which may be an old image, out of the quorum wherever enough others answer. We did not shorten it, since that trades a possible wrong answer
for seconds, and the timeouts alone exceed 2 s.

That is one cause, and may not be the only one. In `restart_in_storm`, simulated with 300 peers at 86cad2d, 289 lookups failed within 50 s, most of them in one of four ranges, and all but 7 at restarted clients, which make their
login's lookups at once. With 64 peers, groups of 32, 15% crashed and 30% restarted, 20% of the lookups of the wave failed with one seed of three. Neither run was traced, and none used real processes.
