# Review of the tests that changed with the write and reset mechanisms

**Problem.** Replacing certified reads, ballots, reservations and reopenings removed or renamed 357 tests. A fault test may be replaced only by one as strict.
A model that had written none of the changes reviewed those from fa62737 to 3c1a624.

**Method.** A script compared the Go test functions, helpers and constants of both commits by name, after it had normalised moves and capitalisation. 846 tests were equal, and 311 differed.
The reviewer read those differences, and those of the scenarios, `spec/check`, the campaign and the checkers. It judged deleted tests by their names and their authors' lists, and read them where it doubted a port.
JavaScript tests were compared by name only. All figures are from virtual time.

## Restored

| Check | What had happened | Result |
|---|---|---|
| No discard of a range whose successor has a proof with a revoked key | Deleted with `ring reopen` | **Failed:** `ring reset --members-gone --discard-records` went ahead on a group that was running. The supervisor's old rule is back, and the loader asks before it signs |
| Old members stop 5 s after a partition heals, or 30 s with a restored supervisor | 200 s | Passes. Of 16 other moments of healing, one took 34.5 s with the restored supervisor |
| They stop within 16 s if they have also missed a new key | 300 s | Fails: 133 to 226 s in four seeds. Only a push, as in the deleted dismissals, would be faster. Expected failure |
| Restarted members learn of a reset over a link that returns late | Deleted | Passes |
| A backup from any moment of a rotation is restored beside later peers | Deleted with accepted backups | Ported to an export and a reset, and passes |
| The production promise check restores the whole network | Had returned only in the local check | Listed again. The reviewer had too few processors to run it |

## Still weaker

| Check | Why it stays |
|---|---|
| A put whose clocks all pause between its two rounds can store its expired value | Members no longer judge expiry in a write. The outcome is reported as unknown, and a write during the pause survives |
| The checkers accept two saved puts with one sequence if they overlap | They are concurrent, and their hashes order them. Published records and consecutive puts still may not tie |
| Tests of the supervisor's orders use the last range, and some now expect advice to reset | One orderer for each range. The two new outages are expected failures |
| The campaign excuses a shrink in a partition without the 1% limit, and resets a range without an orderer uncounted | The first applies only to the seeds without `min_group_size`. The second was an operator's recovery before, and the audit follows it |
| After more than f disk images, only later writes must be read | The old test was an expected failure and required nothing afterwards. The case of f images is new |
| No test turns a feature on during a rolling upgrade | This build has no optional feature. Only the threshold has a test |
| A minority may ask the supervisor for an order | It asks for one that it has missed. The test still requires that none is given |

## Planted bugs

Fourteen one-line bugs went into the write leases (4), the standing of a write (4), the named orderer (2) and the grading of a reset's sources (4). The new tests found 13.
The other let members of an earlier era count as a source, and `TestMembersOfAnEarlierEraAreNoSource` now finds it.

## Tests that passed on few seeds

| Test | Cause | Change and result |
|---|---|---|
| `TestHandoffEndsAlthoughAllCollectorsAreSilent` | The proposer sent 64 checkpoints at once, a third never arrived, and those members polled. Wrong guess: that signers waited for the silent collectors. Asking the proposer first gave 16.1 to 21.7 s | It paces them. 17.9 to 23.2 s became 15.2 to 15.3 s, in 24 seeds |
| `TestNewNetworkStartsFromTheSupervisorAlone` | Three jittered retries take 4.9 to 7.3 s, so the limit of 6 s held in under half of 300 seeds. Fewer retries would cause more wrong claims | Expected failure, bounded by 8 s |
| The same test, behind that limit | In 73 of 300 seeds, a peer behind a port-restricted NAT kept its last-resort claim after a minute, often for over an hour: no peer was left that could dial it | Such a claim is tested from new ports, which can only refute it: 0 of 300. The test runs 20 seeds |
| `TestWriteReplacesBusyForwardersWithinItsFirstRound` | A write is now two calls, and the record asked forwarders that had refused the promise | The test limits the refusals of each call, as it did before promises |

The product fix for the last one was built as 466a51c, and withdrawn. It avoided a busy forwarder for a second, and `saturated_storm.toml` then saved 35% of its writes instead of 39% (12 seeds).
Applied only to a record, and only while at most a quarter of the forwarders were busy, it saved 38%.

Those runs showed a regression that one seed had hidden. In that scenario, fa62737 keeps its majority in 12 of 12 seeds, and 3d11639 without that fix in 8. It saves 39% of the writes instead of 5%, and serves 2.4% of the lookups instead of 12%.
With [the later change to writes](writes-displace-lookups.md), 3c1a624 keeps it in 10, which is an expected failure. The cause was not traced.

## Four later changes

Another model, which had written none of them, reviewed these at c45f0dd7.

| Change | Finding | Verdict |
|---|---|---|
| The runner's rule for "unanswered" (2b0d5804) | A reply counts by when the client sent it, not by when the runner read it. A client still gets 90% of the remaining timeout, and the last tenth as a margin. The deadline moves only for a request that the runner sent late, by a tenth of that delay. A late reply behind a late timer used to pass, and now fails | As strict for the product. Its test now rejects a client that takes 1.2 times its timeout, instead of 1.5 |
| The JavaScript test of an incomplete listing uses a fake peer (b67f4cf2) | The product now refuses the lower capacity by which the test made a listing incomplete. The Go test of that response only searched the body for one id. So nothing tied the fake's fields to the server's, or checked what a discard leaves | **Weaker, and restored.** The Go test compares the code and all fields of the entry, and requires that only this entry remains |
| A handoff with eight silent proposers may take 30 s instead of 20.4 s (ca3c6585) | The limit was twice a start delay of the product, and so rose to 39.6 s unnoticed when e29c97d1 spaced the proposers. In 12 seeds the handoff takes 26.0 to 26.6 s, and an urgent one 15.3 to 16.7 s | **Weaker, because the product is slower** for a group with slack, [on purpose](handoff-overhead.md). Only undoing that would restore it. An urgent handoff has a limit of 20 s, and both limits are now fixed numbers |
| The relay test searches 200 seeds instead of 40, and skips seed 80 (22aad243, 641829ab) | The limit ends a search for the test's precondition, and bounds no result. The first 13 seeds and each group without reachable members still run in full, with the same limits. Seed 80 fails before the load starts, and is an expected failure with an exact message | As strict. Seed 80 was a bug of the product: 8b316a46 fixed it, and removed the skip |

The same model then read every later commit up to 269db075 that removes or changes a line of a Go test. These changed what a test requires:

| Change | Verdict |
|---|---|
| A [stalled conditional writer](stalled-conditional-write.md) may get an unknown outcome over HTTP (f701d3ad) | The old test was wrong. Its rule moved to virtual time, and the test now also checks the final version |
| Only the signers of an early order must refuse a promise (de2441c1) | The old test was wrong. It now requires a quorum of signers, which leaves no majority that could promise |
| An arbiter orders for a request 30 s after its partition (5b8bd245); a frozen newcomer votes partially (155a2e50) | Both follow a new rule. The second also changed the model, and added an invariant |
| 1,200 unsaved records instead of 300 in the replay test (cadd840a) | Only a precondition: fewer no longer cause the message that the test replays |
| With 11 vacancies, an agreement stalls after 38 s instead of 10 (f09dd211) | **Weaker, on purpose:** the short timeout turned slow handoffs into recoveries. With 21 it is still 10 s |
