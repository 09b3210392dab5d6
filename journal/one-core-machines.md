# Where a one-core machine spends its time

## Problem

`peak_and_storm.toml` barely held with 50 peers on each of 10 one-core virtual machines, and a large run first needs 75. With 750 peers the
ring has 16 groups, so a machine holds 102 slots instead of 51. At cd34f40, with almost no records, 80% of the quorum reads succeeded before
the storm, and 8% of the certified reads. All figures are from real processes unless marked. The machines have AMD EPYC cores, and
the cost of a datagram differed between 250 and 1,000 µs among ten of them at one time.

## The floor

A datagram here means one sent and one received. A machine saturated at about 1,600 a second, which is 610 µs for each.

| Consumer | % of the samples at cd34f40 | At fa39605 |
|---|--:|--:|
| Protocol code, with hashes, signatures and key agreement | 25 | 29 |
| Allocation and garbage collection | 9 | 7.5 |
| Socket calls, poller and scheduler | 9 | 11.5 |
| Link emulation | 6 | 6.5 |
| The Go runtime's monitor thread | 8 | 4 |
| Disk calls, and kernel workers | 12 | 14 |
| The machine's network tunnel | 15 | 18 |
| The kernel's monitor of memory accesses | 12.5 | 6 |

Each column is one `perf` profile of a saturated machine with 75 peers. The second has full stores and so more copies. The samples leave out a quarter of
the time: the host withheld 18%, and a relay for the tunnel took about 10%. So Pollen's processes got half of a machine.

In an earlier measurement, a bare UDP echo cost these machines about 300 µs. The storm needs up to 46 datagrams per peer-second, or 3,450 a second with 75 peers.
**That is the whole core before any protocol code runs**, unless wake-ups are shared. Only fewer datagrams can close this gap; 60% of them are reads and votes.
Certified reads send fewer, but BLS took 14% of a machine during the preload alone.

## Changes

| Change | Where | Its own effect |
|---|---|---|
| `fdatasync` instead of `fsync` | Product | A commit of 1 kB takes 2,547, 1,373 and 822 µs instead of 2,769, 1,435 and 929: medians of a script with the same calls, alternating, on a busy ext4 disk |
| A large log file grows in steps of 64 KiB | Product | 2,198, 888 and 704 µs in that script |
| Encoders and commits reuse their buffers; index nodes are built from sorted entries; failed candidates are counted in a slice; owners of small order are found by their coordinate | Product | Not timed. The last three had 2.7%, 2.5% and 1.5% of the samples in an overload or a preload |
| The event loop yields after a late turn | Product | A test shows the starvation. No gain was visible in a run |
| The executable is mapped in huge pages | Runner | The memory monitor walks every mapping of a shared page. On four machines it fell from 7.9, 7.7, 10.4 and 6.6% to 3.0, 3.8, 5.1 and 2.3% |
| Timer slack of 20 instead of 1 ms | Runner | No gain below saturation: within 6% when we switched it every 5 s. At saturation, see the monitor thread above. Emulated TCP now uses an exact timer |
| Fragments to one destination always share a real datagram | Runner | Not measured alone. It also saves system calls that the product would make |
| The delay queue allocates nothing | Runner | Not timed. The emulation had a seventh of the time in allocation |

With 750 peers and all but the third and fourth row, 93 to 100% of the lookups succeeded in each minute before the storm, on saturated machines. In the storm that fell to
38%. The audit could not read 317 of 5,661 keys, while one range had only 36 to 41 members with current records. No answer was wrong.
See [the report](../reports/scenarios/peak_and_storm-750.json).

| Rejected | Reason |
|---|---|
| Huge pages for the heaps | 7 to 11% less time on one loaded host, but no visible gain on five machines against five others. It would also falsify the memory figures |
| CIRCL's X25519: 53 instead of 66 to 74 µs for a pair of keys | The package is deprecated. Key agreement takes 4 to 7% of a machine while most links are new, which in a large ring is always |
| One real packet for all datagrams between two machines | On paper. It would help 10 machines and not 1,000, so the small run would predict nothing |
| The runner delays all datagrams, so that a peer wakes once | On paper again, as in [wake-ups](wake-ups.md): at most 7% of a machine |

## 256 peers on one core

30% of them are suspended from 60 s to 100 s, and p99 must be under 2 s from 130 s on. This failed before [evictions waited for the copies](mass-outages.md): in two runs, it held from 240 s on. We took it for a matter of
processor time, but it also fails in the simulator, where computation is free. There are three causes.

- **The copies.** The suspended members are evicted at 82 to 114 s, so the groups have barely 43 ready members until about 78 copies end, nearly all between 150 and 190 s (simulated, two seeds).
  In the first 30 s, most listings of a copy time out. A batch takes 0.7 s at the median and 5 s at p90, because its supplier is random.
- **The processor.** Calm load takes 55 to 85% of the core. By calculation, the logins of the returning peers add about 48 core-seconds, and the copies 90.
- **Late results.** 556 to 1,650 lookups had no result in time. The logins of 73 starved processes reach their deadlines together.

We tried to let some copies finish first: each drew a random time of up to 120 s, until which it paused after every batch, in proportion to the load signal or
to the duration of that batch. No copy ended much earlier, and no variant was better over two simulated seeds. One real run with up to 300 s failed like the others. A copy is slow
even without competitors. Preferring fast suppliers was not tried: a fast colluder would then confirm more of another colluder's records.

## Certified reads at 41e9fb1

One run of `peak_and_storm`, seed 1, with 50 peers on each of ten machines, **missed the storm's limit**: p99 was 2,750 ms, although every operation succeeded and the machines averaged at most 52% of their cores.
3.8% of the reads fell back to a quorum. That p99 is the 2.5 s before a fallback plus one quorum read, which suggests silent servers in one group. We did not trace it.
