# Popular keys failed in a storm (N54)

## How it showed

A model tester found it in the [report of 25,000 real peers](../reports/full-size/25000-cc31611c.json): popular keys had 2,640 failed lookups, half of all, nearly all from 720 to 840 s.
The top key had about 58 reads a second (computed), and hardly any writes, because a peer writes only its own records. Its range, `00010010*`, is in `incidents`.
It had 8 colluders and only 47 to 50 honest members from 720 s, and was in a handoff from 770 to 830 s. **The logs are gone, so the causes below are those of a reproduction with the same symptom.**

## Reproduction

All figures are simulated, with one run for each cell, unless they say otherwise. The ring has 560 peers in 8 groups, with the links and tactics of `peak_and_storm.toml` and 50 records a peer.
The key's group has 8 colluders, 9 of its honest members crash in the first 10 s, and its handoff begins after about a minute. Each read comes from a new process.
A temporary patch gave those a directory row, and each peer a core of its own, which other work fills as in the real run: 42, 60 and 80% at p10, p50 and p90. A datagram costs 600 µs of the rest.

With 100 reads a second and seed 2, 1,405 of 5,162 reads failed until we stopped the run, nearly all of those in the handoff.

## Causes

1. **The group kept a load that it could not carry.** A read takes about 12 kB and 22 datagrams from the monitors, 5 kB of them for the route. Eleven honest monitors are at their limit from about 50 reads a second.
   But an entry shed a key only above 100 a second of its own, and sees about half of the reads. A lower limit for slow rounds applied only below 55% of the processor, so hardly ever on those machines.
   Full leaders declined, up to 20 monitors led at once, and retries ran rounds of their own.
2. **Entries refused their votes.** In a handoff, reads get 3 of about 25 shares of the upload, or 15 kB/s. A vote waited there behind routes and hints for hundreds of clients, and was refused at 400 ms.
   With 47 honest members, five such monitors end the quorum, for rounds and aggregators alike. So a build with only earlier shedding still lost 1,223 of 8,318 reads.

## Changes

| Change | Gain by itself |
|---|---|
| An entry sheds a key from 16 reads a second of more than eight clients, or from 2 while roots are asking for it. It names three leaves, never roots | With the next row, in the first 30 s at 100 a second: p50 / p99 from 1,390 / 5,400 to 910 / 2,550 ms. The median monitor sends 180 datagrams a second instead of 330 |
| A leaf sends its batch just before the next one of its root | Saves one wait of 175 ms on average (computed) |
| A root asks every 400 ms instead of 300, and only five members beyond a quorum. A processor above 85% (root) or 92% (leaf) leaves the role to others, unless five were busy | Sign requests fell from 4,190 to 2,270 a second. No read failed any more, but the handoff had a p99 of 3,100 to 4,200 ms |
| Votes have their own class of the upload, with 8 shares | That p99 fell to 2,100 to 2,500 ms. Beside a flood of reads, 40 of 40 votes arrive within 300 ms instead of 3 |
| An entry probes one leaf for six hints, and names none whose latest probe has failed | Colluders among the leaves that answer readers: 1% instead of 10%. At 25 a second, the p99 after the hint fell from 1,235 to 1,104 ms. At 100 with seed 2: no gain |
| Leaves begin with the roots of one group, and a root takes no further leaf at 60% of its upload | At 25 a second, 1,470 sign requests a second instead of 2,010 |

Freshness rests on the [same nonces](hot-keys.md) as before, and no rule for votes has changed. We did not add a trigger on the processor: the rate is what costs an entry its time, and the limit is now reached first.

## Result

Cells are p50 / p99 in ms, and the failed reads of the key. "Before" is fbfddb7c. The later builds also have other changes of that day, so a seed gives them other groups. Seeds 1 to 3 were used for tuning.

| Reads a second, seed | Before | After (f7f177f3; the last two rows 7fea835f) |
|---|--:|--:|
| 50, seed 6 | 775 / 7,830; 16 of 4,516 | 785 / **1,520**; 0 |
| 100, seed 5 | 966 / 4,920; 0, but 30 of the group's other keys | 759 / **1,370**; 0 |
| 100, seed 2 | 2,085 / timeout; 1,405 of 5,162 | 867 / 2,330; 0 |
| 120, seed 8; 16 groups, rows of six aggregators, 40 s without a handoff | Not run | 686 / **1,260**; 0 |
| 500, seed 3; that ring, 25 s | Not run | 1,470 / 5,510; 7 of 12,371 |

With seed 5, the busiest member sends 304 datagrams a second instead of 425, and the whole ring 18,500 instead of 28,900.
On 170 **real** processes, whose four cores were 86% busy, 35 reads a second from running peers took 624 / 1,430 ms, and none failed or was wrong (one run of 45 s, no handoff).

## Costs

- A key just above the limit, about 25 reads a second in all, costs about 3,000 datagrams a second, twice as much as its rounds. They are sent by roots with spare processor time. Each member signs about 40 votes a second.
- Its median rises by 50 to 100 ms, compared with a group that is not overloaded.
- A flood of 16 reads a second to each monitor now moves a key to aggregators, where it took 100. If those fail, the members serve a read after 2.5 s, as before.
- A leaf can recognize a probe by its sender, so probes stop only the colluders that do not try. Six colluders that vote fast and then stop together delay a few batches by 400 ms.
- A crowd of 2,300 reads a second from 1,100 peers (`hot_key_nat.toml` for 18 s, mostly its onset) has 809 / 2,300 ms instead of 868 / 2,080, with 15% fewer datagrams.

## What failed

| Idea | Result |
|---|---|
| Two more entries when the first five are silent | Saves 1 s for clients whose nearest entries all collude, which is the tail of seed 2. But a slow network then costs 63% more datagrams, where a test allows 50%. Removed |
| 12 shares of the upload for reads instead of 3 | No difference for the group's other keys, in a handoff that was mild with both. Not kept |
| One leaf instead of three after a burst of 16 reads | A stall of 200 ms on a busy machine is such a burst (computed). Now 64 |
| Three leaves up to 400 reads a second at an entry | At 500 a second, 275 of 7,156 reads failed. Now 200 |
| Readers ask roots directly (computed) | 100 reads a second need 28 roots, each of which takes 15% of a core |

## Open

- **500 reads a second from new processes still miss the promise:** the p99 grows from 2.5 to 6.5 s within 25 s. About ten honest monitors must send 1,500 hints a second, and are also the gateways of new clients without UDP.
  [A ring of the production size](most-popular-key.md) does much better.
  The message of 7fea835f cites only the first 17 s of that run.
  Clients must then bypass the entries. They could remember a popular key for half an hour instead of 10 s, or the directory could name it. Neither is built.
- All clients of a region choose the same entries. Where the first five collude or are saturated, a read waits 1.2 s for its hint.
- The group's other keys still take 2 to 4 s in a few of the slowest handoffs.

## Tests

`TestPopularKeyLeavesItsGroupBeforeThatIsCongested`, `TestEntryVotesBesideRepliesToManyClients`, `TestHintsOmitLeavesThatWithholdAttestations`, `TestRootStopsAskingDeadMembers`, `TestOnlyACrowdSendsSharedReadsToTheLastTier` and `TestBusyProcessorAggregatesOnlyIfForced`.
`TestEntryShedsAPopularKeyWithoutCongestion` replaces `TestEntryOfACongestedGroupShedsALowerRate`, and requires the same rate to be shed without that condition.
