# A slow new member cost the quorum (K19)

**Found by** the project's campaign, and reproduced by a model developer on virtual time.

**Symptom.** With f colluders that answer no client, and 4 s for each fetch of records, a read waited 103 s after a rotation.

**Cause.** A rotation waits only a limited time for its candidate's copy, and the ready statements of colluders complete the handoff. A read then needs every honest member, and the new one did not vote until its copy ended.

**Fix.** Once the predecessor has retired, a late member of an ordinary successor gives the [partial votes](partial-votes.md) of a recovery's newcomer. A quorum still needs more than f complete votes. Merges, splits and
restarted processes give none. `spec/partial.pml` has the case: joint acknowledgements can save a write without any complete vote, and the rule holds. It also has a counterexample for a partial voter that
still discards unsaved keys for the checkpoint, so that ends when the successor is active.

**Tests.** `TestSlowNewMemberCostsNoQuorumBesideSilentColluders` and `TestLateMemberOfAnOrdinaryHandoffVotesPartially` fail without the fix. `TestLateMemberStoresWritesWithoutVoting` asserted the old rule, and now restarts its member first.

**Failed attempt.** Waiting 5 minutes for slow candidates [gained nothing](agreement-tests.md).

**Cost.** None was measured. Clients of 770dcd6 count partial votes in any configuration, so no version changes. The next agreement still needs a quorum of ready members.
