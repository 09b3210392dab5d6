# The processor time of a peer with certified reads

## Problem

With certified reads, 75 peers collapsed on a [one-core machine](one-core-machines.md). We expected BLS to be the cause.

All figures are from real processes on a busy 32-core AMD EPYC host. The scenario is `peak_and_storm.toml` with its 167 records per peer, shortened to 20 s of warm-up and at most 330 s of measurement.
`perf` sampled the pinned cores, kernel included.

## Where the time goes

Each column is one run with 256 peers on four cores, from about 20 s into the measurement. Cells are µs per peer-second.

| Consumer | 3f08999 | 8251bfd |
|---|--:|--:|
| BLS signing | 24 | 457 |
| BLS verification | 3 | 422 |
| Ed25519 and key agreement | 215 | 128 |
| The Merkle index | 962 | 261 |
| Allocation and garbage collection | 1,002 | 331 |
| Commits | 217 | 170 |
| `sendmsg` | 525 | 310 |
| Scheduler, poller and monitor thread | 983 | 651 |
| Link emulation, with `recvmsg` | 612 | 314 |
| All other code | 1,696 | 983 |
| **Total** | **6,244** | **4,034** |

**BLS was a wrong guess: the groups hardly certified at all.** After the preload, many members lack up to 800 of their 10,700 records, and certification did not recover from that.
75% of the reads fell back to a quorum, on cores that were 40% busy. Earlier comparisons had 20 records per peer. 8251bfd ends such [lapses](certified-reads.md), which
explains most of the difference between the columns: 5 reads fell back in its first 150 s.

## The roofline

A signature takes 0.42 ms and a verification 0.8 ms, of which the pairing is 0.65. A slot signs every 1.4 s, 20 of 64 members verify each certificate, and a peer reads 0.14 times a second.
That is 0.6 ms per peer-second. Ed25519, commits, `sendmsg` and one wake-up for each datagram add about 0.9 ms at their measured costs. So this protocol needs about 1.5 ms, against the measured 4.0.
The emulation and its second wake-up take about 0.6 ms of the rest. The remainder is flat, and cache misses are the probable cause.

## Changes

Four builds ran at the same time, each with 96 peers on one core. They changed cores between seeds 1, 2 and 3. Total times were 3.6 to 6.6 ms per peer-second and followed the traffic of each run,
so only the affected consumer shows the effect of a change. Times are µs per peer-second.

| Change | Measure | Without | With | Kept |
|---|---|--:|--:|---|
| A one-way write starts no commit, and anti-entropy pushes such writes | `fdatasync` calls per peer-second | 2.6, 2.0, 2.6 | 1.2, 1.4, 1.4 | Yes |
| | Time in commits | 320, 291, 394 | 156, 216, 249 | |
| `Index.Diff` skips shared and equal buckets | Time in `Diff` | 105, 244, 208 | 122, 201, 96 | Yes, although the gain is within the noise |
| Buckets of 8 instead of 32 entries (56ba9dc) | Time in `Digest` | 173, 215, 101 | 58, 185, 87 | No |
| | Time in garbage collection | 151, 195, 127 | 158, 384, 366 | |

The small buckets had won a microbenchmark, with 4.2 instead of 9.6 µs for a digest after a write. They also cost 0.25 MB per slot.

| Rejected | Reason |
|---|---|
| Hash to the curve with gnark-crypto before signing | 70 instead of 140 µs, but CIRCL then takes 91 µs to check the point |
| Sign with gnark-crypto | 142 instead of about 420 µs, or 7% of a peer, but not in constant time |
| Precomputed lines for the pairing | They save 83 µs. Each set of signers costs 130 µs to prepare |
| Remember the last signature | Only 4% of the signed messages repeat the previous one |
| gnark-crypto 0.23 | It needs Go 1.27, so we did not measure it |
| One process for each machine delays all datagrams | On paper, about 6% of the peers' time |

## One core

Two runs at 5ac910f had 120 s of warm-up and then a storm at the rate of the scenario. All processes moved to one core after the preload. By the cost of a datagram, we estimate that this core equals 2.5 to 3 of the slow machines.
Other jobs may have shared both cores during the storm.

| Peers | Slots | Core busy in the warm-up, % | Lookups that succeeded, % | Lookup p99, s | Writes saved, % | Fallbacks, % |
|--:|--:|--:|--:|--:|--:|--:|
| 128 | 128 | 54 to 60 | 100 | 0.8 | 100 | 0.2 |
| 192 | 256 | 63 to 71 | 97.8 | Timeout | 93.3 | 12 |

The first run missed one limit of the brief: the slowest of 49 cold lookups took 2.02 s. In the second, success had fallen to 78% at the end. An earlier run with 192 peers, with the small buckets and 20 s of warm-up, kept 99.9% and a p99 of 4 s
on a core that was 73 to 100% busy. **So 75 peers probably still do not fit on a slow machine.** What remains to cut is traffic: copies are 12 to 21% of the datagrams, time checks 17%, and certification rounds 12%.

The simulator's [processor model](cpu-model.md) is unchanged. It charges nothing for BLS, which is a fifth of a saturated core, so it is too optimistic about certified reads.
