# False claims of reachability, and hosts with only IPv6

## False claims

`scripts/check-nat` failed now and then, because a peer behind kernel NAT claimed to be public. We expected one cause and found two.

| Cause | Evidence | Change |
|---|---|---|
| One first check in eight published an untested address early. If it knew only the supervisor, no relay accepted, and the translated address was the last resort | The claim came 1.5 s after the start, which is one call timeout | A translated address waits for the backoff |
| A discovery opens a NAT mapping to a bootstrap peer, and neither transport records it. That peer's dial-back then passed the NAT | 3 of 8 new home peers in a network with two bootstrap peers. The script has one, and had passed 12 runs | Bootstrap peers are no dialers |

Opening a link for each discovery would also have recorded the mapping, but not if the answer is lost. After both changes, 24 of 24 runs passed,
three at a time on two cores.

The same logs showed two more faults. A public peer whose first check ran on TCP kept its relays while nobody could dial it. A peer that
resumed behind a new firewall skipped the dial-backs, because the last ones were under 15 minutes old.

## IPv6-only and IPv4-only peers in one network

| Option | Assessment |
|---|---|
| Two addresses for each member | Changes a signed format, and still leaves pairs without a common family. Not built |
| Relays with both families | A relay forwards only to peers that have sent to it, so an IPv6-only client could not reach a public IPv4 peer. Not built |
| Treat a missing IPv4 as a UDP block | Chosen. IPv4-only peers need nothing new |

Peers publish only IPv4, so the client knows no IPv6 address but those of the bootstrap peers, which cannot carry all such clients. It therefore
asks its destinations for theirs, through the bootstrap peer. The first version also dialled any IPv6 destination, and a test with an IPv6-only
one lost all datagrams in that gateway.

Whether the network has IPv4 follows from the bootstrap list. Inferring it from published addresses would let one colluder put an IPv6 network on
TCP. A resolver that hides A records from a host without IPv4 defeats this rule; we have tested only Go's own on Linux. The latency is not measured. It
should be that of a UDP block.
