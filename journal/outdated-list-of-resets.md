# T10 and T15: an outdated network file undid a reset

**Found** by a model that audited the tests. Three passing tests required the bug, and a model tester had seen the lost writes on real processes.

**How it showed.** A range was reset with `--members-gone`. The supervisor was later restored from an older backup while the peers that knew the reset were down,
and the replaced members returned. After five minutes it granted them leases, and they saved writes that were lost (T10).
A `ring reset` from such a file signed a list without the earlier reset, which made discarded records valid again (T15).

**Cause.** The supervisor took five minutes of silence for a proof that no reset existed. The command had no memory but the file that it was given.

## Fix

A new or copied store grants no lease until one of these confirms its list (`coordinator/confirmation.go`). The need for that survives a restart.

| Source | Why it counts |
|---|---|
| Another supervisor that grants leases | The loader of such a reset waits for all supervisors |
| More than f members that hold a lease | A replaced group has none once its range is open. Each grant names the member's last reset |
| Any `ring reset` | The root key has just signed the list. The command now merges and updates the list in `root.key.signed.toml`, which also fixes T15 |

A network without a root key has no resets, and needs no confirmation.

`spec/fence.pml` no longer assumes that relearning succeeds. The old rule is `WEAK_UNCONFIRMED_RELEARNING`, and has a counterexample.
My first version asked the members only a whole lease after the restore, since an earlier lease can precede a reset that the store has lost.
That failed `TestPromisesHoldUnderFaults`, which kills all processes soon after a restore. The members are now asked at once. Such a reset is still in its wait,
and its loader repeats its request throughout the five minutes of relearning. `WITHOUT_REPEATED_REQUEST` shows that the rule depends on that.

**Cost.** If the supervisor's store is lost and every group is interrupted before the supervisor has reached it, the network is read-only until the operator resets one range,
which loses nothing. `ring status` says so. It used to resume after five minutes. That cannot be kept: the supervisor sees the same in both cases, even after it has
learned a reset from the peers, since a further one may have replaced those too. So `TestSupervisorFromItsKeyLetsNoReplacedQuorumWrite` now ends with that step.

**Tests.** `TestSupervisorFromAnOutdatedFileLetsNoReplacedQuorumWrite`, `TestRunningGroupOrAResetOfOneRangeConfirmsARestoredSupervisor` and
`TestResetFromAnOutdatedNetworkFileKeepsTheEarlierResets`.

## The fix of T10 is incomplete

A model tester lost a saved write on real processes after the fix, in 2 of 2 runs with groups of four. A whole group W is cut off and keeps running, while the members of a group R are down.
The operator rolls R back with `--members-gone`, and the new group saves a value. All peers that know the reset then fail, and the supervisor is restored from the earlier backup where W reaches it.
R's old members start, and save a write 31 s later (local timing). It is lost when the others return. If W was down instead of cut off, the write is refused.

**Cause,** from reading. `checkConfirmation` asks any writable group, and its answer confirms the whole ring. Leases that a group has renewed by itself show only that *it* was not replaced.
`spec/fence.pml` has one group, so it could not show that. Dropping the assumption that a new store has the newest network file was wrong, and the guarantees have it again.

**Next to try,** as the tester suggests; untested. Let a group's leases confirm only its own range, so that the supervisor grants leases for each group separately. Give the model a second group first.

**Test.** `TestKnownBugGroupThatMissedAResetConfirmsAnOutdatedSupervisor` is an expected failure, with the tester's control.

## What else stays open

In each case, every running process and every file that one reads is identical to those of a history without the reset, in which the product must act.

| Case | The other history | Attempt |
|---|---|---|
| The supervisor runs from a disk image, or from the directory that it has left | A power cut, after which writes must resume without the operator | Requiring a confirmation at every start ended the lost write, and failed `TestInterruptedGroupServesReadsAndResumesWritesWithTheSupervisor` |
| The original of a copied directory, which has never run, starts with the first network file | The first start of a new network | A confirmation there would be one more step of each setup, and the operator would have no more knowledge in it |
| The copy beside the root key is as old as the network file | A restore of a network that never had the discard | None is possible. Keep the root key, with its copy, off the supervisor's backups |

Each has an expected failure, which the README names. A file from before `add-root-key` also needs no confirmation, since it shows no root key.
