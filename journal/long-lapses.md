# Long lapses of certification

## Problem

A group that had lost its certificate sometimes never got another. That happened in one of seven simulations of `congested_uplinks`, and
after the preload with real processes. We logged each pass and the reason of each refusal in a temporary build.

| Cause | Change |
|---|---|
| A collector kept 6 states, or about 3 s. A member that finished a comparison later held a forgotten base, and compared again | States stay for 30 s, and eviction is fair among proposers |
| Stores that differ take several rounds to cover. Each monitor gave up after one, while three more ran beside it | A responsive monitor repeats its round, and the turns pause for a limited time. Congested monitors skip their first turn |
| Reverts and premature passes caused further refusals | A revert follows only a round of one pass. A pass waits for most of the missing records |
| Members fetched a checkpoint with injected records at different times, while they still signed | A frozen member omits what it has only fetched (`spec/certificate.pml`). The checkpoint is a base in the successor |
| A collector shared its upload with copies, and retransmitted to suspended members | Its proposals have weight 64, and a silent member gets one in each round |

All figures below are simulated, with a stub for BLS. A lapse is time without any servable certificate, so it misses those that colluders hide.
Every change reshuffles a run, and one long lapse can decide a sum.

## Under congestion

80 peers in one group have 10% colluders, 80% hourly churn, and the saturation and flood of `congested_uplinks` within 180 s. Cells cover seeds 1 to 7.

| Build | Lapse, s | Seeds with an unaffected p99 under 2 s |
|---|--:|--:|
| 3f08999 | 236 | 3 |
| Repeated rounds without pauses | 347 | 1 |
| With pauses | 329 | 2 |
| Also `Busy` instead of a refusal in a short lapse (removed) | 333 | 0 |
| The first three changes, and a standby inherits the last proposed state | 134 | 2 |
| The same without the second change | 214 | 2 |
| The same without the third | 262 | 3 |
| The same without inheritance, which was therefore removed | 122 | 2 |
| **756f327**, which also has the other work on handoffs and readers | **50** | **6** |

We first took concurrent collectors for the cause, but no schedule helped until states stayed longer. `Busy` blocks the fallback and shrinks the read windows.

## With suspended members

96 peers in two groups have 9% colluders and 95% hourly churn, and 15% are suspended for 90 s. Cells cover the same 14 seeds, of which we chose three for their lapses.

| Build | Lapse, s | Seeds below 98% success after the resume |
|---|--:|--:|
| The first four changes, with the bug below | 309 | 3 |
| Weight 64 | 165 | 1 |
| **756f327**: also fewer proposals to silent members, and the bug fixed | **107** | **0** |

The first version of the fourth change had a bug: a frozen collector never proposed a version that it had only fetched, although signers required it.
We did not measure the fixed version by itself. One seed of the last row still has a p99 of 2.09 s. Proposals took 24% fewer bytes than in the first row.

These showed no gain beyond the noise, and were not merged: adopting records four times as fast, adopting only from the members that a quorum
needs, and rarer pushes in anti-entropy.

## The whole scenario

With 256 peers and 12 records each, the p99 of unaffected clients was, in ms:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3f08999 | 1,320 | **3,580** | 813 | 767 | 731 | 729 | 1,310 |
| 756f327 | 1,070 | 1,820 | 1,320 | 1,130 | 1,280 | 1,150 | 1,490 |
| **Shorter pauses** | 793 | not run | 895 | 1,010 | 794 | not run | 1,780 |

At 756f327 every window held, also with 500 peers and `--peers-per-core 50` (seed 3). `clock_faults` passed with its own size and seed, and real BLS.
But a typical seed was slower, because colluders' proposals paused the turns for 6 s too. Now only the first 0.5 s of an attempt pause them, plus half of the lapse
so far. The test under congestion then has 36 s of lapse, and five seeds under 2 s. Short lapses remain more frequent than before: 21 to 42 s in a run, against 8 to 16.

## Open

After a recovery, stores differ in hundreds of injected records. With 40% of a group suspended for 60 s, the lapse took 77 to 161 s (8251bfd, seven seeds),
and quorum reads answered once the group had recovered. Letting only the collector with the most holders continue, with inheritance and faster adoption, gave
70 to 127 s, which did not justify the code. One uplink carries only about 27 entries a second to 63 members (computed), so a remedy must spread that work.
