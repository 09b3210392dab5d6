# The most popular key at the production size

## Problem

The top key of 300,000 peers gets 470 lookups a second, over 1% of all. A [small ring](popular-keys-in-a-storm.md) had a p99 of 5.5 s at 500.
That ring had 16 groups, whose cores were about 60% busy, and which also were the gateways of the readers.

`pollen-testnet scale --hot-rate` now reads one key in a ring of 4,096 groups. Each read comes from another client, which has directory rows.
All figures are simulated, with one run for each cell: `peak_and_storm.toml`, `--rate 10 --crash-share 0.1`, 6 s of warm-up and 5 s measured.
The crash also takes a tenth of the aggregators, as the measurement begins. **The tool has no handoff, write or tunnel,** and processors are free unless stated.

## What was the product's

The unchanged code had a p99 of 1.2 to 2.7 s with 11 seeds, above 2 s with three, and no failure.
With 16 groups, 500 a second and a core for each peer at `--cpu-slowdown 2.5`, it had 2.3 s, and 0.6% failed. That slowdown also failed 0.4% with 4,096 groups, which we did not trace.
So the 5.5 s did not repeat, and the size of the ring does not explain it alone. We did not rerun the old scenario, whose patch is gone, so busy cores, gateways and membership traffic remain candidates.

Traces showed the cause of the tail. The clients of a region choose the same entries, so those get over 200 reads a second, and named the last tier.
There a reader asks one leaf at a time. Many leaves had left, crashed or colluded, and each cost 275 ms, or 1 s if it had accepted.

## Change

From 200 to 400 reads a second, an entry now names one leaf of the inner tier, so a reader asks three from different hints. A hint is as short as before.
While the key's average is below 150 a second, such a rate is the onset of a crowd, and still gets the last tier. No rule for nonces or votes has changed.

| Seed | p99 before, ms | After |
|---|--:|--:|
| 1 (tuning) | 2,230 | 1,570 |
| 6 (tuning) | 2,660 | 1,560 |
| 11 | 1,610 | 1,370 |
| 12 | 1,180 | 1,090 |
| 13 | 1,920 | 1,880 |
| 14 | 1,480 | 1,260 |
| 15 | 2,300 | 1,410 |
| 11, a core for each peer at `--cpu-slowdown 1.25`; one read fails in both | 1,550 | 1,500 |
| 11, at 1,000 a second | 2,920 | 3,120 |

Seeds 11 to 15 also helped to choose among the variants below. The cost is up to 14% more datagrams for a read of that key.
The slowest of about 50 reads of the group's other keys took 0.4 to 2.1 s, and 0.6 to 1.6 s before.

## What failed

| Variant | Result |
|---|---|
| Three leaves in each hint up to 400 a second | About 100 ms better, but the busiest entry sends up to 25% more |
| No rule for the onset | In 10 s of `hot_key_nat.toml` with 1,100 peers, the slowest of about 100 reads of the group's other keys took 4,170 ms instead of 3,730 (seed 2). With three leaves, 3,310 instead of 1,880 (seed 1). With the rule: 2,940 and 2,290. The key itself is unchanged |
| A reader draws replacements from more groups after each failure | 1,460, 1,480 and 1,620 ms against 1,570, 1,380 and 1,670. Not kept |

## Open

At 1,000 a second, the nearest entries reach their upload limit and that of 400 hints a second. Clients must then spread over the entries, or bypass them. Three million peers need 3,700.

## No working aggregator

A model tester found this regression of f447e142 on real processes: with 48 reads a second of one key, and the public members of the only other group paused, the p99 was 3.1 to 3.3 s instead of 0.5 to 0.8. No read failed or was wrong.
An entry sheds a popular key whether or not any leaf works, and the reader returns to the members only after 2.5 s.

**It is open, and no fix was tried.** An entry could serve a key that is popular but not hot until a probe succeeds. That must be measured in a storm, where many probes fail and early shedding is what keeps the group alive.
`TestKnownBugPopularKeyWaitsForDeadAggregators` shows it.

## Tests

`TestHintsGetShorterBeforeTheyNameTheLastTier`, `TestOnsetOfACrowdGetsTheLastTier`, `TestMeasureRateMovesAHotKeyToAggregators`, and the expected failure `TestKnownBugEntryIgnoresReadsOfAKeyAbove400ASecond`.
