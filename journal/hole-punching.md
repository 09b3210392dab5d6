# Hole punching and slow uplinks

All figures are simulated, except those marked as real. Runs of one seed diverge after any change, so small
differences are noise.

## Problem

Two peers behind NAT always used a relay: 1.75 million of 20 million datagrams in the reference scenario (real, 500
peers). `home_networks` had a lookup p99 of 2,943 ms (real, 500 peers).

Wrong guess: we blamed the saturated uplinks. The report's timeline has a p99 of 947 ms during the saturation, and
5,900 ms in the first minute, in which every group took an epoch. The simulation shows the same spike, but lower
(overall p99 826, 776 and 760 ms). Second wrong guess: we expected state transfer to be most of the relayed traffic. It
was 5% of the datagrams at 256 peers, because copies preferred anchors. Updates were 51% and summaries with their requests 31%.

## Hole punching

| Option | Assessment |
|---|---|
| Each peer reports its own address, as in DCUtR | Anyone could name a third party, and a client does not know its address. Not built |
| Punch at the first relayed datagram | A punch costs 8 to 11 datagrams, and most pairs exchange fewer. Not built |
| The relay introduces both peers after 8 datagrams | Chosen. The relay has verified both addresses, and its two messages synchronize the probes |

The probe is the existing address challenge, so the three-times limit needed no exception. A faulty relay can still
name a public address. No hole punching avoids that; the address gets one datagram no larger than the introduction.

Reference scenario cut to 256 peers, 60 records each and 240 s, with a 6% storm; seeds 1, 2 and 3:

| | Without | With |
|---|---|---|
| Relayed datagrams, thousands | 88, 71, 59 | 44, 49, 43 |
| Validation and introduction datagrams, thousands | 2, 1, 1 | 5, 5, 5 |
| Datagrams per peer and second | 30.6, 28.9, 28.1 | 27.3, 26.5, 27.5 |
| Lookup p99, ms | 419, 1,120, 1,030 | 436, 605, 544 |
| Peak NAT mappings | 289, 308, 304 | 282, 313, 303 |

Seed 1 also copied half as much with punching, which is divergence and not a gain.

Wrong guess: an introduction had to come from a verified address. A caller never verifies a relay that it only
sends through, so the first attempt failed. It now has to come from the address of the relay in use.

`go test -tags kernelnat -run Kernel -v ./internal/testnet/link` runs the real transport through two nftables routers
in network namespaces. Of the 200 datagrams of 100 calls, the relay carried:

| Routers | Relayed |
|---|---|
| `masquerade`, input policy `drop` | 16 |
| `masquerade fully-random` | 200 |
| `masquerade`, input policy `accept` | 200 |

All calls succeeded. The link model does not have the last row: there, the earlier probe occupies the port in the
other router. The test has no delay between the routers, so it is the worst case. Probes that cross in flight should
succeed, which we did not test.

## The uplink

The stress case is `home_networks` with 256 peers, 60 records each, uplinks of p10 700 and p50 5,000 kbit/s, 8% blocked
UDP, and a 10% storm before the saturation. It has about 6,700 lookups.

| Change | Measure | Before | After |
|---|---|---|---|
| One queue for each message type | Stress case, lookups over 2 s, seeds 1, 2, 3 | 41, 88, 80 | 27, 79, 72 |
| Bulk pacing | A source on 384 kbit/s with 4 learners: its other calls that are lost | 21% | 0.5% |
| | Their median queueing delay | 89 ms | 17 ms |
| | Bulk throughput | 34.4 kB/s | 37.7 kB/s |
| Relays with a queue come last | Stress case, share relayed by peers with under 500 kbit/s left, seeds 1, 3 | 9.0%, 7.5% | 6.7%, 5.6% |

The priorities by datagram size in relays and gateways were not measured alone.

Wrong guess: round-trip times alone would show a slow uplink. A 16 KB reply overflows a queue of 200 ms, which drains
before 8 samples have seen it, so that signal never fired. Lost fragments do; the delay signal remains for the standing
queue of other traffic. A floor of an eighth of the limit gave 0.5% loss too. We kept a quarter, because a starved CPU
also looks like delay, and repair must go on then.

The stress case still fails 0.2% to 1.3% of its lookups. Most belong to peers that have 40 to 130 kbit/s left and
send 160 to 350, so their own queries drown. Only a limit on all traffic that follows the uplink would help them.

## NAT detection

Every peer of a new network first registered as reachable, because nobody could dial back yet. Now one in eight does,
and the others wait for those as dialers.

| Peers, seeds | Verdicts that changed after genesis, before | After | Genesis at, before | After |
|---|---|---|---|---|
| 256; 1, 2 | 88, 28 | 1, 1 | 4.1, 4.8 s | 10.2, 9.9 s |
| 500; 1 | 1 | 1 | 7.1 s | 9.9 s |
| 1,000; 3 | 3 | 1 | 9.3 s | 11.0 s |

While the supervisor was down, 5 of about 55 public peers published relays. They had no slot and
sent only to the supervisor, so the silence looked like a UDP block, and open streams kept that verdict. The check now
also probes the peer that was heard last.

## Slots by NAT type

`home_networks`, 500 peers, seeds 1 to 3 together, 1,447 honest slots:

| | Public | Full cone | Port-restricted | Symmetric | UDP blocked |
|---|---|---|---|---|---|
| Share of peers | 26.8% | 9.8% | 47.3% | 14.0% | 2.0% |
| Share of slots | 27.7% | 9.7% | 46.3% | 14.6% | 1.7% |

## Result

`home_networks`, seed 1, with these changes and with delegated reads and smaller epochs, whose share we did not separate:

| Peers | Lookup p99 | Symmetric NAT or UDP block | Peak NAT mappings |
|---|---|---|---|
| 256, real | 868 ms | 862 ms | 223 |
| 500 | 890 ms | 1,010 ms | 322 |
| 2,000 | 1,080 ms | 1,240 ms | **1,408** |

With 25% blocked UDP and half of the lookups cold, 408 and 428 cold blocked clients had a p99 of 1,451 and 1,383 ms
(256 peers, seeds 1 and 2).

The limit of 500 mappings is missed at 2,000 peers, by 63 of the 187 peers behind a full-cone NAT. They publish an
address and get a mapping for each client. No other peer has more than 268. We tried the scenario with their NATs
made port-restricted, which is what publishing no address would do (500 peers, seeds 1 and 2):

| | Full cone publishes | It does not |
|---|---|---|
| Peak NAT mappings | 322, 459 | 168, 157 |
| Lookup p99, ms | 890, 923 | 961, 952 |
| Upload p99, kB/s | 29.3, 26.9 | 37.8, 37.2 |

It would also raise the colluders' share of the reachable peers from 13% to 17%, and a peer cannot reliably tell a
full-cone NAT from a forwarded port. So they still published; [a flag](nat-mappings.md) solved it later.
