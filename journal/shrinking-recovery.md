# A partition shrank a group of 64 to its bridges or its spare peer (U2)

**Found by** a model's review of the design (campaign seed 8963), and by a model tester of forks on real processes.

**Symptom.** After a bridged partition, three peers held the whole ring. After a one-way partition it was one spare peer, whose exit lost the range.

**Cause.** Three rules met. After a minute without a quorum, 22 reports make a slot vacant. Reports from the other side counted, so each side evicted the other, and members signed
plans that evicted themselves. And the plan of a single group deleted any number of unfilled slots.

**Fix.** A member ignores reports that accuse it among more than f others, and, once it suspects more than f itself, the reports of its suspects. It signs no plan that evicts it, unless it has resigned.
A plan keeps enough slots to tolerate as many faulty members as its recovery, s − 22 among s survivors: 34 slots for 33, and 61 for 42 (`spec/threshold.pml`).

**Rejected.** The review proposed to keep as many slots as the survivors are a quorum of, 49 for 33. One silent survivor would then keep the successor from ever serving. The smallest safe size leaves the most slack.
A check of the signers in `RecoveryRequest.Verify` cannot see who has resigned, and would refuse legitimate plans even to the operator. Most signers are honest, so their own rule suffices.

**A bug in the fix**, from a model tester's lead: without spare peers, a majority that consisted mostly of client-only members had no plan, because the others could not fill the smallest size.
Its test showed a worse one, which 770dcd6 shares by reading: resigning members signed a plan that removed them before anyone had noticed three crashes, and the successor had one running member of four.
A resigning member now signs only if it keeps its slot or its replacement has answered, and such members keep their slots if the recovery needs them (`TestMajorityOfMostlyClientOnlyMembersIsRecoveredWithoutSparePeers`).
That rule first counted a member that had resigned and then left as running, so a bare majority had no plan. A model tester's script showed it (`TestClientOnlyMemberThatHasLeftCountsAsFailed`).

**Tests.** `TestBridgedPartitionDoesNotLeaveTheGroupToItsBridges`, `TestOneWayPartitionLeavesTheRangeToTheMajority`, `TestSingleGroupWithoutSparePeersShrinksInItsRecovery`.

**Cost.** A bridged even partition is unavailable until it ends. So is a bare majority that needs a bridging member, as at 770dcd6 (`TestKnownBugMajorityThatNeedsABridgingMemberWaitsForThePartitionToEnd`). We tried no fix for that: the member would have to choose a side from reports, which is how this bug began. Without spare peers, a recovered group keeps vacant slots until their leases end, and has little slack meanwhile: 42 survivors need 41.
Members of 770dcd6 shrink further, and so sign another plan. A model tester showed that a mixed group without spare peers then has no majority for either, and no command helps. It served 8 s after the old members had restarted with the new build. We keep that, because the old plan is the unsafe one.

**A random search** on virtual time, which we did not keep, ran 400 sequences of up to four symmetric, one-way and bridged partitions with supervisor restarts, in rings of one to four groups of 7 to 16, without colluders.
249 had a recovery. None had a stale read or a lost write, and every ring became whole again without an operator.
