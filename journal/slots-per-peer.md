# Slots per peer

## Question

Fewer groups put more reads into each shared round, and need fewer heartbeats and epochs. But their ranges are larger, so each copy takes longer, and their leaders are busier.
Does a ring with 1, 0.5 or 0.25 slots for each peer get through the storm best on one-core machines? One machine with 32 cores cannot say: its datagrams cost a fifth, and none of its cores is saturated while others idle.

The load of a group depends only on the slots per peer, so 2,000 peers on 40 machines are enough for each of the three rings.

## Result

Real processes at 005f3cdd, with shared rounds: one run of each ring, side by side, with the same seed. The scenario is `peak_and_storm` with a warm-up of 60 s, three calm minutes and the whole storm.
No answer was wrong and no write was lost. "Worst" is the worst minute. The three runs took 57 core-hours.

| Groups; slots per peer | Calm p99, ms | Storm p99, ms | Lookups answered, % | Writes saved, % | Datagrams per peer-second: calm; worst | Median machine busy, worst, % | Memory with one slot: median; largest, MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| [32; 1.02](../reports/full-size/2000-32-groups.json) | 929 | 2,220 | 99.993 | 99.95 | 12–14; 32 | 72 | 18.6; 33 |
| [**16; 0.51**](../reports/full-size/2000-16-groups.json) | 956 | **2,000** | 99.999 | 99.89 | **11–12; 26** | **57** | 20.1; 34 |
| [8; 0.26](../reports/full-size/2000-8-groups.json) | 1,110 | 5,670 | 99.73 | 95.5 | 11–12; 30 | 72 | 28.6; 78 |

- **Half a slot is best, and only it met every expectation of the brief,** with no margin in the storm.
- We expected reads to get much cheaper with fewer groups. They went from 7.9 datagrams per peer-second to 6.9, and back to 7.4. The gain is in heartbeats, epochs and their relays.
- At a quarter, 2% of the writes failed even when calm, and a handoff froze writes for 19 s at p99. We did not trace that.
- In all three the tail appears when the copies start, on machines that are 55% busy. The slowest 1% then spend 1.4 to 2.0 s in their first attempt.

## Decision

The supervisor's rule stays: it splits below 0.6 slots per peer, so a ring that has grown has 0.6 to 1.2. A threshold of 0.4 would center that range better, but we have no run between 0.26 and 0.51, and the cliff lies there.

The runner did not follow that rule. It rounded 50,000 peers up to 1,024 groups, or 1.31 slots, which no grown ring has. From 4,096 peers on it now starts with the depth of the rule: 512 groups, or 0.66.
