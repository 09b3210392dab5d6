# Starting 50,000 peers with a slow supervisor

## Problem

The supervisor's load test measured its callbacks on a fast core, and never let a datagram wait. A one-core test machine
needs about 150 µs for each datagram in or out.

## Pending calls

We added that service time, a receive queue of 1,500 datagrams and the round-trip times of `reference.toml` to a copy of
`pollen-testnet registration`: 50,000 simulated peers in 250 s, and 1,024 groups. The peers run no groups.

| Pending challenges, deliveries | Failed challenges | Genesis, after 98% registered | All assignments, all lists, after genesis |
|---|---|---|---|
| 2,048, 512 | Over 90% | Not within 2 minutes, or 7 with a constant 90 ms round trip | |
| 512, 128, with that constant round trip | 2 to 5% | About 100 s | 3 minutes, 5.5 minutes |
| Adaptive, 128 to 2,048 each | 0.2% | About 50 s | 85 s, 4.7 minutes |

Replies waited longer than the retransmission timeout, and the retransmissions filled the queue. The limit now follows the
fastest call of each window, which shows the local queue and which silent peers cannot slow down. Afterwards the modelled
core is about 40% busy.

## Found by reading the code

These have no measurement at that size.

- Until genesis, each peer asked every bootstrap peer and the supervisor for a route twice in 16 s: over 6,000 requests a
  second at each. Background searches now ask the random peers that the supervisor names, 12 instead of 6.
- A member without a candidate list asked another one every 400 ms. It now asks reachable members first, and after four
  failures once in 5 s. Such a group also announces itself four times less often.

## A test that depended on its seed

The first of those changes made `TestRingFollowsPopulation` fail, as the old code did on 2 of 16 other seeds. A peer
answered probes after it had announced its exit, which refuted the announcement. With that fixed, 24 of 24 seeds pass.
