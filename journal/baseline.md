# The baseline: v0.1.0

`v0.1.0` is commit aabbfd7, the first that passed `scenarios/open_network.toml` with 2,000 real processes. Later work is measured
against it. The report is `reports/scenarios/open_network-2000.json` at d1df40b. It is one run on 32 cores; a few cores of other work
shared the machine.

| Measure | Value |
|---|--:|
| Lookups, and failures | 82,757 and 0 |
| Lookup p50 / p90 / p99 | 157 / 185 / 237 ms |
| Write p50 / p99 | 239 / 562 ms |
| Upload per peer, mean / p99 | 4,213 / 31,877 bytes/s |
| Datagrams per peer | 21.5 a second |
| Memory with one slot, median / maximum | 10.5 / 15.5 MB |
| CPU per process | 0.58% of a core |
| Preload of 334,000 records | 185 s |
| Reconfigurations | 33 |

## Runs that did not work

- The first attempt shared the machine with compilers and simulations. Its preload took 412 s and one half-minute had a
  p50 of 3.7 s, so we stopped it.
- Two gradual storms of 2,000 processes at once saturated the machine; see `reconfiguration.md`. The gradual storms, the partitions, the loss
  of a majority and growth have therefore been completed only with 500 processes.
- 2,000 processes on 8 cores failed most lookups at normal load. At a third of the load they served, until a partition or a restart
  saturated the machine.

## Changes since, as far as measured

No alternating comparison with `v0.1.0` exists yet. Two single runs of `reference` with 500 processes disagree in a way that needs one:

| Build | Steady lookup p99 | Storm lookup p99 | Steady write p99 |
|---|--:|--:|--:|
| A working tree near 5a96aa4 | 812 ms | 1,150 ms | 1,114 ms |
| d98f8ec | 1,670 ms | 1,145 ms | 2,485 ms |

In the second, lookups in login bursts had a median of 1,404 ms, and the others a p99 of 953 ms. The pacing of bursts, which brought a
200-key login from timeouts to 2.2 s, is the first suspect. Earlier epochs for single vacancies are the second.
