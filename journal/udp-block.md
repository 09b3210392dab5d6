# Reaching the network when UDP is blocked

## Problem

In the reference scenario 2% of peers can send no UDP. If their lookups fail, the p99 of the whole network is
infinite. They should also hold slots, because every honest peer that cannot raises the colluders' share.

## Options

Both carry the transport's encrypted datagrams over TCP, so no layer above changes.

- **Direct:** dial each destination. It needs no third party. But a peer behind a full-cone NAT is reachable by UDP
  and not by TCP, which is 29% of the reachable peers in the reference scenario. Every new destination also costs a
  handshake, and a read has about 25.
- **Gateways:** keep four streams, whose far ends forward over UDP. It costs a detour and the gateways' upload.

The simulation was the reference scenario without its events, with 300 peers, 20 records per peer, 10% blocked
peers, no symmetric NAT, 40% cold lookups and 180 s of measurement. Each cell has seeds 1, 2 and 3. The stream model
charges every loss a full retransmission timeout and has no congestion window.

| Blocked processes only | Direct | Gateways |
|---|---|---|
| Cold lookup p50, ms (about 280 lookups) | 1,005, 927, 1,110 | 793, 810, 813 |
| Cold lookup p99, ms | 7,961, 3,339, 8,540 | 2,862, 2,720, 2,079 |
| Cold lookups that failed | 1, 0, 2 | 0, 0, 0 |
| Lookup p99 of running peers, ms | 814, 620, 1,300 | 2,546, 914, 768 |
| Slots held by 27, 21 and 23 peers, of 256 among 300 | 11, 22, 23 | 12, 11, 25 |

## Decision

Gateways, because a cold client can reach every member after one handshake. For running peers the runs show no
winner. The cold p99 of blocked clients is still above 2 s. Many of their slowest lookups start from an outdated
route, which also delays clients with UDP. The slot counts vary too much to show whether the share is proportional.

With the first version of the gateways, the unchanged reference scenario with 500 simulated peers had a lookup p99 of
1,243 ms, and 1,242 ms for cold clients. Its 14 blocked peers held 11 of the 512 slots at the end.

## Wrong guesses

- **64 streams per peer are enough.** Cold clients that vanished filled the bootstrap peers until the idle timeout.
  A limit of 128 that evicts idle streams took the cold p99 from 3,848 to 2,835 ms.
- **The first peers to connect are good gateways.** A handshake does not wait in the gateway's upload queue, but
  forwarded datagrams do. Probes now pass through that queue. Together with moving unanswered destinations to newer
  gateways, that took the cold p99 of seeds 1 and 2 from 5,082 and 2,757 ms to 1,948 and 1,963 ms on the lookup code
  of that time.
- **A destination can change its gateway at any time.** It sees a new source address and sends a challenge, whose
  answer may take yet another gateway. A destination that has answered is now pinned for 3 s.

## Hole punching

It came later; see [hole-punching.md](hole-punching.md). In that reference run, datagrams relayed for other peers were 7.8% of all upload, which bounds the
saving. Punching would recover only the part between two port-restricted NATs.
