# One scenario on many machines

## Problem

50,000 peer processes do not fit on one machine, and the scenario driver was one thread with a table of every process and
key. Machines may not take commands from each other.

## Options

| Option | Verdict |
|---|---|
| Every machine runs the whole driver and acts on its own share | Not built. The driver's random draws depend on replies, so the copies diverge, and each would hold 8.3 million keys |
| One independent driver for each machine, with derived keys | Built. A key is a function of its kind and rank, and an event's share is applied locally with dithered rounding |
| Fixed times for the phases | Not built. The preload took between 160 s and never, so any fixed time either wastes the machines or starts too early |
| A barrier after genesis, the preload and the audit | Built. It carries an index one way and a time the other |

Without dithering, every machine would have rounded 2.5 colluders the same way, and killed its storm victims at the same instants.

## Runs

All are `reference.toml` with real processes on virtual machines with AMD EPYC cores; all but the last two have 300 s of
measurement with a 6% storm. Signature checks ran up to 2.5 times slower on some machines than on others.

| Commit | Machines × cores | Peers | Result |
|---|---|--:|---|
| b51c24b | 10 × 1, MTU 1,500 | 500 | The preload collapsed: 256 records for each loader in 100 s, with receive buffers overflowing |
| 51fe883 | 10 × 1, MTU 1,500, 2 records per peer | 500 | 50 to 95% busy. The first epoch change saturated all machines, and success stayed at 4 to 19% |
| e97f34c | 10 × 1 | 500 | Preload in 175 s, then 22 to 80% busy with every lookup successful. Four minutes in, all went to 100% within 20 s, and success to 0 |
| e97f34c | 3 × 4 | 600 | Held: p99 629 ms, 15 to 45% busy |
| a1e620e | 80 × 1 | 4,000 | The preload saturated the machines. Groups entered their first handoff and had not finished it 3 minutes later. We stopped the run |
| 7de0e77 | 15 × 4 | 3,000 | Held: preload in 166 s, p99 686 ms, median machine 41% busy and the worst 69% |
| eaf2a1c | 230 × 5, supervisor on 2 | 50,000 | Failed: all peers registered, but there was no ring after 9 minutes. We stopped the run |
| 099552a | 215 × 5, supervisor on 8 | 50,000 | See [Performance](../docs/performance.md) |

## Why not one-core machines

A saturated one-core machine sent 2,500 to 3,500 datagrams a second. The peers got about half of its time: the host withheld 20 to 25%, the
network tunnel took 16%, and other system processes 15 to 20%. On four cores the system processes take the same absolute amount.

Once a core is saturated, the kernel gives each process an equal share. Anchors need several times the mean, so their queues
grow to seconds, and hedges, probes and pulls keep the core saturated. Five changes address that: fewer wake-ups
([wake-ups](wake-ups.md)), collectors ([statements](statements.md)), a load monitor ([reconfiguration](reconfiguration.md)), shedding of
late reads ([hot keys](hot-keys.md)) and later hedges of large writes. They halved the CPU time of a peer, and the run on 80
machines still failed: its profile showed merges that restarted their sessions after each timeout. Merges now keep their progress, but
that has not been run on one-core machines.

## The first run with 50,000 peers

We had modelled the supervisor at 150 µs for each datagram, and the model reached genesis. The real one received 6,000 datagrams a second
and answered 3,500, nearly all of them puzzle requests. Its profile had a surprise: 28% of the machine was in the link emulation, which
moved a queue of 16,384 datagrams to remove the first. That backlog was longer than the 4 s timeout of a registration, so every peer kept
retransmitting. No smaller run had filled that queue.

We changed four things at once, so their separate gains are unknown: removal in constant time, more threads and cores for the supervisor,
shedding of late puzzle requests, and no retransmission of a retry. The supervisor's machine then stayed under 20% busy.

## Wrong guesses and mistakes

- We first blamed the preload's collapse on hedged writes. On one local core they added only about 40%. Larger savings came from sending
  the fragments of a write as one real datagram while link emulation is off.
- A machine called its ring ready when its first six slots were active. It now waits until no new slot has come for 7 s.
- The audit of a collapsed network took 10 s for each key. One key now holds up the next for at most 1 s.
- Reading one profile on the failing 50,000-peer cluster took almost four minutes, with 1,152 cores waiting.

## Faults from outside

One attempt, at 238458f: 200 peers on eight one-core machines with an MTU of 1,500. In turn and overlapping, it added 120 ms and 2% loss between two sites, capped one disk
at 50 operations a second, paused one machine for 25 s, and cut two off for 35 s. In the three logs that we read, lookups on an unaffected machine kept succeeding (99% or more, p99 up to 5.4 s),
and all were back at 100% and under 700 ms within a minute of the last fault. We ended the machines 15 s too early, so the history was never checked and there is no report. Power loss and
destroyed machines were not tried under the scenario runner.

The runner could not have judged such a run:

- One missing history turned off the detection of forged records for every key, and only answers without a matching put were counted.
- A loader loads one range, about one group, so its loss left that group without known puts and without an audit sample.
- After a pause, every outstanding and overdue lookup timed out at once, and counted as unanswered.

| Subject | Choice | Rejected |
|---|---|---|
| A lost history | Each entry names the one machine that writes its key after the preload. Machine 0 keeps the preload histories | No copy: the keys of the lost loader would be unverified too, twice as many. A continuous copy: its last seconds are still missing, so the same keys stay unverified |
| Audit sample | Drawn by the owner's machine | By the loader: a loss would leave a whole range unaudited |
| Pause | A gap of 3 s in a 250 ms timer, only in scenarios that allow pauses | Always on: it would hide the stalls of an overloaded runner. Aborting the outstanding operations: their answers are the likeliest to be stale |
| Power loss | Treated as a loss, plus a pause from the warm-up to the restart. A barrier repeats its time to a late machine, so no state of the driver is saved | A synced log of the driver: it would compete with the peers for the slow disk |

A restart brings back the initial peers, with their initial addresses. Later arrivals stay away. Writes that were acknowledged to a lost or restarted
machine are not audited.

Local test, real processes: nine runners on loopback addresses of one loaded 32-core machine, 200 peers, 10 records for each, 120 s. One machine was stopped for 25 s, a second was killed at
the same moment, and a third was killed and started again. The run passed: 5,032 operations and no violation; 674 answers were unverified, 95 of them unmatched; 98.4% of the lookups
succeeded. A kill keeps the page cache, so this did not test fsync. In an earlier attempt the stopped runner ended with "interrupted", probably by SIGHUP when the launching shell exited. With three machines
missing, that run failed, as it should.

### On real machines

`machine_faults.toml` ran twice with the same faults, on 20 machines with an MTU of 60,000. With one core each, at b1fbb22, the first minute had a p99 of 761 ms. The pause and the delay
between the sites took success to 93%, the partition to 57%, and it then fell to 1% and stayed there through the audit. No message type dominated: reads and votes were 6.1 million
datagrams, summaries 3.0, pings 1.7, routes and referrals 1.7, updates 1.4 and address discovery 1.2. Load shedding had already landed, so it does not end this collapse, and we found no single
amplifier to remove. With two cores each, at 1b03613, the run passed. We changed the machines and the commit together, so we do not know whether the later commit would hold on one core.

### Short outages on one core

At cd34f40, with L = 3.5 s and an MTU of 60,000, the run on one-core machines [failed again](../reports/scenarios/machine_faults_one_core-1000.json). No answer was wrong and no write was lost. The median machine
was 42% busy at first. A partition of 16% of the peers for 43 s saturated all of them, success fell to 12%, and it was 64% in the last half minute. The 2.4 GB of copies equal 215 ranges, and 70% of the lookups fell back to a quorum.

We then simulated the same pause, partition and losses: 256 peers, 52 on each core, `--cpu-slowdown 8`. With 7 the unchanged build recovers in time, and with 10 it never does.
Each cell is the verdict and the share of all writes that were saved. The builds of the rows differ by a few other commits.

| Variant | L = 0, seed 1 | L = 3.5 s, seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|---|
| Unchanged | Fails, 52% | Fails, 62% | Fails, 81% | Fails, 69% | Holds, 96% |
| Every suspicion waits 45 s unless 11 members are missing | Holds, 99% | Holds, 93% | Fails, 32% | | |
| **Only members that fall silent together wait, with the same exception** | Holds, 99% | Holds, 97% | Holds, 87% | Holds, 92% | Holds, 98% |

Up to half of the copies had replaced peers that were back by then. The second row also delayed graceful exits and single failures. The price of the third is that a group may miss up to ten members for 45 s longer. With 256 simulated peers and one seed, `storm_instant`
had a p99 of 426 ms instead of 421, and `storm_gradual` 353 instead of 294, with 11 epochs instead of 14. A longer partition still starts all its copies at once. **The change has not run on real machines.**

Wrong guess: copies should yield to the load signal. With a pause of twice the signal for each batch, up to 200 ms, the worst minute at slowdown 7 had a success of 40% instead of 74%, and four times the signal never recovered.
The members that wait for their copies cannot vote, so slower copies only prolong the overload.

## Before a run on 1,000 machines

These came from reading the runner, and have tests but no measurement at that size.

| Finding | Change |
|---|---|
| Colluders started last, and with 20 machines allowed to be lost, genesis waits for only 94% of the peers | They start halfway, and the report gives their share of the slots |
| A barrier took the slowest quarter of the machines for lost after 2 minutes, and their keys were loaded twice. Preloads differ by more | It waits three times as long while more are absent than allowed |
| With more allowed losses than machines, that timeout began at the first arrival, and genesis at 72% of the peers | Both are limited by the machine count |

The preload must use the write path, and is bound by the processor: 128 local processes needed 2.1 core-seconds for each slot, of which signature checks are 31%, system calls 13%, and nothing else over 10%.
So expect at least 140 s on one core with 65 slots. We only shortened the start of 50,000 peers, from 150 to 90 s.

On 20 one-core machines it took 442 s with L = 3.5 s. The first machine finished after 271 s, while others were a quarter to two thirds idle: one loader has two queries in flight, and waits for round trips. Each group now gets three.
**That gained nothing in the one comparison that we made:** 217 s against 219 s on the same four machines with 64 slots each. The machines finished within 22 s of each other instead of 59, so the slowest
processor seems to set the pace.

With nine runners on one machine and 150 peers, we killed one runner during genesis and another during the preload of a shortened `peak_and_storm`. The run went on, and met every expectation of the brief. Each loss costs a barrier its timeout.
Colluders held 4.8% of the slots with 500 peers on 10 machines, 4.1% with 750, and 4.8 to 5.4% in other scenarios with 2,000 on 8.

## The time before the measurement

A minute of 1,000 machines costs 17 core-hours. All figures are from real processes; the new ones are from two cores of a shared machine, with three runners on loopback addresses.

| Step | Time |
|---|---|
| A runner derives the 8.35 million keys of 50,000 peers, before `--start` | 4.2 s, and 78 MB afterwards |
| Genesis | 27 s with 500 peers. 340 s in the old run with 50,000, of which the start took 150; we have no breakdown of the rest |
| Preload | About 200 s with 50 peers on each of 10 one-core machines, and 104 s locally with 64 on a core |
| Each barrier at which a machine is newly lost | 120 s; about two are likely in a full run |
| Warm-up | 120 s, set by the scenario |

The preload's profile is flat: signatures 22%, commits 15%, idle 12%, allocation 8% and collection 5%.

| Change | Result | Kept |
|---|---|---|
| Machine 0 probes the absent machines, and stops waiting for one that is silent for 30 s | 37 s instead of at least 122, with 20 of 1,000 lost. A slow machine is still awaited | Yes |
| `GOGC=400` during the preload | 128 peers on one core, 48 records each: 54 and 63 s instead of 63 and 89 | On several machines |
| The loaders run at nice -10, so that a slow machine does not starve its own | One pair in that setting: 69 s instead of 79, within the noise. Machines of unequal speed were not tried | Yes |
| 1, 2, 3 or 6 loaders for each group | 59, 77, 77 and 77 s, one run each | 3, which by calculation shortens the tail once other groups have finished |
| No certificate rounds at all, in a scratch build | 78 s with one loader and 76 with three; with `GOGC=400`, 55 and 59 | No |
| Fill the stores directly | Not built: the run would no longer check its preloaded writes. We estimate a quarter of the time | No |

**With all 167 records the gain is small, and within the noise.** Three alternating pairs with 64 peers on a core took 84, 99 and 92 s without the second and third row, and 98, 82 and 75 s with them.
The larger heap also leaves a trace, although the runner returns free memory: 100 s later the median peer had 13.5 MB instead of 12.4, and the largest 18 instead of 15. Reports from several machines
overstate memory by about that much. In half of the runs with 128 peers on one core, bulk copies ran during the preload; we did not find out why.
