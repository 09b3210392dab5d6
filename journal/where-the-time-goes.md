# Where the time goes at full size

## Question

No run has had 50,000 peers on 1,000 one-core machines. With 13,000 peers on 260, the machines were saturated, but nothing said by what, or why the slowest lookups were slow.
Only a cluster of that order shows what a large ring, a busy supervisor and a network of many machines add.

**We asked for 1,000 machines, and 500 was the most that we could get.** So the run has half the size at the same density: 25,000 real processes and 4.2 million records on 499 one-core
virtual machines, with an MTU of 1,500 and eight cores for the supervisor. [The scenario](../reports/full-size/short_peak_and_storm.toml) has three calm minutes and the first 270 s of the storm.
It ran once before the speed work and once after, for 308 and 239 core-hours. `scripts/machine-time` sampled each machine's counters, and the runner traced one lookup in 16.

## Before the speed work

The product is that of cad29df1, with 512 groups. **It collapsed before the storm began, and never recovered** ([report](../reports/full-size/25000-before.json)). No answer was forged or rolled back.
The audit could not read 106,086 saved writes, which the checker counts as lost. Under 1% of all lookups succeeded by then, and we did not inspect the disks.

Shares are percent of a machine's core, as means over the machines, until 90% had finished. "Network" is the machine's tunnel, its relay and kernel threads; "stolen" is what the host withheld.

| Phase | Limit, s | 50%; 90%; last machine, s | Peers computing | Peers sending and writing | Network | Stolen | Awaiting the disk | Idle, and for what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Genesis | 90 | 118; 119; 142 | 6 | 4 | 17 | 10 | 0 | 63: the schedule of starts | Slower machines: 18% stolen |
| Preload | 155 | 607; 660; 700 | 31 | 11 | 31 | 13 | 1 | 13: the slowest members of a group | Waiting for others: they have the same speed and load as the rest |
| First calm minute | | | 31 | 10 | 35 | 22 | 0 | 1 | |
| Third calm minute | | | 27 | 10 | 38 | 25 | 0 | 0 | |
| Last minute of the storm | | | 28 | 9 | 38 | 25 | 0 | 0 | |
| Audit | 11 | 131; 131; 234 | 27 | 9 | 38 | 25 | 0 | 0 | All reached its timeout; the last dropped twice as many datagrams |

| Lookups of the first calm minute, ms | Limit | Measured | Awaiting the client's process | Read window and route | First attempt | Retries |
|---|--:|--:|--:|--:|--:|--:|
| Typical: traced lookups from p40 to p60 | 159 | 2,840 | 98 | 647 | 1,558 | 535 |
| Slowest 1%, of which 93% failed | 218 | 9,180 | 186 | 2,953 | 2,683 | 3,356 |

The limits:

- A lookup needs one trip to the nearest honest forwarder, and its round trip to the 43rd member. The figures are the p50 and p99 of that sum with the scenario's latencies, computed without loss or queues.
- A machine's 65 slots receive 530,000 records in the preload. Their signatures take 21 s in batches, at 81 µs for a single check. They fill 420,000 datagrams, which cost the network 97 s. A quarter of a busy core is stolen.
- The runner spreads the starts over 90 s. The audit of a healthy network is 213 lookups on each machine, three at a time.

**The machines were busy, so each must get less to do.** The tails are 6% to 19% of their phases, and the disk does not matter. One datagram, sent and received, costs 630 µs: 260 in the peers, 220 in the network and 140 stolen.
So a machine saturates at about 1,600 a second, or 32 for each peer, and faster code can gain at most two fifths. The targets of 16 and 24 leave the machine 50% and 75% busy.

### Why it never recovered

| Minute | Lookups answered, % | Reads | Routing | Membership | Pings | Relays and tunnels | All datagrams per peer-second |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 82 | 15.3 | 5.3 | 3.6 | 3.4 | 2.4 | 34 |
| 1 | 46 | 10.2 | 4.9 | 5.4 | 3.5 | 3.4 | 35 |
| 2 | 7 | 5.3 | 3.8 | 6.8 | 5.6 | 6.3 | 38 |
| 4 | 0.2 | 2.2 | 3.3 | 9.6 | 8.4 | 8.2 | 43 |

The read window worked: reads fell to a seventh. But the reactions to slowness filled the core by themselves. Tunnels alone sent 3.7, although 2% of the peers need one. Each peer sent 5.5 discovery and referral requests a second, the former to 33 bootstrap peers,
and four of five referral requests got no answer. On 186 machines, 536 processes took no turn for 60 s and were ended; many shared a core with a bootstrap peer.

The overload policy measures how long a datagram waits in its process's socket. We infer that much of the queue was before the socket, in the machine's network, where it looks like delay and loss on every path.
`slow_network.toml` imposes exactly that, and shows the same message types in simulation: 23 datagrams per peer-second when calm, 59, 41 and 37 while the paths are slow, and 63 in the minute after.

### What else it showed

- **The preload took 727 s, against 253 s at fa62737** with 260 machines. Promises added a round to every write, and nobody had measured the batch path.
- With 200 peers on four such machines, 60% busy, every one of the slowest 1% was a login, at 7.7 s. A login gets one process's share of the core.
- Past 256 machines, the first packet between two machines after half a minute of silence is delayed. On the idle cluster a round trip then took 26 ms instead of 2 (medians of 288; p99 59 and 14).
- We expected slow processors to decide the tail. In every busy phase the worst tenth had the same signature speed as the rest, within 2%. Saturation hid another difference, which the second run shows.

## After shared rounds

The question for the second run: do shared rounds, the directory and the new limits on retries prevent that collapse at the same size? Rings of 2,000 peers cannot say, because they keep every route and load no bootstrap peer.

The product is that of bf13c51d, with [256 groups](slots-per-peer.md). The machines were another draw, and check a signature in 67 µs instead of 81, so part of the gain is theirs. The colluders also [injected fewer records](checks-after-shared-rounds.md#tests-that-became-weaker).
**The collapse is gone, but the storm misses the 2 s promise** ([report](../reports/full-size/25000-after.json)). 99.973% of the lookups were answered and 99.95% of the writes saved, with no wrong answer, lost write or crash.
p99 was 1,450 ms when calm and 2,610 ms from the supervisor's outage on. It was still rising when the run ended, less than halfway through the storm.

| Phase | Limit, s | 50%; 90%; last machine, s | Peers computing | Peers sending and writing | Network | Stolen | Awaiting the disk | Idle, and for what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Genesis | 90 | 115; 115; 119 | 6 | 5 | 18 | 4 | 0 | 67: the schedule of starts | More work: half as many datagrams again |
| Preload | 155 | 438; 471; 497 | 32 | 13 | 33 | 11 | 1 | 10: the slowest members of a group | Waiting for others |
| Third calm minute | | | 17 | 7 | 24 | 4 | 1 | 47: no work | |
| Its busiest tenth | | | 23 | 5 | **49** | 9 | 0 | 14 | Slower machines: 4% more datagrams cost their network twice as much |
| Last minute of the storm | | | 26 | 9 | 29 | 7 | 1 | 29: no work | |
| Its busiest tenth | | | 31 | 9 | 40 | 15 | 0 | **3** | The same |
| Audit | 12 | 60; 67; 76 | 16 | 5 | 22 | 4 | 0 | 53: three lookups at a time, each held for its round | Slower machines |

| Traced lookups, ms | Limit | Measured | Awaiting the client's process | Read window and route | First attempt | Retries | Logins among them, % |
|---|--:|--:|--:|--:|--:|--:|--:|
| Third calm minute, typical | 159 | 520 | 22 | 8 | 489 | 1 | 0 |
| Its slowest 1% | 218 | 1,990 | 69 | 96 | 1,506 | 319 | 42 |
| Last minute, typical | 159 | 672 | 31 | 5 | 636 | 1 | 0 |
| Its slowest 1% | 218 | 5,990 | 80 | 70 | 2,336 | 3,501 | 16 |

| Minute | p50 / p99, ms | Reads | Copies | Routing | Membership, pings and summaries | Relays and tunnels | Writes | All datagrams per peer-second | kB/s | Busy machines: median; p90, % |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 520 / 1,220 | 9.0 | 1.1 | 1.2 | 1.6 | 0.5 | 0.9 | 14.4 | 4.8 | 49; 80 |
| 7 | 674 / 4,150 | 10.0 | 6.0 | 2.2 | 4.5 | 1.5 | 1.0 | 25.8 | 13.4 | 72; 94 |

### What stands in the way

1. **Uneven machines.** The median machine has half of its core left when calm, but the busiest tenth has 14%, and 3% in the storm. Nine in ten of the slowest lookups then need a retry.
   We infer that their leader or entries are on such a machine, but the trace does not name them. Work has to move away from busy machines: leading rounds first, then supplying copies.
   [That inference was wrong](copies-behind-lookups.md): the tail came from handoffs.
2. **The hold.** A typical lookup takes 3.3 times the limit, and an idle simulated ring 1.3 times. Most of the difference is the wait that lets reads share a round, and the hop to the common leader.
   It buys the datagrams that prevent the collapse, so twice the limit is out of reach on these machines until a read needs fewer datagrams by some other means.
3. **Logins** are 42% of the slowest calm lookups, and about 1% of all.
4. **The preload** still takes three times its limit. It decides the cost of a run, and not its result.

## After hedged reads and background copies

The question for the third run: does the tail that [fell with 2,000 peers](ladder.md) also fall in a ring of 256 groups, where most lookups need a route, and does the load still rise after the first 270 s of the storm?

The product is that of 22aad243, with the uncapped `partial_writes`, [seeded stores](ladder.md#seeded-stores) and the whole storm of 600 s. **These machines were the slowest draw:** a signature check took 88 µs instead of 67,
and the host withheld 10 to 16% of a core instead of 4 to 7%. From outside, the median machine was 85% busy about 290 s into the storm. The shares are from 100 of the 499 machines.

| Phase | Limit, s | 50%; 90%; last machine, s | Peers computing | Peers sending and writing | Network and runner | Stolen | Awaiting the disk | Idle, and for what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Genesis | 90 | 126; 128; 128 | 7 | 5 | 23 | 15 | 0 | 50: the schedule of starts | More work: 60% more datagrams |
| Seeding | | 60; 82; 103 | 37 | 10 | 24 | 10 | 0 | 19: other machines | No idle time; we did not count their slots |
| First two calm minutes | | | 17 | 7 | 28 | 10 | 1 | 37: no work | |
| Their busiest tenth | | | 19 | 6 | 36 | **29** | 0 | 10 | Slower machines: the host withholds three times as much |
| Last two minutes of the storm | | | 27 | 9 | 33 | 14 | 0 | 18: no work | |
| Their busiest tenth | | | 26 | 8 | 34 | **30** | 0 | **2** | The same |

**The run failed** ([report](../reports/full-size/25000-whole-storm.json)). No answer was forged or rolled back, and 99.69% of the lookups were answered.

- **The checker counts 560 writes as lost, because the audit could not read them.** On the one machine that we inspected, every failed audit read was "unavailable", and in range `01000111*`. 560 is about one range's share of the audit.
  That range had served until the measurement ended, 90 s after the storm, and was still silent 135 s later. We did not inspect the disks, and do not know why it stopped.
- Range `00010010*` was unavailable for about 45 s at the end of the storm. The ring had one recovery, and only 82 of its 256 groups were full at the end.
- 177 lookups had no result. One process took no turn for 60 s and was ended; its machine also paused for 3 s. The largest peer had 177 MB.

| Lookups, ms | Limit | Measured | Awaiting the client's process | Read window and route | First attempt | Retries | Logins among them, % |
|---|--:|--:|--:|--:|--:|--:|--:|
| Typical | 159 | 567 | 28 | 1 | 535 | 0 | 0 |
| Slowest 1%, mean of the traced ones | 218 | 5,680 | 216 | 266 | 2,743 | 2,455 | 31 |

| Minute | p50 / p99, ms | Reads | Copies | Routing | Membership, pings and summaries | All datagrams per peer-second | Median machine busy, % |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 502 / 1,730 | 8.6 | 1.3 | 0.6 | 1.7 | 13.9 | 63 |
| 7 | 587 / 2,990 | 10.1 | 5.0 | 1.0 | 3.5 | 22.3 | 75 |
| 12 | 659 / 4,990 | 11.8 | 7.1 | 1.6 | 5.0 | 28.9 | 81 |

In minute 7 the second run had 25.8 datagrams and 4,150 ms, on faster machines. But **the load rises until the storm ends**, and reads grow by 40% with it. In the storm, 58% of the slowest lookups began on a machine that was over 90% busy,
and 39% were logins. So the tail of [2,000 peers on half-idle machines](ladder.md#the-storm) did not predict this one.

## After the fixes of handoffs and recoveries

The question for the fourth run: does any range still stop? A simulation shows a chain from unfinished copies through a slow handoff to a long recovery, but one range in 256 stopped, and no smaller real ring has shown it.
The report now describes each stopped range, and says which stores hold its unreadable writes.

The product is that of cc31611c, with the same scenario, seed and size, and the peers' debug log. The machines were another slow draw: 82 µs for a signature check, and 11% withheld by the host. The run took 260 core-hours.

**No range stopped, and the audit read every write. The run still failed** ([report](../reports/full-size/25000-cc31611c.json)): the storm's p99 was 3,090 ms, and 327 lookups had no result.
One run without a stop does not prove that [the chain](stopped-range.md) caused the earlier one. Both columns are single runs on different machines, so only the counts of datagrams are comparable.

| | Third run | Fourth run | Target |
|---|--:|--:|--:|
| Writes that the audit could not read; recoveries | 560; 1 | 0; 0 | 0 |
| Lookups answered, %; without a result | 99.69; 177 | 99.81; **327** | ; 0 |
| p99: calm; storm, ms | 1,650; 3,670 | **1,720; 3,090** | 800; 1,200 |
| Writes saved, % | 99.76 | **99.72** | 99.9 |
| Datagrams per peer-second: calm; worst minute | 13; 29 | 12; **28** | 16; 24 |
| Of these, reads | 8.7; 12.4 | 7.4; 10.6 | |
| Upload, kB/s: calm; worst minute | 4.3; 16.4 | 4.4; **16.5** | 5; 12 |
| Median machine in the storm, from outside, one reading, % | 85 | **81** | 65 |
| Memory with one slot: median; largest, MB | 23.5; 177 | **23.5; 112** | 20; 60 |

| Phase | Limit, s | 50%; 90%; last machine, s | Peers computing | Peers sending and writing | Network and runner | Stolen | Awaiting the disk | Idle, and for what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Genesis | 90 | 119; 120; 125 | 6 | 4 | 18 | 11 | 0 | 60: the schedule of starts | More work: 80% more datagrams |
| Seeding | | 53; 75; 151 | 36 | 9 | 23 | 9 | 0 | 23: other machines | No idle time, and more of it withheld |
| First two calm minutes | | | 17 | 6 | 24 | 11 | 1 | 42: no work | |
| Their busiest tenth | | | 18 | 6 | 34 | **32** | 0 | 10 | Slower machines: they send a quarter fewer datagrams |
| Last two minutes of the storm | | | 25 | 8 | 29 | 11 | 1 | 27: no work | |
| Their busiest tenth | | | 26 | 7 | 37 | **28** | 0 | **3** | The same |
| Audit | 12 | 82; 90; 143 | 12 | 4 | 19 | 12 | 0 | 53: three lookups at a time | Slower machines: 32% withheld |

| Traced lookups, ms | Limit | Measured | Awaiting the client's process | Read window and route | First attempt | Retries | Logins among them, % |
|---|--:|--:|--:|--:|--:|--:|--:|
| Typical | 159 | 595 | 25 | 0 | 568 | 0 | 0 |
| Slowest 1%, mean | 218 | 4,660 | 330 | 202 | 2,791 | 1,336 | 24 |

Each machine logs the p99 of its own operations, writes included, for every 30 s. By the share of its core that the host withheld:

| Withheld, % | Machines: calm; storm | Median busy: calm; storm, % | Intervals with a p99 over 2 s: calm; storm, % |
|---|--:|--:|--:|
| Under 10 | 337; 326 | 47; 59 | 1; 30 |
| 10 to 20 | 78; 95 | 61; 68 | 5; 36 |
| 20 to 30 | 38; 51 | 70; 79 | 15; 49 |
| Over 30 | 46; 27 | 84; 91 | 23; 63 |

### What stood in the way then

1. **A tenth of the machines is saturated even when calm,** because the host and the tunnel take two thirds of its core. The calm tail is that of the clients on those machines. We looked at two machines with lookups that had no result; they were 95% and 99% busy throughout the storm.
2. **A datagram costs more in a large cluster.** The machines' network takes 23% of a core for 580 datagrams a second, against 12% for 690 among [20 machines](ladder.md). That is one reason why small rings predict nothing.
3. **In the storm, the tail reaches the clients on healthy machines too.** Dead members and colluders then use up most of a group's slack, so the 43rd vote is often one from a saturated machine. That is an inference: the traces do not name the voters.

Cheaper reads cannot bring that tenth out of saturation, since it has 10% left before the copies begin. The next design to try is to give no slot to a peer whose processor is saturated.
An attacker who overloads honest peers could then shape the sample, so it needs the placement model first.

## Where a datagram waits on a saturated machine

The question for a short run with 13,500 peers on 271 machines, before any change: a model puts the queue of a saturated machine into its network stack, but no real run has measured it, and one machine has no such stack.
Is the wait there or in the scheduler, which signal of a process shows it, and what do the traces of the slow lookups contain? 271 is the smallest size at which the machines' network behaves as in a large cluster.

The question for a second short run, with 6,750 peers on 136 machines: do the changes that followed stall a handoff or a login on real machines, as the study's throttle did? That must be known before the run at full size.

Both had 70 s of calm and 345 s of the storm at its full rate, with seed 7301. They took 77 and 31 core-hours. The hosts withheld only 2 to 4%, and the sizes differ, so **the columns show no gain by themselves**.

| | [13,500 peers, ee4d0d63](../reports/full-size/13500-ee4d0d63.json) | [6,750 peers, 580a9d90](../reports/full-size/6750-580a9d90.json) |
|---|--:|--:|
| p99: calm; storm; last minute, ms | 961; 1,170; 1,570 | 836; 1,010; 1,120 |
| Failed lookups | 59, all of one login | 0 |
| Logins among the storm's lookups over 1.5 s, % | 49 | 54 |
| Datagrams per peer-second: first; last minute | 11.5; 21.8 | 14.1; 21.3 |
| Write freezes, p99, ms | 1,550 | 1,310 |

The second run's calm machines were 36% busy, where reads no longer pool fully. That is what its first minute pays for the faster median of idle machines.

**The queue is not in the network stack.** `scripts/machine-time` now sends a probe through it each second. Up to 99% utilization, the probes' p99 was at most 127 ms, and about equal to the delay of the prober's own timer.
The tunnel runs with nine times the weight of a peer, where the model gave it one turn like any other. So a light process gets the time that it needs, and a heavy one, such as a login, gets what the machine has left.
That turned the work from queues to the processor time of bursts. The simulator's `--rented-cores` keeps its pessimistic stack, and has gained `--stolen-time`.

**We merged the study's saturation signal (cb012236), and removed it again.** It counts two slow replies above 92% utilization as a queue. In three simulated storms of 400 peers at `--cpu-slowdown 1.4`, it changed the p99 from 3,100, 5,840 and 1,860 ms
to 3,160, 7,270 and 2,950, and the failed lookups from 0.15, 0.29 and 0% to 0.01, 0.42 and 0.01%. So it gained nothing even in the model that has such a queue. Admission still reads only the socket's wait, which on these machines is the whole queue.

## After the work on saturated machines

The question for the run with 50,000 peers on 1,000 machines and the unchanged `peak_and_storm.toml`: does the storm now keep the 2 s promise at full size? Both short runs drew fast machines and ended halfway through the storm,
and their most popular key had a quarter of the load or less. No smaller cluster has 512 groups, or machines that rarely exchange a packet.

**1,000 machines were refused again, and 500 was the limit.** So the fifth run has 25,000 peers, with the whole scenario, seeded stores and seed 9127, on which nothing was tuned. It took 301 core-hours.
The product is that of dc38545d, with the changes to [reads](reads-on-saturated-machines.md), [copies](copies-on-saturated-machines.md), [silent peers](silent-peers.md), [logins](logins-on-busy-machines.md), [popular keys](popular-keys-in-a-storm.md)
and [writes](write-cost.md), whose entries give each one's own gain. The fixes of what model testers then found in them came after this run.

**The storm's p99 is under 2 s, but its worst minute is not, and the run failed** on 98 lookups without a result ([report](../reports/full-size/25000-dc38545d.json)). No answer was wrong, no write was lost, and no range needed a recovery.
**Part of the gain is the machines':** they check a signature in 90 µs instead of 82, but the host withheld 6 to 7% of a core instead of 11%, and 13 to 19% instead of 28 to 32% on the busiest tenth.
The fourth run also had a shorter calm phase. Single runs on different machines cannot separate these causes.

| | Fourth run | Fifth run | Target |
|---|--:|--:|--:|
| Storm p99: whole; worst minute, ms | 3,090; a timeout | **1,510; 2,040** | 1,500; under 2,000 |
| Calm p50; p99, ms | 533; 1,720 | 550; **1,110** | ; 1,000 |
| First lookup of a process, p99, ms | 3,620 | 1,460 | Under 2,000 |
| Lookups without a result; all failed ones | 327; 5,462 | **98**; 235 | 0 |
| Popular keys: p99 of the worst minute, ms | A timeout | 1,780 | |
| Writes saved, % | 99.72 | 99.95 | 99.9 |
| Datagrams per peer-second, worst minute | 28 | **24** | 20 |
| The same with a third of 130 machines cut off | 44 | Not run; **40** [in a simulation](silent-peers.md) that had 43 | 24 |

In [alternating runs](../reports/alternating.md) with 1,600 peers on 32 cores, the median lookup fell from 255 ms at 078f0318 to 231, against a target of 248. The processor time fell from 4,458 to **3,292 s**, against 2,738.

| Phase | Limit, s | 50%; 90%; last machine, s | Peers computing | Peers sending and writing | Network and runner | Stolen | Awaiting the disk | Idle, and for what | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|---|
| Genesis | 90 | 115; 116; 120 | 5 | 4 | 18 | 7 | 0 | 64: the schedule of starts | More work: a quarter more datagrams |
| Seeding | | 50; 69; 105 | 38 | 10 | 21 | 8 | 0 | 22: other machines | No idle time, and more of it withheld |
| Calm, 150 to 300 s | | | 16 | 6 | 23 | 6 | 1 | 49: no work | |
| Its busiest tenth | | | 16 | 4 | **42** | 16 | 0 | 22 | Slower machines: they send a quarter fewer datagrams |
| Storm, 900 to 1,050 s | | | 22 | 7 | 26 | 7 | 1 | 39: no work | |
| Its busiest tenth | | | 22 | 6 | **38** | 19 | 0 | 15 | The same, with a third fewer |
| Audit | 12 | 98; 105; 116 | 10 | 3 | 18 | 7 | 0 | 61: three lookups at a time | Slower machines: 16% withheld |

| Traced lookups, ms | Limit | Measured | Awaiting the client's process | Read window and route | First attempt | Retries | Logins among them, % |
|---|--:|--:|--:|--:|--:|--:|--:|
| Typical | 159 | 605 | 23 | 1 | 581 | 0 | 0 |
| Slowest 1%, mean | 218 | 2,080 | 113 | 183 | 1,616 | 168 | 45 |

From the supervisor's outage on, by the utilization of the client's machine in those 10 s. A probe is the first echo from two other machines, and includes one timer delay.

| Busy, % | Share of the lookups, % | Of these, over 2 s, % | Network queue: probes' p50; p99, ms | Timer delay, p99, ms |
|---|--:|--:|--:|--:|
| Under 60 | 55 | 0.2 | 2; 9 | 5 |
| 60 to 80 | 35 | 0.5 | 2; 20 to 31 | 17 to 30 |
| 80 to 90 | 8.5 | 0.9 | 3; 58 | 64 |
| 90 to 99 | 1.4 | 3.3 | 7 to 11; 161 to 246 | 175 to 317 |
| Over 99 | 0.03 | 26 | 18; 1,002 | 506 |

### What stands in the way now

Saturated machines no longer decide the tail: those over 90% had 13% of the 10,175 lookups that took over 2 s in the storm.

1. **Logins had 52% of them,** from 254 processes. A key costs its client [at least 3.8 ms](logins-on-busy-machines.md) while no supervisor runs, and a login gets only the idle rest of its core. Less needs another form of votes or proofs.
2. **Rows of the directory age in a storm.** In 141 of the 323 traces of other such lookups, no entry had supplied anything after 1.2 s. In those that we read, the client asked five entries in vain, and sought a referral only at its timeout, after 1.5 to 2.4 s.
   The traces do not say whether those entries were dead, colluding or shedding. An earlier referral is the next thing to try, and was not built.
3. **Copies are near their floor** of [about 6 datagrams](copies-on-saturated-machines.md), and take 7.6 with their summaries. Reads take 9.3, of which aggregators now have about 1. A longer hold [saves under 1](reads-on-saturated-machines.md), and worsens the p99. We know no way to 20.
4. **All 98 lookups without a result were on one machine,** whose host withheld 51 to 68% of its core for 70 s of the calm phase. Its 50 peers together got 7 to 14% of a core in the worst 50 s, and reported their timeouts late. No work that a peer can shed explains that.
5. **A typical lookup takes 3.8 times its limit,** for the hold and the hop to the leader, as in the second run.
6. **One write freeze in a hundred lasts over 12 s,** as before. We did not trace those.
