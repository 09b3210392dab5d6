# The lookup tail in a storm

## Problem

With 50,000 processes, `reference.toml` had a lookup p99 of 890 ms before the storm and 2,570 ms from its start, against a limit of 2,000.
Over the whole run, absent keys had 1,050 ms and all lookups 1,930. The two most popular keys draw about 100 and 70 lookups a second,
from clients that read them once in minutes. The message counts suggest about 150,000 reads through aggregators, which is 2% of all
lookups, and about as many root batches. So the aggregators had almost nothing to batch.

**The miss was not reproduced at its real severity, and no change below has run at 50,000 peers.**
The sections up to "Only suspected" describe a first attempt, which [hints that name aggregators](#hints-that-name-aggregators) replaced.

## Reproduction

All figures below are simulated, with 512 peers and one run for each seed. In so small a network each client reads the key every 5 s and
learns which aggregators work. A temporary patch, which is not in the repository, therefore made *one-time readers*: before each read of the key, the client
forgot its aggregator and its statistics of the members, and half of the time the route.

| Load on the key | Storm, share a minute | Reads that ask an aggregator | p99 of the key, seeds 1 and 2 |
|---|---|---|---|
| 100 lookups/s for 120 s | 2% | 33% and 51% | 1,650 and 1,660 ms |
| 100 lookups/s and 3 writes/s for 60 s | 2% | 95% | 2,060 ms |
| The same: `popular_key.toml` | 8% | 97% and 98% | 2,360 and 2,450 ms |

The real keys are rarely written. The writes only stand in for other congestion, because these runs have a sixteenth to an eighth of the records.

## Established

- Shedding is necessary at 100 lookups a second. Without it the group collapsed: 32% of the key's reads took over 2 s, and the run was stopped.
- A slow read is a chain of steps. Of the reads above 2 s in the last row, the median one asked its first leaf after 690 ms, and a tenth after 1,580 ms.
  72% then needed two or more leaves, one after the other. A leaf that accepts and does not deliver costs over a second.
- The delay after a hint counted from the first query, so it was added to the search for the route.

## Attempts

One-time readers in `popular_key.toml`. "Age" counts the delay after a hint from the start of the read. It was not measured alone.

| Attempt | p99 of the key, ms | Reads above 2 s |
|---|---|---|
| Before | 2,360 and 2,450 | 2.2% and 3.5% |
| No queries to members for 1.2 s after asking a leaf | 2,330 | 2.2% |
| Replace a leaf after 500 ms and a root after 450 | 2,270 | 2.4% |
| Readers ask roots directly | 2,210 | 1.8% |
| Age, and two leaves at once in every attempt | 1,900 and 2,060 | 0.8% and 1.1% |
| **Age, and two leaves at once in the first attempt** | 2,080 and 1,960 | 1.3% and 0.9% |
| Age, two roots at once, the pause and shorter delays | 1,740 | 0.4% |

The last row also has a median of 675 ms instead of 1,000. It was not kept: a large crowd would overload the roots, and a transition to the leaves is not built.

Without the patch, `pollen-testnet simulate scenarios/popular_key.toml` went from 1,850 to 1,770 ms.

The change costs something at the onset of a large crowd. With 1,100 peers behind the reference NAT types and 12 s of 4,000 lookups a second, no lookup failed. The key's
p99 rose from 2,250 and 2,370 ms to 2,330 and 2,540. That of other keys in its group, from few lookups, rose from 1,600 and 2,630 to 2,780 and 3,020.
The 90 s measurements in the manual precede the change.

## Only suspected

- That popular keys caused the real miss. The report has no latency by key. It would take about half of the reads of the top two keys above 2 s, against 2 to 4% here.
- That the difference comes from what a ring of 8 groups lacks: walks to the aggregators' groups, old routes with dead anchors, and leaves that rarely
  use a root. Record copies and machines at 90% CPU may add to it. Writes, whose keys are uniform, also had a p99 of up to 2.9 s, so handoffs may matter too.
- That the cluster near 2.5 s is the fallback to the members. This is unlikely, because only a second read of the key within 10 s uses that timer.

## Hints that name aggregators

### Reproduction

A flash crowd can now come from new processes (`cold_client_share`), as in `scenarios/one_time_readers.toml`. Half of them have no route. The
figures below are simulated with a shorter form of it: 1,024 peers in 16 groups, 5 records for each, and 40 s in which 4% crash. That is
too short for reconfigurations. Public-key operations were replaced by hashes, which does not change virtual time. Each figure is one run.

| Reads a second | Before: p50 / p99, ms | After |
|---|---|---|
| 100 | 332 / 887 | 343 / 821 |
| 200 | 1,303 / 7,290 | 494 / 1,170 |
| 470 | 1,985 / 15% fail | 762 / 1,870 |
| 470, a tenth without a route, 12 s | Not run | 674 / 1,260 |

Other keys have a median of 270 to 320 ms. `popular_key.toml`, whose readers repeat, went from 1,770 to 1,430 ms before the last step. The overload handling of the
transport changed between the two columns.

So the old design had a cliff between 100 and 200 reads a second, and the top keys of the real run were at its edge, with record copies on the same
uplinks. Traces showed a cause that the first attempt had missed: **the route**. A reader without one fetched 3 kB from the congested anchors and hedged every
110 ms, which made 11 kB of route replies for each read.

### Steps

| Step | p99 at 200 a second | At 470, mostly 12 s runs |
|---|---|---|
| Before | 7,290 | 15% fail |
| A hint names roots, the reader asks three and pauses, and hot keys get 30 kB/s of a member | 1,270 | 5,350 |
| A hint is followed before the route has arrived, and the route comes from the aggregator | 1,140 | 3,710 |
| Referrals say that the group sheds, so the query precedes the request for the route; two leaves at once | | 2,510 |
| Members name inner leaves above a rate, instead of leaving that to refusals; two at once | | 1,790 |
| The same with three at once | 1,460 | 1,660 |
| On the new overload handling: a higher rate for that, and no member of the key's group as an aggregator | 1,380 | 3,030 |
| A congested member that sheds sends no whole route | 1,480 | 1,930 |
| A longer warm-up at 200; shorter bursts | 1,160 | 2,060 |
| Two refusals to leave a tier; ten groups of inner leaves instead of seven | 1,200 | 2,000; 1,970 |

- **Deepening by refusals alone failed.** It keeps the roots saturated, so every path is slow and most reads pay a round trip for a refusal.
  But naming leaves at 200 a second, when the roots suffice, raised the median from 480 to 620 ms.
- **The share for ordinary reads** is a trade-off. At 100 a second, 30 kB/s gave 421 / 1,110 ms, worse than before, and 50 kB/s gave 371 / 947.
  It is now 60 kB/s less the signed votes.
- **Shedding by rate** had been rejected, because a cheap flood would make a key less available. A reader whose aggregators fail now sets a flag,
  and only congestion sheds such a read.
- **The collapse at 3,030** was metastable: route replies delayed the hints, so walks timed out and asked for more routes.
- The most congested peers were in the key's group and in a tier at once. That is common only in a small ring.
- Not built: members could prefer aggregators that they have heard from. Dead ones are about 4% in a storm, and colluders 17%, so it would gain little.

### Reconfigurations

The short runs hid the main cost of a storm. The whole scenario, simulated with 68 reconfigurations, had 733 / 2,710 ms: about 1 s in the first half
minute, and over 2 s once handoffs were frequent. Roots are anchors of their own groups, so copies and agreement took the upload that direct readers had filled to the limit.
On real processes, at an earlier commit, 1.2% of the new processes' reads failed. Those machines were 72 to 91% busy, partly from starting 200 processes a second, and
other keys had a p99 of 2,420 ms against 956 in simulation.

These runs have 1,024 peers with 20 records each, and lose 4.5% in 60 s. Their p99 follows the number of reconfigurations, which differs, so the count is the better figure.

| Variant | Reconfigurations | p50 / p90 / p99, ms | Reads above 1.5 s, of 12,400 |
|---|---|---|---|
| Before | 10 | 560 / 1,180 / 1,930 | 460 |
| Attestations at the priority of votes | 14 | 517 / 1,130 / 2,440 | 549 |
| That, and inner leaves above 35 shed reads a second instead of 80 | 11 | 609 / 994 / 2,060 | 291 |
| **The lower rate, and roots refuse readers at a backlog of 200 ms instead of 350** | 7 | 613 / 989 / 1,810 | 230 |

The whole scenario has not been repeated with the last row, and probably still misses 1,500 ms.

### What remains

A root spends 30 kB/s or more on asking the members, however few readers it has. Untried: more roots with longer intervals, and roots that refuse while their own group hands off.

At 470 a second with half of the readers lacking the route, aggregators and anchors still send each route about 2.5 times, and p99 is 2 s. In a ring of 4,096 groups a
running client should have the top key's route, because it reads that key about every ten minutes.
