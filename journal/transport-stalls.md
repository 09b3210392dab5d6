# Sending less when nothing answers

**Problem.** A run with 25,000 peers collapsed, and reactions to slowness then kept the processors full. Tunnels sent 3.7 datagrams per peer-second although 2% of the peers had UDP blocked, and relays 2.3.
The queue was outside the processes, where the load signal is blind: a reply to a retransmitted request is no sample.

Each mechanism has a test with seconds of delay on all paths, three of them also with 30% loss. Simulated, one seed:

| Mechanism | Cause | Change | Calm | Before | After |
|---|---|---|--:|--:|--:|
| NAT detection behind NAT, datagrams in 20 minutes | Each failed keepalive started a check, and reset its backoff | Only a timely answer shows that a relay has failed. A check without answers keeps the contact | 325 | 9,375 | 364 |
| The same for a public peer | | | 132 | 7,994 | 162 |
| Calls, datagrams in 5 minutes | Retransmissions took all four relays before their backoff began | After 8 overdue calls without an answer within 1 s, attempts are 3 and then 6 s apart, and no fallback, punch or repeated challenge starts | 1,854 | 9,424 | 2,648 |
| Fallback to TCP, dials in 5 minutes | Each silence of 3 s dialed up to 40 gateways | A datagram that refutes the block doubles the silence that the next verdict needs | 0 | 1,684 | 0 |
| Gateways of a blocked process, dials in 5 minutes | All seemed congested, and then dead | One dial in 4 s after the first 40; 15 s for an echo | | 2,146 | 75 |

**Considered.** A retry budget that successes refill, as in gRPC, also throttles a lossy link, where probes need their retransmissions: with 30% loss each way, half of the single attempts fail.
Lateness separates the two cases, because a lossy link still answers some call within a second.

**Not reached.** The target was no more datagrams than when calm. Calls still send 1.4 times as many, because each keeps one retransmission. A process above 450 NAT mappings also uses gateways,
and we do not know what share of the tunnel datagrams that explains.
