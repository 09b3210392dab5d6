# Watches

## Problem

Each watch made a quorum read every minute and renewed three 30 s leases. 300 idle contacts cost 54 kB/s across the network.

## Options

| Question | Options | Choice |
|---|---|---|
| How do pushes cross a NAT? | A keepalive for each of 900 leases costs over 2 kB/s alone and exceeds the cap on mappings | Three relays for the whole roster |
| How long is a lease? | One long interval would make a single watch slow to recover from a crash | Proportional to the roster |
| What proves that a pushed version is no failed write? | A quorum read for each update, which I built first, costs a 300-contact roster about one read a second. Agreement of all three members is only likely, and fails whenever one colludes. A receipt signed by the owner is impossible for records that were signed elsewhere | The writer's unsigned confirmation, through two members |
| What does a notification carry? | With the record, one request could direct 40 times its size at a relay of its choice | The version |
| Certified reads as the proof? | A certificate can hold a failed write, and lags by seconds. At 75 minutes, quorum reads are cheap enough | Quorum reads |

## Results, simulated

300 idle watches in one group of 64 without churn cost 0.9 kB/s over 100 minutes, counting all peers.

With 128 peers, home NAT, 5% colluders and 60 watches each, the delay from the writer's 43rd acknowledgement was:

| Record fetched | p50 | p90 | p99 |
|---|--:|--:|--:|
| After the second notification, seed 1 | 269 ms | 902 ms | 1,129 ms |
| From the first notifier only, seeds 1 and 2 | 179, 193 ms | 926, 973 ms | 1,366, 1,472 ms |
| From each notifier until one answers (chosen), seeds 1 and 2 | 159, 161 ms | 307, 316 ms | 894, 897 ms |

Up to a fifth of the updates still end in a quorum read there, mostly because only one notification comes within 600 ms.
When 200 peers started 300 watches each at once, 70% of the first reads timed out, so a client now runs 32 at a time.
With that and the new uplink, 30% do in `scenarios/roster.toml`, and all succeed within 3 minutes. Updates then take 729 ms at p50
and 1,540 ms at p99, from the start of the put.

At first the writer confirmed only if a voter had subscribers. In a group without NAT, all three are among the 21 late voters
for 3% of the writes. It now always tells ten members that depend on the key.

## First reads that timed out in their own client

`roster.toml` logged over 14,000 "unavailable". We had taken them for the overload of a simultaneous start. With 100 simulated peers, all
1,898 errors were first reads, and 1,609 of them had sent no query: refusals had shrunk the range's read window to a few reads, and the
rest of the 32 spent their timeouts in its queue. The application's own lookups waited behind them.

| Option | Assessment |
|---|---|
| Hide the error while other reads succeed | A key could stay silent without limit. Not built |
| Certified first reads | Cheaper, but a certificate can hold a failed write. Not built |
| Start a read only if the window has room, from 4 at a time | Chosen. A range without a recent answer gets all 32, so that its keys fail together |

| 100 peers, simulated, seed 1 | Before | After |
|---|--:|--:|
| Errors, of 28,800 watches | 1,898 | 0 |
| First state, p50 and maximum | 12.7 s, 29.9 s | 14.1 s, 31.4 s |

We did not measure the window and the slow start separately. The start itself is no faster: it is 300 quorum reads for each peer.

The idle cost is now also measured with complete peers behind home NAT: the mean upload of `roster_idle.toml` is 1,711 B/s, and 738 B/s
without its watches. That ring has two groups, so it leaves out the route searches of a roster that is spread over 300.
