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
| In every group, more than f members that hold a lease | A replaced group has none once its range is open. Each grant names the member's last reset |
| Any `ring reset` | The root key has just signed the list. The command now merges and updates the list in `root.key.signed.toml`, which also fixes T15 |

A network without a root key has no resets, and needs no confirmation.

`spec/fence.pml` no longer assumes that relearning succeeds. The old rule is `WEAK_UNCONFIRMED_RELEARNING`, and has a counterexample.
My first version asked the members only a whole lease after the restore, since an earlier lease can precede a reset that the store has lost.
That failed `TestPromisesHoldUnderFaults`, which kills all processes soon after a restore. The members are now asked at once. Such a reset is still in its wait,
and its loader repeats its request throughout the five minutes of relearning. `WITHOUT_REPEATED_REQUEST` shows that the rule depends on that.

**Cost.** If the supervisor's store is lost and a group is interrupted before the supervisor has reached it, interrupted groups are read-only until the operator resets one range,
which loses nothing. `ring status` says so. It used to resume after five minutes. That cannot be kept: the supervisor sees the same in both cases, even after it has
learned a reset from the peers, since a further one may have replaced those too. So `TestSupervisorFromItsKeyLetsNoReplacedQuorumWrite` now ends with that step.

**Tests.** `TestSupervisorFromAnOutdatedFileLetsNoReplacedQuorumWrite`, `TestRunningGroupOrAResetOfOneRangeConfirmsARestoredSupervisor` and
`TestResetFromAnOutdatedNetworkFileKeepsTheEarlierResets`.

## The first fix let one group confirm the ring

A model tester lost a saved write on real processes after the first fix, in 2 of 2 runs with groups of four. A whole group W is cut off and keeps running, while the members of a group R are down.
The operator rolls R back with `--members-gone`, and the new group saves a value. All peers that know the reset then fail, and the supervisor is restored from the earlier backup where W reaches it.
R's old members start, and save a write 31 s later (local timing). It is lost when the others return. If W was down instead of cut off, the write is refused.

**Cause.** `checkConfirmation` asked any writable group, and its answer confirmed the whole ring. Leases that a group has renewed by itself show only that *it* was not replaced.
`spec/fence.pml` had one group, so it could not show that. It now has a second, and the old rule is `WEAK_ONE_GROUP_CONFIRMS`.

**Fix.** A group confirms only its own range, and the supervisor grants leases once the confirmed ranges cover the ring. It asks eight groups at a time, from its start, so writes resume as early as before.

| Option | Verdict |
|---|---|
| Leases for each confirmed range, as the tester suggested | Not built. Requests, replies and registrations would need prefixes. A range that cannot confirm needs the operator anyway, so this helps only a second range that is interrupted meanwhile |
| A majority of the groups confirms the ring | Wrong. A partition can hide a reset from any number of groups |
| **All groups confirm** | Built. No message changes |

**Cost.** One interrupted group now suffices to need the operator's reset after a restore; it used to take all of them. That cannot be avoided for that group:
in the tester's history, the supervisor sees exactly what it sees after a power cut of R alone. A restart of the supervisor before the last confirmation repeats all of them.

**Test.** `TestGroupThatMissedAResetConfirmsNoOutdatedSupervisor`, which was the expected failure. `TestPromisesHoldUnderFaults` and `TestPromisesHoldInPartitions` pass.

## What else stays open

In each case, every running process and every file that one reads is identical to those of a history without the reset, in which the product must act.

| Case | The other history | Attempt |
|---|---|---|
| The supervisor runs from a disk image, or from the directory that it has left | A power cut, after which writes must resume without the operator | Requiring a confirmation at every start ended the lost write, and failed `TestInterruptedGroupServesReadsAndResumesWritesWithTheSupervisor` |
| The original of a copied directory, which has never run, starts with the first network file | The first start of a new network | A confirmation there would be one more step of each setup, and the operator would have no more knowledge in it |
| The copy beside the root key is as old as the network file | A restore of a network that never had the discard | None is possible. Keep the root key, with its copy, off the supervisor's backups |

Each has an expected failure, which the README names. A file from before `add-root-key` also needs no confirmation, since it shows no root key.
