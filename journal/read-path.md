# Read path: direct, forwarded or both

[Delegation](delegation.md) has since replaced the forwarded reads, leaders and pacing of this entry.

## Problem

A read needs 43 authenticated votes, about 40 of the 64 members are behind NAT, and colluders are reachable and
have the best links. The targets are p99 400 ms and 12 kB per lookup without NAT, and p99 500 ms with it.

All figures are simulated. `go test ./internal/lookup -run '^$' -bench . -benchtime 1x` runs the real client, voters
and transport on the link models of `open_network.toml` and `reference.toml`, with 5% colluders, 1% dead members, no
churn and the route cached. Each cell is p50 / p99 in ms and the bytes of the whole network, over 1,440 reads of a
900-byte value. "First" is a client's first read of a group and "second" the next. Runs are seeded and were not repeated
with other seeds, so p99 differences of about 30 ms mean little.

## Paths

| Path | Open, first | Open, second | NAT, first | NAT, second |
|---|---|---|---|---|
| **Direct if reachable, else forwarded (chosen)** | 178 / 271, 14.0 kB | 149 / 191, 12.6 kB | 277 / 530, 17.9 kB | 212 / 305, 17.0 kB |
| All forwarded, 8 members per anchor | 315 / 531, 20.3 kB | 256 / 413, 19.7 kB | 372 / 652, 20.3 kB | 275 / 464, 19.6 kB |
| All direct, through transport relays | as chosen | as chosen | 275 / 396, 41.1 kB | 260 / 406, 31.0 kB |

The expectation was that forwarding saves bytes. It saves only the client's: each forwarded query also carries the
client's ID and a nonce, and each vote a MAC. So it is used where the client has no choice (NAT) or where its uplink is
the limit (writes and bursts). Relays have the best first-visit p99, because one colluder costs two or three votes
instead of eight, but they double the traffic.

The two other rows are one-line changes: `burstThreshold = 0` with `burstFanout = 8`, and always taking the
no-anchor case in `dispatch`.

## Changes, each against the state before it

| Change | Effect | Kept |
|---|---|---|
| On a first visit, the anchors that answer first become the forwarders | NAT first: 333 / 721 to 278 / 603 | Yes |
| Ask one member for the value instead of two | 1.4 kB less on a second read, same latency | Yes |
| Hedge through a forwarder that has delivered, not a new one | NAT first p99: 603 to 566 | Yes |
| Hedge to all missing members, not just enough | NAT first p99: 566 to 536, 0.5 kB more | Yes |
| Ask about 3 members fewer | 0.3 to 0.9 kB less; p99 262 to 307 (open first), 603 to 895 (NAT first) | No |
| 6 or 11 members per forwarder instead of 8 | NAT first p99 584 or 629 against 603, with 0.4 kB more or less | No |

## What the benchmark missed

It has no reconfigurations. In the full simulator (`reference.toml` cut to 500 peers, 100 s and 10 records per peer,
without events or UDP-blocked peers), reads other than cold and login ones had a p99 of 814 ms. Traces showed
anchors refusing to forward, because they had forgotten the configuration that the client named, and a chain of small
hedges after that. Members keep their slots, so an anchor now forwards to the current holders. That, with the
reuse of forwarders, gave 509 ms.

The same traces showed logins hedging while their first queries still waited in the local upload queue. Timeouts now
include the queue delay, and requests are not padded while there is a queue. For 100 simultaneous reads by a new
client in a ring of 32 groups (an earlier `BenchmarkLogin`):

| Variant | p50 / p99 | Bytes per read |
|---|---|---|
| Ignore the queue | 1,289 / 3,564 | 41.5 kB |
| **Allow for the queue (chosen)** | 800 / 2,128 | 21.7 kB |
| The same, at most 40 reads in flight | 870 / 2,843 | 20.6 kB |
| The same, 3 forwarders instead of 4 | 750 / 2,192 | 22.7 kB |

## Failing calls

Retry rounds first asked every missing member again and searched for a new route each time. With 640 real processes,
a partition or a full restart then saturated the CPU, and the network did not recover. Rounds now probe 3 members and
widen only on useful votes, a call refreshes its route once, and the retry budget is a client's normal query rate,
refunded on success. A read that stays unavailable for 10 s costs 68 to 227 datagrams, against 112 to 138 for a normal
one (`TestUnavailableReadCostsAtMostTwoReads`).

The read figures of `BenchmarkCall` did not change. The p99 of `BenchmarkLogin` rose from 2,128 to 3,260 ms, with the
same median. The first version ranked probes by attempts only, and could time out with exactly 21 colluders, because it
kept asking the liars.

A second wrong guess was that a demand for work is honest once a round has failed. One colluder could then cost a writer
2^24 hashes after any handoff pause. Demands above 16 bits now need more than f members.

## Logins

`BenchmarkLogin/login` is 200 simultaneous reads by each of 12 new clients, in 32 groups on the 1 Mbit/s links of
`login.toml`. The expectation was that votes had to be shared among keys. But most of the upload was padding for
forwarders that had never seen the client, and each read tried its own, so each met its own colluder. Each row but the
first and last removes one change from the second. The last column is the same with 8 groups.

| Variant | p50 / p99 | Longest login | p99, 8 groups |
|---|---|---|---|
| Before | 1,766 / 2,920 | 4,486 | 2,660 |
| All six changes below | 1,393 / 2,036 | 2,318 | 1,848 |
| No preference for forwarders that have delivered | 1,691 / 3,395 | 7,708 | 2,677 |
| No estimate of a forwarder's backlog | 1,495 / 2,916 | 4,079 | A read fails |
| No leader, and so always 4 forwarders | 1,848 / 2,694 | 2,842 | 2,301 |
| A leader, but 4 forwarders for the other reads too | 1,517 / 2,265 | 2,569 | 2,140 |
| A read with few votes refreshes a route that other reads confirm | 1,388 / 2,114 | 2,487 | 1,841 |
| First-round hedges always need the retry budget | 1,355 / 2,063 | 2,284 | 1,948 |
| **Final** | 1,386 / 2,039 | 2,475 | |

The last two changes are within noise here. With 8 groups they cut the longest login from 2,500 and 2,958 ms to 2,187.
The final version adds pacing and a refund for each useful vote: without the two, 300 reads of one group used up the
retry budget and timed out. One forwarder for every read, without a leader, gave 1,091 / 2,453 with a longest login of
5,803 ms. At most 64 reads in flight gave a p99 of 3,487.

In the full simulator (`login.toml` cut to 500 peers and 60 s, with 40% hourly churn; 4 logins, warm-up included):

| Variant | Reads of logins, p50 / p99 | Longest login | All lookups, p99 |
|---|---|---|---|
| Before | 1,926 / timeout | All 4 had timeouts | 4% failed |
| With the changes above | 1,306 / 2,457 | 4,022 | 2,233 |
| **Also shared reads of one key, and at most 24 members per forwarder in a hedge** | 1,209 / 2,045 | 2,310 | 1,693 |

The two changes of the last row were not measured separately there; in the benchmark the second has no gain. In a ring
of 4,096 groups a login has one read per group, so leaders do not help. That case was not measured.

## Hot keys

`hot_key.toml`, simulated, with the crowd cut to 20 s. The figure is the p99 of the hot key.

| Peers | Lookups/s | Each `Get` is a read | `Get` calls share the next read (chosen) |
|---|---|---|---|
| 500 | 1,000 | 3,028 | |
| 500 | 1,500 | 78% of all lookups fail | 2,076, none fails |
| 500 | 4,000 | | 2,049, none fails |
| 2,000 | 700 | | All expectations hold; 275 over all lookups |
| 2,000 | 1,000 | | 7,601, and 82 lookups fail |

Sharing helps as far as one client repeats the key, so 500 peers flatter it. A vote is about 95 bytes, so members with
1 Mbit/s are saturated at roughly 1,300 reads a second. Saturated members sent up to 126,224 bytes/s over the 20 s: the
limit of 125,000 plus the bucket's burst.

Batching nonces at the anchors was not built. By calculation, MACs still cost 40 bytes per client and member, or 8 MB/s
at 4,000 reads a second, and signatures cost 43 × 64 bytes per client, or 11 MB/s. A whole group has 8 MB/s. So 4,000
reads a second from distinct clients need forwarders outside the group, or aggregate signatures.

## The write tail

Traces of slow writes show two causes: a handoff pause, or a writer whose own upload queue is full. In the login run, 8
reconfigurations coincided with 98 MB of `update`, `relay` and summary messages, about half of all traffic, and with upload
queues of 1 to 2 s. Giving those messages a lower priority than writes, values and routes moved the write p99 from 3,746
to 2,801 ms and the lookup p99 from 2,233 to 1,900. That is one seed and two samples of the write tail, and it lets
clients slow down agreement, so it was not kept. The tail needs a cheaper handoff.

## Result

| Simulator, 500 peers, 100 s | Lookups | Without cold and login | Login | Writes |
|---|---|---|---|---|
| `open_network.toml` | 151 / 216 | | | 218 / 406 |
| `reference.toml`, cut as above | 229 / 672 | 228 / 478 | 626 / 1,081 | 256 / 1,000 |
| The same after the retry changes | 231 / 826 | | | 263 / 2,494 |

The first two rows precede the retry changes. Membership and transport code also changed before the last one, and each
write p99 rests on three samples, so the cause of the difference is not isolated.

`reference.toml` cut to 400 peers and 70 s, without events and with more cold lookups and writes, gave these p99 values
before and after the login and hot key changes: lookups 559 and 628, cold lookups 833 and 753, writes 1,404 and 853. The
runs had 4 and 4 reconfigurations and one seed, so they show no effect either way.

Two targets are missed. Logins are over 2% of the reads in that run and are limited by the uplink, so they set the p99
with NAT. And 49 direct exchanges plus one value are already 12.6 kB; less needs shorter keys and versions in votes,
or fewer spare members at the cost of p99.

Not built: one query for several keys of a login.
