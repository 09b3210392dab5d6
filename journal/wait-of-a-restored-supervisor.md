# A restored supervisor ended its wait before the peers could reach it

**Found by** a model tester, by reading the last repair of [that wait](writes-of-a-returning-quorum.md), and reproduced on virtual time by a model developer.

**Symptom.** The supervisor confirmed a quorum that a reopening had replaced, which then saved writes that were lost.

**Cause.** The half lease in which all peers name their configurations began with the first request of any peer, such as one behind the same firewall. It also ran on while the supervisor was paused or suspended.

**Fix** (`internal/coordinator/relearning.go`). It begins once more than f members of some group are registered, and again after a pause. The store counts as restored until it has ended, so a restart repeats it.

**Test.** The cases "reached by one peer", "paused" and "suspended" of `TestSupervisorFromItsKeyLetsNoReplacedQuorumWrite` failed before the fix. "Reached by one peer and restarted" passed before it too. A model tester of the operator's tools showed the first case on real processes, and that script passes.

**A regression**, found by reading: the first version also marked the store of a running supervisor that had found a ring before genesis, at which a daemon exits. `TestOriginalOfAConfirmedCopyKeepsRunningOnceItFindsTheRing` failed with it.

**Cost.** The wait starts when a third of a group has registered instead of one peer. If no group runs, the first one that returns waits for 5 minutes.

**What remains.** A supervisor that the reopened group does not reach in that time cannot know of it.

## A restart during the wait dropped the saved leases

A model tester found this in the production promise check. The refill can end before the relearning, and the supervisor then saves its registry. A restart before the end of the relearning took those leases for the copy's, and dropped them.
A range that needed a list got none, and refused writes for 5 minutes.

Only the first start on a copy drops leases now, in the commit that marks the store as original. Any that a later start finds come from a complete refill, so they favour no early registrant.
The write fence is unchanged: the restart still repeats the relearning, and a restored lease does not count as a registration for it.
