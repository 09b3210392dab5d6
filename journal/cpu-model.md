# Processor time in the simulator

## Problem

d1df40b collapsed on one-core machines in three runs of three, and no simulation or test showed it, because computation took no
virtual time. Each experiment needed a cluster.

## Options

| Option | Verdict |
|---|---|
| Charge the real time of each callback | Not built: a seed would no longer reproduce a run, and the simulator's shared signature cache hides the largest cost |
| Count signatures and hashes | Not built: it needs counters in the product. Profiles gave about 125 µs for each datagram both when calm and in handoffs, so datagrams predict the total well |
| One first-in, first-out queue for each core | Not built: all peers would wait equally long, but in the real collapse the median peer waited 0.3 s and the busiest 30 s |
| A queue for each peer, served in turns, with costs for wake-ups, timers, datagrams and bytes | Chosen |

The 125 µs are split about equally between the wake-up, the send and the receive. That split is an estimate; only the sum is measured.

## Calibration

`peak_and_storm.toml` with the colluders of d1df40b and 50 peers on each core. The real runs had 500 processes and seeds 1 to 3.
Each simulation is one run of seed 1. Cells are the lookups that succeeded / the writes that were saved / the utilization, in percent.

| Build | Real machines | 500 peers, equal cores, slowdown 2.6 | 250 peers, unequal cores, slowdown 4 |
|---|---|---|---|
| d1df40b | 42–54 / 43–53 / 87–89 | 100 / 97 / 47 | 79 / 65 / 83 |
| With the queueing delay in timeouts | 89–97 / 57–79 / 78–91 | | 98 / 82 / 78 |
| The same without `corrupt_transfer` | 100 / 99–100 / 49–60 | | 100 / 100 / 41 |

Our first guess, 2.6, divided the machines' time for each datagram by 125 µs. It was too low, because a busy peer handles several
datagrams in one wake-up. With 4 the model orders the builds as the machines do and reproduces the collapse, but it is still
optimistic in every row. The slowdown was chosen with these real runs in view, and has not been checked on other machines.

## The test

Forty peers share one core while their load rises and a tenth of them crash. With a fixed slowdown, the test would stop being an
overload as the product gets cheaper: at a mean utilization of 60%, builds with and without the load signal both answered every
lookup. So the test first measures the demand on a fast core, and picks the slowdown at which that would be 100%.
Over four seeds, at least 99.9% of the lookups succeeded with the signal, and 3% to 5% without it.

## Rented machines

That model charged only the peers, and its cores differed by a factor of two. On the one-core machines of the [run with 25,000 peers](where-the-time-goes.md), half of the time went to the network stack and the hypervisor.
Each machine's own counters show how, by its rank when calm:

| Rank, % | Calm: datagrams sent a second; busy, % | Of that: peers; network; stolen | Storm: datagrams; busy | Peers; network; stolen |
|---|--:|--:|--:|--:|
| 2–10 | 529; 29 | 18; 10; 1 | 861; 47 | 29; 16; 2 |
| 40–60 | 700; 50 | 25; 21; 3 | 1,035; 73 | 36; 29; 7 |
| 90–95 | 676; 82 | 28; **48**; 6 | 945; 92 | 36; **47**; 9 |

**We had assumed that a slow machine pays more for each datagram.** But its network takes no more time for 40% more datagrams. It pays for wake-ups, which a busier machine shares among more packets, so 82% is further from saturation than it seems.

`--rented-cores` therefore adds a network stack that takes turns on the core like a peer, with a cost for each turn and each packet and a bounded queue. No peer can measure the wait there. The cost of a turn is log-normal over the machines.
Sends are charged too. The constants were set once from this table, and not tuned. One run each, at the read path of f3dd496c:

| | Datagrams per peer-second | Machines busy, %: p10; median; p90 | p50 / p99, ms |
|---|--:|--:|--:|
| 2,000 real peers, calm | 11.2 | 27; 40; 64 | 483 / 979 |
| 1,000 simulated | 9.9 | 21; 33; 54 | 460 / 846 |
| 2,000 real peers, worst minute | 25.9 | 40; 57; 83 | 558 / 2,540 |
| 1,000 simulated | 23.5 | 45; 62; 90 | 520 / 2,620 |
| 25,000 real peers, second minute of copies | 22.8 | 40; 65; 91 | 614 / 3,000 |
| 800 simulated, last minute | 19.6 | 46; 59; 80 | 493 / 1,530 |

The busy shares agree, and so does the tail of the small ring. Eight groups have no directory and no hot key, which is about 5 datagrams a second; `--cpu-slowdown 1.25` stands for those. The model charges bytes instead of signatures,
so it underrates logins and long proofs. A run has few epochs, and its p99 varies by half with their number.

The preload through the network took three minutes for 400 peers, and each disk held 11 MB. With `--seed-records` it takes seconds, and the disks share their records. The rest of the profile is flat.

## The utilization signal

A peer takes the elapsed time minus the idle time of its cores. That includes other processes, the kernel and [stolen time](runner-measurements.md#the-processor), and is the busy share of the tables above.
Beside another process that used 50% of its only core, an idle event loop read 49% to 50%.
It had three gaps: it existed only on Linux, it missed one saturated thread among idle cores or under a container's quota, and its samples of 4 s jumped.
It is now a 5 s average, and at least the busy share of the peer's own event loop. The code for macOS and Windows compiles, but has not run.
