# Addresses are hints

Figures are simulated unless they say otherwise.

## Problem

A contact had an address or relays. The peer guessed which, the guess entered the configuration, and a wrong one was an outage. In a small network a server and a
firewalled peer receive the same packets, so every rule was wrong for one of them. Three rounds of patches ([new ports](dial-back-from-a-new-port.md), [provisional claims](provisional-claims.md),
[a minimum of reachable members](group-without-reachable-members.md)) left ten known issues. Model testers added a household without hairpinning, a VPN that kept a claim, and servers that stayed relayed after a UDP outage.

## Decision

| Rule | What it replaces |
|---|---|
| Every contact has relays. A caller uses an address only while it answers | The choice between the two |
| An address is declared, confirmed by dial-backs, refuted, or an unconfirmed hint. Evidence belongs to one address, and is stored | Untested, provisional and new-port claims, with 11 booleans |
| Changes travel unsigned beside the proof, and only add paths | An epoch for each new address |
| A group has 8 monitors and 8 relays whatever its members: monitors behind relays, and relays from the candidate list | Skipping candidates behind NAT, and resigning for reachable ones |

### Where the addresses live

| Option | Size of a route | Why not |
|---|---|---|
| Only IDs in the configuration, and unsigned contacts beside it | The same | Whoever serves the route, a colluder one time in six, can hide the whole group until the next search |
| The same with contacts that each member signs | +64 bytes and a verification for each of about 20 monitors | Half as large again, and a server can still omit or replay them |
| Each member's own four relays in the route | +7.5 kB (computed) | Over three times the size |
| **A certified snapshot, and unsigned additions** | The same; about 9 bytes for each moved member | Chosen. Old hashes stay valid, and a false hint costs a datagram (`TestFalseHintsHideNoMember`) |

The next regular epoch takes the moves into the snapshot. Only over 21 moves, or the loss of most relays, cause one of their own, because the arbiter and other third parties hold only the snapshot.

Monitors do not change within a configuration. One that loses its address stays a monitor behind relays, so the gossip tree, the notifiers and the detector need no agreement on hints.

### Relays

A member's relays are the four that follow its slot, a peer's own the first four of a random sample that accept, and those outside a group the first of its candidate list. Speed selects none of them, as the
[fault model](limits-of-the-fault-model.md) requires. A reachable peer keeps one relay of its own: the probe that watched its address now goes there, so it costs nothing.

### Confirmation

The review proposed three dialers, and two declared peers in every network. A closed network of a few servers would then have needed new flags, and depended on its one bootstrap peer. With unconfirmed hints it needs
no reachable peer at all. Two dialers confirm, or the only one that a peer knows: a datagram from a host that the peer never contacted is physical evidence, and a wrong confirmation now costs a relayed path.

Peers of a new network confirm each other only before the genesis, because members soon all have contact. The supervisor waits up to 6 s for that.

## Cost

`calm.toml` with 384 peers, 10 records each, for 10 minutes. Datagrams per peer-second, seeds 1 / 2 / 3, of which the later build ran two. It also has the new read and write paths, so the
columns do not isolate this change. Keeping slow peers off relays came afterwards, and took the first row from 1.06 to 0.93 in one run of 256 peers.

| | Before | After |
|---|---|---|
| Relays and tunnels | 0.78 / 0.95 / 0.53 | 1.22 / 1.03 |
| Pings and heartbeats | 0.78 / 1.07 / 0.99 | 1.02 / 1.07 |

A peer's own keepalives are 0.24 datagrams a second behind NAT, and 0.07 if it is reachable. Heartbeats rose because shared rounds ask fewer members, so fewer datagrams stand in for them. About half of the
relayed datagrams are copies of writes between members behind NAT, and a third are probes. **So this change does not lower the calm cost.** What it lowers is the cost of a slow network: see [stalls](transport-stalls.md).

One group of 7 among 12 peers, of which three or more are public, with 18 writes of 1,300 bytes a second. Share of successful lookups and writes:

| Other peers | Seed | Before, with reachable members preferred | After | Reachable members after |
|---|--:|---|---|--:|
| Port-restricted NAT | 13, 14 | All | All | |
| Symmetric NAT | 13 | 99.9%, 67% | 90%, 79% | 1 |
| Symmetric NAT | 14 | All | 78%, 58% | 0 |

Punched paths free a group from its relays. Two symmetric NATs cannot be punched, so there every datagram still crosses a public uplink, now twice if the forwarder is behind one too. That is the price of sampling without regard
to reachability. It needs a group with at most one reachable member, which among 64 has a probability of 4e-11 if 35% of the peers are reachable (computed). A [later change](relay-queues.md) restored the lookups.

## What failed

- **Relays in turn for every retransmission.** With round trips of 7 s, the monitors carried the probes of the whole group, and live members were evicted. A call that starts on a direct path now takes a relay for every third attempt, and not under load.
- **A relay after two timeouts.** Hedging callers cancel their calls, which then never time out, so the household without hairpinning failed for reads. The link counts unanswered requests. Counting from the last datagram failed too: the other peer's relayed ones reset it.
- **Entries in the order of the directory.** A direct read with a bare quorum took 2.3 s on 2 of 16 seeds: it turned to the very members that had not answered it. They now come last, and 41 of 41 seeds pass.
- **A relay for a peer that is only slow.** Its whole cached reply then followed the relay: candidate lists were a sixth of all relayed datagrams. A reachable peer that was heard within 30 s now gets 1.5 s first.
- **Six dialers in a small network.** A dial-back spoils the pair for the opposite test, and 3 or 4 of 9 servers found no dialer. Two at a time did not help until route searches stopped using unconfirmed seed peers.
- **The supervisor is never a relay.** With NAT in the campaign, a group lost all its relays and its majority. The survivors answered the supervisor but not the loader, so the reset rightly refused for good. The loader now also tries the supervisors.

The campaign gives a third of its seeds routers and address changes. 240 seeds had no failure.

## Open

- A peer that joins a small network late may find no dialer, and stays `relayed` although its address works and is used.
- Relays outside a group come from its candidate list without a test. If a list is so old that they have all left, and no member is reachable, new clients wait for the next list: the supervisor's routes carry no hints.
- The supervisor's check of firewalls comes from its own IP address.
