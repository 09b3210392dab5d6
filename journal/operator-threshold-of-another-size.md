# `ring recover` counted the promises of the wrong configuration

**Found by** the campaign, with seed 40860 at 6d0f02f. A model developer traced it.

**Symptom.** A group of 5 with one dead member grew to 7. A colluder withheld its retirement, so the handoff stalled. The three honest members, a majority, requested a recovery. The supervisor had been
restored and left that to the operator, whose command was refused: "3 have signed, and the order would need 4 promises".

**Cause.** The command took the majority, and the limits of `--promises`, from the newest configuration that the supervisor knew. In a stalled handoff or recovery the request comes from a predecessor,
and the order's threshold is relative to that one.

**The worse half** showed only in reading. If the successor is smaller, its majority is a minority of the predecessor. After a recovery from 64 slots to 34, a plain `ring recover` ordered the next one from 22 promises,
which tolerates no colluder and no partition, and it ignored a rival order of the arbiter. Only `--promises` may accept that risk.

**Fix.** The command polls the members first, and counts in the configuration that signed the request. So does the rule that `ring reopen` needs a failed recovery from the fewest promises.

**Wrong guess.** We first took the seed for [a successor without a majority](successor-without-majority.md).

**Tests.** The three tests of `internal/node/operator_threshold_test.go` fail without the fix. The seed converges with it.

**A further find** of a model tester, on real processes: an order carries one offset from the majority. The fewest promises of 7 members, 3, meant 6 of a successor of 12, which could do with 4. So the command had no effect, and `reopen` then discarded a range that could be recovered.
The fewest promises now mean the fewest of each predecessor (`TestFewestPromisesApplyToALargerSuccessorToo`, which fails without that).

Another model tester found that members ignored a second, lower order if the recovered group was smaller. They compared the two thresholds only in that group, where both were the minimum. They compare them in each predecessor too
(`TestOperatorLowersThePromisesOfARecoveryThatShrinksItsGroup`, which fails without that).

**The advice in `ring status`** counted the members of the successor, which the supervisor probes. After a minute of an outage in which no member acknowledges writes, the supervisor also asks them for a recovery request, and advises by
the configuration that has signed it. That costs one poll of such a group each minute. `TestStatusCountsThePredecessorOfAStalledHandoff` was the expected failure.

**Cost.** An invalid `--promises` is reported after the poll, which takes up to 4 s if members are missing.
