# Ranges that never converged in the campaign

All runs are simulated. A seed's trace changes with almost any commit, so each cause was found with the failing build.

## An upload rate that kept itself low

In seed 394 at 35b1725, a range froze at 54 s and had not converged at 660 s. The first guess was stall detection, and it was wrong.
About nine in ten comparisons with five honest members timed out on a network without loss, because those members sent at the minimum of 8 kB/s, of 1 MB/s allowed.
Of the 1,915 congestion probes that counted as lost after the faults, 1,348 had never left the sender's own queue.

| Change, applied from 60 s so that the trace until then is the same | Converged at |
|---|---|
| None | Never |
| No rate adaptation (a bound, not an option) | 145 s |
| A probe that stayed in the local queue is no loss, and raises the rate (chosen) | 170 s |

Reading the load signal changes it, so logging it made the seed take another trace.

## An ordered successor without a majority

In seed 9674, a group of 7 had four honest survivors, but an earlier order named a successor with only three. Seven recoveries in a row
waited for a fourth source there. Nobody had promised to that order, so skipping it looked possible. It is not safe: the survivors see
the same as if the dead members and two others had activated it and saved writes, and one of those two now lied.
The guarantee now names ordered successors, and the campaign applies its majority rule to them. That also excuses seed 1209, in which
a member of the ordered successor ran from a backup.

We came back to it, because a range must heal with any majority:

| Option | Verdict |
|---|---|
| Skip an order on which no survivor has acted | Loses a saved write in `spec/ordered_successor.pml`. The survivors see the same as after an order that was never delivered, so no rule can heal that run |
| The orderer confirms the successor once it is ready, and can abort it until then | Not built. It adds an agreement to every recovery, and the arbiter and the supervisor do not know each other's confirmations |
| The plan ends no term and adds no slot | Chosen. The successor then holds every member that was not vacant, and has a majority for as long as those are one. With a rotation, a bare majority lost the range if the newcomers crashed |

What remains is a majority that depends on members that were evicted as missing and then returned. Neither seed failed at 35b1725 or dd6590f, so we
could not tell which of the two cases they were.

## Four runs of 10,000 seeds

Each failure left a range without service; none gave a wrong answer. Each fix has a scripted test in `internal/node` or `internal/certified` that fails without it.

| Build | Seeds | Cause | Fix |
|---|---|---|---|
| 0ab223f | 164 | Only a peer with a slot in both halves told the upper half of a decided merge. In a large ring there is none. The lower half then made no plan either, because the upper half was itself a merge whose predecessors it had forgotten | The lower half notifies it. Only a decided successor must be complete |
| | 970 | The supervisor asked for all but f of the members that answered a ping. A restored member answers and never promises | It asks who can promise |
| | 5296 | A former member behind a one-way partition was the only one to see the activation, and dropped it 30 s later, with its ability to promise | It stays until the successor serves, and passes the activation on |
| | 5929 | All spare peers were restored. Each joined, could not count itself as a source, resigned, and was replaced by the next, while f colluders ignored the watcher | The restore is dated at once, so that a later list frees the peer |
| 74cc20d | 76, 4102, 5070 | An upper half yielded to a lower half that had just lost its majority, and waited for ever, or promised to an order for both that could not be proven | It yields only to a half that serves, and stalls after 50 s. An order binds it only if the signers are all that the lower half needs |
| | 6325, 6947, 9722 | Joint acknowledgements let writes change the store of a frozen member, which counted as progress for 30 minutes | Only fetched records count |
| 1222861 | 2848 | A collector's proposal to itself, for a state that it had evicted, chose among no holders and panicked | It refuses |
| | 6729 | Members that had promised to the higher of two rival orders ignored the lower one, so their plan never suited the others | A rival of any rank is kept |
| | 7745 | The lower half restarted between its precommits and the decision of a merge, and no honest member could name both predecessors | They come from the routes |

The next run, at 0040dc7, had no failure. Nor had 10,451 further seeds with at least five kinds of fault, on builds from 9f7e6ad on. Of the 50 seeds that broke an invariant outside the
assumptions, 47 never converged or failed the audit, nearly all after a configuration had lost its honest majority.

Wrong guesses: seed 970 had a decision that only colluders held, which was harmless. Seed 5929 looked like a bug of watches, and then like one of pruned records.
The threshold of the supervisor now trusts a member that cannot promise not to promise to a rival soon after, as it trusts one that does not answer.

One of the scripted tests showed that a learner whose sources had promised passed its backoff on to the takeover. Restarting those parts of the
copy cut the time from the proof to the activation from 40 s to 5 s there.

## A lost machine under congestion

In one real run of `congested_uplinks` that lost one of ten machines, the audit could not read 1,142 saved writes, and the logs were not kept. We simulated that
scenario at cd34f40 with 500 peers, seed 2, certified reads, `--peers-per-core 50 --cpu-slowdown 4` and 20 records for each peer instead of 167. Peers crashed for good at 400 s, during the flood:

| Crashed | Recoveries | Lowest success in 30 s | Over 98% again, s after the crash | Writes that the audit could not read |
|---|---|---|---|---|
| 10% | 0 | 74% | 140 | 0 |
| 25% | 5 | 19% | 170 | 0 |

We then repeated the real run at 6b271f9, with all records, on ten one-core machines and one for the supervisor, and destroyed one machine at about 390 s. The audit read every
saved write. But after the suspend of 15% at 600 s, every group had an outage of its writes or reads, the longest of 96 s, and only 26% of the lookups succeeded in the last 90 s.
The last range served again 19 s into the audit, which has 120 s. A slower run may have missed that timeout; that is a guess, and the first run stays unexplained.

## Where healing spends its time

`group_recovery` with 300 peers at 1222861, seeds 1 to 4; seconds after 31 members crash:

| Candidates invited | Stall reported | Promises | Survivors ready | First and median copy done | Active |
|---|---|---|---|---|---|
| 7 to 12 | 17 to 21 | 22 to 30 | 24 to 33 | 22 to 25, and 30 to 38 | 30 to 39 |

The next quorum needs ten of the 31 learners, and they all copy the range from 33 survivors at once. A faster order would only wait for them, so the 15 s target needs
both earlier detection and copies that favour ten learners. We built neither.

## Two open failures at 41e9fb1

**Seed 2299 loses a saved write**, in a group of 7 with 2 colluders and quorum reads. A member acknowledged at 48.0 s, was restored from files at 48.7 s, and had caught up at 51.6 s,
when no honest source held the write yet. Two others acknowledged at 51.8 s, and the writer counted the lost acknowledgement towards its quorum. Catching up covers saved writes, but not
those in progress. A fix needs two rules: a writer drops acknowledgements older than some bound, and a restored member waits that long before it catches up. Neither is built.

**Seed 2006 does not converge.** `01*` lost its honest majority, which is excused. The merge `1*/0.5` then went through four recoveries, of which none became active. We have not found
the cause, nor checked whether partial votes play a part.
