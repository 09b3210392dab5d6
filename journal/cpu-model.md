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
