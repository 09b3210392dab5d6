# Lookups wait while a group is short of a quorum (K18, K19, U39)

These come from the project's scenario runs and campaign, and U39 from a model tester. A model developer reproduced them on virtual time, in a group of 16 with a quorum of 11. They stay open, and no fix was tried.

**K18.** After 6 members crash, the range is recovered within 28 to 32 s. A read needs a quorum, and a majority is none. Test: `TestKnownBugLookupsStopUntilAMajorityIsRecovered`.
Writing it exposed [a read that never noticed the recovery](read-across-a-recovery.md). The timeouts of writes during the copies, and the operator's part with 40% of a ring missing, have no test.

**K19.** A rotation waits only a limited time for its candidate's copy, and the ready statements of colluders complete the handoff. If f colluders then answer no client, a read needs the new member.
With 4 s for each fetch of records, a read waited 103 s. With 2 s, none took over 90 ms. Waiting 5 minutes for slow candidates [gained nothing](agreement-tests.md).
Test: `TestKnownBugSlowNewMemberCostsTheQuorumBesideSilentColluders`.

**U39.** Dead members keep their slots, and a restarted member votes only after it has merged the state of a quorum. With 3 dead and 3 restarted members, 13 run, but a read takes 7.8 s.
Test: `TestKnownBugRestartsBesideDeadMembersStopLookups`.

That is one cause, and may not be the only one. In `restart_in_storm`, simulated with 300 peers at 86cad2d, 289 lookups failed within 50 s, most of them in one of four ranges, and all but 7 at restarted clients, which make their
login's lookups at once. With 64 peers, groups of 32, 15% crashed and 30% restarted, 20% of the lookups of the wave failed with one seed of three. Neither run was traced, and none used real processes.
