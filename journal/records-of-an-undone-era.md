# Records of an era that a restore had undone stopped the range

**Found by** a model tester of the operator's tools. A range was reopened and written, and the network was then restored from an earlier backup. Peers of the reopened group got slots before they had deleted their copies.
Their keys became unreadable, every handoff stalled, and a second reopening served values of the first.

**Cause.** A record of a later era outranks every valid version, while clients count no vote for it and other members refuse it. Nothing removed it. The restored supervisor then saw the range serve in era 0, and chose era 1 again.

**Fix.** A peer deletes its copy of a range that has such a record before it copies or joins the range (`undoneera.go`). What a membership holds is kept, so a returning old group cannot empty a member of the reopened one.
`Store.Discard` would have been smaller, but its records return at a restart. The era of a reopening follows the clock once the range has been restored.

That was a regression, which the next model tester found: an undone reopening that had followed the clock too had the same era for a week. So the restore generation also selects one of the next 128 eras. That differs from the era of a history
that was never restored, and from that of another restore 127 times in 128. It may be lower than the undone era, whose records the peers delete.
A third tester found that a supervisor from before a move then chose a lower era than the reopening that it had forgotten. One that has not seen the range serve starts above those 128 (`TestSupervisorFromBeforeAMoveReopensInALaterEra`, which fails without that).
If the forgotten one had not seen it serve either, its era is still higher. That case stays open (`TestKnownBugSupervisorFromBeforeAMoveReopensInAnEarlierEra`): without the spread it would share an era after a restore, which is a wrong answer instead of an outage.

**Tests**, seen to fail without the fixes: `TestLaterPeersBringNoRecordsOfAnUndoneEra` and `TestReopeningAfterARestoreDoesNotReuseTheUndoneEra`. The tester's script passes, also with a second reopening.

**Cost.** One pass over the range's index for each new slot and epoch. The first reopening after each restore uses up to 128 of the 2,048 spare eras, besides those of the clock.

**Writes of the same era can return.** A later peer brings its copy along, and a former member refreshes its own from any member of the route that it knows, which made `TestRestoredPeersDoNotRecoverAnAbandonedGroupWithoutItsRecords`
depend on the random draws. Those are newer signed versions, so nothing is rolled back, and no peer can tell them from writes that a quorum has yet to store. The manual says so, the test accepts either version, and `TestWriteFromAfterTheBackupDoesNotReturnWithALaterPeer` is expected to fail.

A model developer built two fixes. Deleting the copy at each invitation by a restored group left the test failing, because a peer can join without one. Deleting it when a configuration with a later restore generation ends a membership
passed the test, and destroyed saved writes elsewhere. In a simulation of [two restores that wrong clocks misorder](later-peer-after-restore.md), one peer of the first displaced the group of the second. All four members then deleted a write that they had saved,
which they otherwise keep. A peer cannot know which history the operator meant, so neither was kept. No fix is complete either: anyone who has read such a record can publish it again, and only a new era, which also voids the restored records, would refuse it.

**Open: later peers of 770dcd6.** They lack that rule, and join with their records. Once over f had slots, a model tester found all restored keys unavailable, in 8 of 8 runs on real processes.
Their upgrade did not help within 100 s, because a peer keeps whatever a membership holds. `TestKnownBugUpgradedMembersKeepRecordsOfAnUndoneEra` is expected to fail.

**A failed attempt.** An upgraded member discarded such records at its start, before its catch-up. That repaired a group of 4 in which two or three held them. With all four, which rotation reached within 20 s in the tester's run, a saved key read as "not found":
the later record had replaced the restored version everywhere. A member cannot tell the two cases apart, and a wrong answer is worse than the outage.
