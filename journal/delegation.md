# One forwarder for each read, and routing by referrals

## Problem

Votes were half of all datagrams, and a one-core test machine with 50 peers saturates at about 2,500 datagrams a second.
Logins set the lookup p99. [The earlier read path](read-path.md) was tuned on rings of at most 32 groups, where every route is
cached and the reads of a login share their groups.

`BenchmarkRing` in `internal/lookup` measures 4,096 groups, of which only those in use run. A third of its colluders vote correctly
and then withhold their batches, which is worse for a single forwarder than the scenarios' tactics. Routes from fingers have 6 outdated
members. It replaces `BenchmarkLogin`. All figures are simulated with one seed unless marked, with X25519 replaced by a stub for
speed. The p99 of 2,500 reads moves by about 50 ms between similar builds, and that of logins by 200 ms.

## Result

`go test ./internal/lookup -run '^$' -bench Ring -benchtime 1x`. Each cell is p50 / p99 in ms, kB and datagrams of the whole network.

| 4,096 groups | Before | After |
|---|---|---|
| `reference.toml`, route cached | 206 / 420, 15.7, 126 | 202 / 401, 14.0, 100 |
| The same, only fingers cached | 372 / 709, 26.3, 153 | 322 / 727, 20.3, 127 |
| New client | 525 / 925, 35.5, 167 | 402 / 802, 22.6, 143 |
| Login of 30 | 929 / 2,039, 32.7, 177 | 485 / 1,218, 21.1, 128 |
| Login of 100 | 1,333 / 2,204, 27.9, 171 | 654 / 1,506, 18.3, 115 |
| `login.toml`, 200 reads | 3,855 / 6,077, 37.6, 227 | 1,261 / 2,514, 18.6, 118 |
| Its most NAT mappings at one client | 2,026 | 503 |
| `open_network.toml`, route cached | 138 / 177, 11.9, 107 | 169 / 245, 13.1, 108 |
| The same, only fingers cached | 281 / 501, 22.9, 126 | 273 / 542, 20.0, 123 |

The second read of an open group got slower, because the first no longer measures the members. Writes with NAT lost the
measured anchors for the same reason: 245 / 374 became 310 / 664 in `BenchmarkCall`. In a ring of one group, a login's p50 fell from 1,662 to
1,412 ms.

`pollen-testnet scale` with 1,024 groups, 32 clients for 8 minutes and 20 logins. Its model changed between the two runs: former members now
know their group's current configuration, and forwarders their round-trip times.

| | Before | After |
|---|---|---|
| Steady | 332 / 655, 24.7, 160 | 301 / 597, 19.9, 127 |
| Login | 1,070 / 5% failed, 36.0, 187 | 593 / 1,890, 18.4, 106 |
| New client | 508 / 840, 36.9, 177 | 394 / 726, 23.8, 151 |

`reference.toml` in full, with 320 peers and 10 records each, gave a lookup p99 of 440 ms in the steady window and 636 ms in the storm,
and 795 ms for cold lookups. With real processes on loopback, a batch of 500 reads in one group took 0.5 to 0.9 s instead of 3 to 4 s. The cause had been
pacing at a fixed 150 reads a second; a window of reads for each group replaces it.

## Changes, each against the state before it

The benchmark itself was corrected twice along the way, so compare within a row only.

| Change | Effect | Kept |
|---|---|---|
| One forwarder chooses the nearest members, after 6 probes | Cached: 126 to 104 datagrams, but 208 / 420 to 244 / 520. Uncached p99 697 to 943 | Yes |
| Referrals, and no probes for a tested forwarder | Uncached 22.8 to 19.3 kB; login of 30 p50 706 to 522; cached p50 244 to 212 | Yes |
| Send the query with the request for the route, and repeat votes in each batch | Uncached 397 / 833 to 345 / 780 | Yes |
| Repeat the final batch | About 2 datagrams and 0.7 kB; cached p99 502 to 454, in runs of different size | Yes |
| 1 spare member instead of 2 | No fewer datagrams, because hedges rise | No |
| 4 spare members instead of 2 | Uncached 340 / 778 to 329 / 746 with the same datagrams; cached 3 more | Yes |
| 3 or 7 peers in the last hop instead of 5 | 386 / 949 with 117 datagrams; 326 / 725 with 128 | 6 |
| Forwarder timeouts a quarter shorter | 10 more datagrams, same p99 | No |
| A slow forwarder delays its referral, so that others win | Uncached p99 778 to 898. Colluders never delay theirs | No |
| Discover 6 bootstrap peers and ask the nearest; ignore stray votes in unknown configurations | New client p50 465 to 412; route requests 235 to 103 bytes a read in `scale` | Yes |
| A forwarder that was overdue or voted differently is no longer tested | 500 peers, p99 without logins 577 to 520 | Yes |
| Walk width by the number of groups, not of reads | 200 reads in 32 groups: p50 798 to 740, with the tuning above | Yes |
| 48 or 100 concurrent searches instead of 64 | 200 reads: p99 2,890 with 479 mappings; 2,318 with 654 against 583 then | No |

The first guess was that one forwarder is also faster, since it asks only near members. It is not: it still needs the 70th percentile
of its round trips, and the read now depends on it alone. The gain is in datagrams, and the later rows win the latency back.

## Saved routes

A client that returns after a day holds routes without a single current member. Such logins timed out: each read waited 640 ms, and the
retry budget allowed only 21 refreshes. A read of an unconfirmed route now starts a walk after 250 ms, from the bootstrap peers. A login of 30
takes 774 / 1,556.

## Overload

On saturated real machines a lookup cost 500 datagrams, which kept them saturated. The signal is now the fastest reply of a call, which
colluders cannot delay, and for a forwarder the share of late votes. With 0.4 s or 1 s added to each member's share of the round trip, a read
costs 130 or 142 datagrams against 107 (`TestLateRepliesCauseFewExtraDatagrams`). The first version extended timeouts by three times the excess over
250 ms, which was too little: 186 against 101.

## Not built

| Idea | Why, by calculation unless a count is given |
|---|---|
| Fewer key derivations | Counted: 111 to 101 for an uncached read, at 57 µs each on a loaded server core. The floor is 86, one on each side for each vote. Verifying 43 signatures costs the client as much. On the test machines 100 datagrams cost about 30 ms, so they matter more |
| Batches across clients between forwarder and member | A group gets 7 to 10 reads a second, spread over 20 anchors. Two would have to wait seconds to meet |
| A cache for 4,096 routes | About 4.6 kB each, or 19 MB. At 0.14 reads a second, 1,024 routes already last two hours, after which most of their members have changed |
| Each member behind NAT is served by its nearest anchor | Probably the best p99, but it needs all 64 members, or 128 datagrams, and 20 NAT mappings for each read |
| Ballots that omit a vote equal to the forwarder's | 1.2 kB of 20 |

12 kB with routing is out of reach with 43 votes: the headers of 43 exchanges are 5.4 kB, their payloads 5.3 kB, the route 2.4 kB and the value 1 kB.
