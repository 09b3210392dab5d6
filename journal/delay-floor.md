# Retransmissions in a slow network

Figures are simulated with one seed, unless marked.

## Problem

The [brake](transport-stalls.md) counted calls without a timely answer. Dead peers give none either, so eight of them delayed the next retransmission by 3 s, and a braked process took no relay and could stay braked.

## Options

| Option | Result |
|---|---|
| A retry budget that successes refill | Not built. Calls to dead peers drain it, which is the same fault |
| Replies name the attempt that they answer | Not built. The time since the first attempt is an upper bound, and the least of six such times is hardly inflated by loss |
| **Count only slow replies.** The *delay floor* is the least of the latest six, and one fast reply ends it. Replies to expired calls count | Chosen. It also replaces the detector of congested links, which measured the same thing |

| `TestSlowNetworkGetsHardlyMoreDatagrams` (1,854 when calm) | Datagrams |
|---|--:|
| The brake | 2,648 |
| The floor delays retransmissions | 1,459 |
| Without its special cases for relays, punches, copies and challenges | 1,493 |
| The floor is part of the load signal instead, so timeouts grow and leave time for a retransmission | 2,597 |
| Both: in the signal, and retransmissions wait twice the floor (chosen; later code, 1,910 when calm) | 1,468 |

| `slow_network`, 200 peers, datagrams per peer-second | Calm | Three slow minutes | The minute after |
|---|--:|--:|--:|
| The brake | 25 | 33, 25, 26 | 49 |
| The floor delays retransmissions | 25 | 29, 19, 18 | 81 |
| The floor in the load signal | 25 | 24, 19, 19 | 82 |
| The final code, with other changes | 25 | 30, 21, 24 | 56 |

The signal cuts the membership traffic of the first slow minute from 4.7 to 1.8. **The minute after got worse** in these runs: it consists of summaries, copies and membership messages of four reconfigurations, and we did not trace why they cost more.

## Silent peers

Each failed call to a peer now adds two steps to the backoff of the next. In a 45 s partition of 100 peers, pings fell from 10.3 to 8.4 per peer-second. A backoff factor of 2 instead of 1.5 gave 7.8, and was not kept,
because a probe then has five attempts instead of seven. Most of the rest are first probes, which a failure detector needs.

With 200 peers on rented cores, that partition saturates the machines, and p99 was still 6.6 s from 30 s after its end on one of two seeds. Keeping calls off relays under load, as the brake did, changed nothing there.

## Wrong guesses

- **That the brake broke `scripts/check-nat`.** The cause was the choice among the supervisor's addresses. Any failed call to its ID selected the next address, and a peer's first NAT check makes a request that the supervisor ignores. Any answer, also from the other address, then
  kept the choice. On real processes, 15 of 16 runs left the working address. Now a discovery at the address decides, and 10 of 10 runs pass.
- **That total silence needs no rule.** A watcher that was cut off then sent more than a connected one. Eight failed calls without a datagram from anybody now double the retransmission timeouts, and stop the challenges.
- **That a reply's handling time can always be left out of the round trip.** Colluders that delay their replies then rank as fast. Only calls that await a commit leave it out.
- **That longer timeouts are harmless to others.** The NAT check and the budget of route requests relied on late replies being lost, and needed one rule each.
