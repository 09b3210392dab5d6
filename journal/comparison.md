# Comparison: one harness for three DHTs

## Problem

Latency and cost figures of different DHTs are comparable only on one network with one workload, and only if every
answer is checked. The other libraries use goroutines and the real clock, so the simulator cannot drive them.

## Design

Each system runs in real time in its own process, on an in-memory datagram network that uses the test network's link
model. One queue, ordered by arrival time and sequence, delivers all datagrams: a timer per datagram could reorder
them, which QUIC treats as loss. The processes run at the same time, so that they see similar machine load and the
comparison takes 7 minutes. The conditions run in sequence on one cluster, because starting libp2p takes 80 s.

The harness counts datagrams that are read 10 ms late. That counter showed that two complete runs were invalid.

## Runs

All on 32 shared cores. Latencies are lookup p50 / p99 without faults, in ms.

| Run | Pollen | BEP 44 | libp2p quorum 16 | libp2p default | Late datagrams of libp2p |
|---|---|---|---|---|---|
| 128 nodes, 20 operations/s, 100 lookups | 143 / 183 | 467 / 791 | 321 / 1,313 | 1,583 / 4,393 | 2% and 10% |
| 512 nodes, 20 operations/s, aborted | p50 146 | p50 567 | did not start | did not start | |
| 256 nodes, 20 operations/s | 139 / 177 | 539 / 790 | 460 / 4,602 | 1,779 / timeout | 22% and 54% |
| 256 nodes, 10 operations/s, no connection limit, load average up to 990 | 145 / 182 | 518 / 795 | 500 / timeout | 1,077 / timeout | 67% and 65% |
| The same again (published for libp2p) | 140 / 184 | 483 / 773 | 432 / 1,359 | 975 / 1,967 | 0% to 8.5% by condition |

The last run was repeated because of the late datagrams, which harmed only libp2p. Its warm-up met another load spike
(52% and 94% late), and both libp2p networks had recovered before the first reported phase.

Two runs after the work on [wake-ups](wake-ups.md) and the read path:

| Load average | Pollen | BEP 44 | CPU ms per lookup, Pollen / BEP 44 | Pollen with 20% dead: lookup p99, write p99, kB | libp2p rows with over 80% late datagrams |
|---|---|---|---|---|---|
| 30 to 58 | 140 / 186 | 493 / 796 | 15.7 / 25.2 | 389, 1,281, 62 | 4 of 8 |
| 13 to 30 (published for these two) | 140 / 185 | 485 / 788 | 22.0 / 34.2 | 427, 880, 83 | 6 of 8 |

libp2p saturated its six cores in both, and we did not find out why it had recovered before. The published table
therefore keeps its earlier rows. Where it had CPU time in the second run, quorum 16 took 402 / 934 ms without faults.
The cheaper wake-ups do not show here: the CPU ratio to BEP 44 is 0.62 and 0.64, against 0.54 before. This harness has
no sockets, and all nodes share one process.

## Wrong guesses

- **500 nodes would fit.** After 200 s, a libp2p process of 512 nodes had used 709 s of CPU time and 9 GB and was still
  joining, and a join timed out. Pollen started 512 nodes in 12 s and BEP 44 in 24 s.
- **Four cores would serve 20 libp2p operations per second.** They did not. The rate and the connection limit changed
  together, so the gain of each is unknown.
- **Stale answers would come from the faulty nodes.** With enough CPU time no system gave one. Starved of it,
  `libp2p-quorum16` gave 262 stale and 110 missing answers in 400 lookups after 150 of 150 writes had reported success.
  The probable cause is that `PutValue` ignores failed stores, together with our shorter timeouts. It is not in the
  published table, because the overload was not applied equally.
- **CPU time per lookup would be a property of the protocol.** Pollen took 11.5 ms at 20 operations/s with GOMAXPROCS 4,
  and at 10 operations/s 18.1 ms with 6 and 12.8 ms with 1. BEP 44 took 22.4, 33.6 and 19.0 ms. Scheduler wake-ups and
  maintenance are a large part; neither was profiled. The ratio stayed between 0.51 and 0.67.

## What the first published run showed

Without faults the latency targets are met: 200 / 400 ms for lookups, half of the best other, and 600 ms for write
p99. The cost targets of 12 kB and 5 ms per lookup are missed, with 14.5 kB (11.6 without maintenance) and 18.1 ms.

The loss of 20% of the nodes is the weak case. Lookup p99 was 411, 411 and 481 ms in the three runs of 256 nodes, and
write p99 was 1,224, 651 and 752 ms. In the short run of 128 nodes they were 1,227 and 2,901 ms, worse than the 848 and
1,370 ms of BEP 44; all its operations ran within about 9 s of the failure. During the 40 s of lookups the published run
sent 46 MB instead of 5.8 MB, although the network holds only 150 records.

## After load shedding and faster failure detection

Two runs of Pollen and BEP 44 alone. Without faults nothing changed: 140 / 185 and 140 / 184 ms, 14.8 and 14.5 kB.

| Commit | Load average | CPU ms per lookup, Pollen / BEP 44 | 20% dead: lookup p99, ms | Failed lookups | Write p99, ms | MB during writes / lookups |
|---|---|---|--:|--:|--:|---|
| Published before | 13 to 30 | 22.0 / 34.2 | 427 | 0 | 880 | 38 / 33 |
| `f669fc2` | 57 to 222 | 25.9 / 44.1 | 293 | 0 | 3,316 | 69 / 6 |
| `ed469f7` (published) | 15 to 21 | 25.8 / 43.0 | 320 | 1 | 2,958 | 49 / 16 |

The write p99 is a regression. We first blamed the machine's load, but the second run had 8 late datagrams in 140,881 during
its writes. The repair traffic has moved into the write interval, so the probable cause is that the handoff, which pauses
writes, now comes [sooner](reconfiguration.md). We did not confirm that, or find out why the lookup failed.

The rows that these replaced:

| Condition | System | Lookup p50 / p99, ms | Correct lookups | Stale / missing / wrong | Write p50 / p99, ms | Saved writes | kB per lookup | CPU ms per lookup | Late datagrams |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| no faults | pollen | 140 / 185 | 100.0% | 0 / 0 / 0 | 229 / 397 | 100.0% | 14.4 | 22.0 | 0.0% |
| no faults | bep44-tuned | 485 / 788 | 100.0% | 0 / 0 / 0 | 819 / 1310 | 100.0% | 26.7 | 34.2 | 0.1% |
| 5% old versions | pollen | 140 / 187 | 100.0% | 0 / 0 / 0 | 216 / 390 | 100.0% | 14.3 | 21.4 | 0.0% |
| 5% old versions | bep44-tuned | 534 / 791 | 100.0% | 0 / 0 / 0 | 804 / 1306 | 100.0% | 27.1 | 37.4 | 0.0% |
| 5% dropping | pollen | 147 / 190 | 100.0% | 0 / 0 / 0 | 222 / 392 | 100.0% | 14.7 | 21.9 | 0.0% |
| 5% dropping | bep44-tuned | 674 / 807 | 100.0% | 0 / 0 / 0 | 913 / 1389 | 100.0% | 26.3 | 38.5 | 0.0% |
| 20% dead | pollen | 161 / 427 | 100.0% | 0 / 0 / 0 | 458 / 880 | 100.0% | 82.7 | 57.6 | 0.2% |
| 20% dead | bep44-tuned | 726 / 936 | 100.0% | 0 / 0 / 0 | 991 / 1438 | 100.0% | 24.5 | 37.6 | 0.0% |
