# The memory of a peer

## Problem

A peer with one slot took 32 MB in a ring of 13,000, and 11 to 15 MB in small rings. The target is 20.

## What fills it

| Part | Size | Source | Now |
|---|---|---|---|
| An empty process | 5.3 MB | Real | |
| Index of the store | About 1 MB for 8,500 records | Real heap profile | Unchanged, and proportional to the range |
| Links | Two tables of 4,096, about 5 MB. Each vote key made one | Computed | Reads make none. Those that are unused for 10 minutes go, down to 256 |
| Uses of addresses, and source addresses | 4,096 and 8,192 entries, about 2 MB | Computed | Those that are silent for 10 minutes go, down to 256 |
| Routes | 647 after 2 hours with 1,024 groups, of 4.9 kB and 7.7 kB for each step of a proof | Simulated, computed | Bounded by their weight |
| Records and versions that the client has read | 0.7 MB an hour, up to 22 MB | Computed | Unchanged, because monotonic reads need them |
| Garbage | The runner allowed 100% of the live heap, and `pollen peer` 50% | | 50% and 2 MiB |

So the caches of a large ring about doubled the live heap, and the runner's setting doubled that.

## The garbage collector

Real processes, 128 on one core with 3,200 records in a range, one run each.

| Setting | Collector, µs per peer-second | One slot; largest peer, MB |
|---|--:|--:|
| `GOGC=50` | 154 | 7.8; 10.4 |
| `GOGC=250` | 26 | 15.2; 22.8 |
| `GOGC=50` and a ballast of 8 MiB | 38 | 12.8; 16.1 |

A percentage multiplies the large heaps too, which would break the limit of 60 MB. A ballast is never touched, and adds a fixed amount. We chose 4 MiB, for about 60 µs and 10 MB by interpolation.

## Queues

In the collapse of 25,000 peers, one had 298 MB, and some event loops took no turn for 60 s. We did not reproduce that, but found two causes by reading. The emulated TCP listener had no limit on its backlog.
And each of a gateway's 128 connections waited for the loop, so that the socket and the application got one turn in 130. The connections now share one: `Do` waited behind 62 frames of 64 connections in a test, and now behind under 16.
