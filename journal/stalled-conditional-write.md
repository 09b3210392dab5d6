# The loser of two conditional writes got 503

**Problem.** `TestConditionalWritesOfTwoExternalSignersLoseNoUpdate` failed once in CI: it allowed the losers only 409 and 412.

**Reproduction.** Real sockets, tmpfs. On idle cores, about 4,000 rounds passed. With twelve copies of the test on two cores, 38 of about 12,000 rounds had a 503.
Each was an unknown outcome: the writer had sent its record, and the members held a higher fence. A temporary log of each step showed two orders:

| Order | Rounds |
|---|---|
| The second writer saw the first fence and waited once, for 30 to 90 ms. The first writer was not scheduled for longer than that | 32 |
| The second fence reached one member of four and was refused. Two held it when the first record arrived, while the second writer still waited. By elimination, anti-entropy had copied it | 6 |

In 9 of the 38, nobody got 200: the second writer found the record, and failed its condition. No round had two successes.

**Wrong guess.** A round that gives up while the other members could still form a quorum. It gives up only at f + 1 contesting votes, which leave none.

| Option | Verdict |
|---|---|
| Answer 409 | False: readers may have seen the record, and in 9 rounds it stayed the latest version |
| Read afterwards, to settle the outcome | The second writer may still send a record that skips it. An external signer's record cannot be fenced again |
| Wait longer for a fence without a record | Only rarer, since a stalled writer looks like a crashed one. Each refused fence that outranks the winner would also cost the next write that wait. Not built |
| **Correct the test** | The [guarantees](../docs/guarantees.md) already name this outcome, and `TestSlowWriteBelowALaterConditionalOneIsNotReportedAsSaved` requires it |

**Tests.** The strict rule, one success and no unknown outcome, moved to virtual time, where no writer stalls: `TestOneOfSimultaneousSignedConditionalRecordsIsSaved`.
The test on real sockets allows a 503 only with this cause and `outcome_unknown`, and 10 of them in 200 rounds. It now also reads the name after each round, and requires the saved write, or else one whose outcome is unknown.
