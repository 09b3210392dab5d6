# How a member leaves, and how a replay cannot make it leave

**Problem.** A member with a full disk answered probes, so nobody replaced it, and three of them stopped all writes of a group of 7.
Separately, messages that announce an exit are one-way, and the transport has no replay window.

## A failing disk

| Option | Drawback |
|---|---|
| Exit the process | Its user loses lookups, which need no disk |
| Stop answering pings | Relays, NAT detection and the tests for a partition use them too |
| Repeat `Departure` | The next probe refutes it. A message that no probe refutes could be replayed |
| Accuse itself in its report (chosen) | None found: a report is signed, bound to one configuration and replaced by a newer one |

Only the last was built. On real processes, each of three members was replaced within 30 s of its failure. A resigning member asks for no recovery,
because a promise that it cannot store would only end its reads. A group whose disks are all full therefore still answers lookups.

## Replays

A table with one duplicate for each message type would be out of date with each new type, and tests only the effects that its author expects. The test
instead records every datagram of a simulated network, replays them all, and compares leases, addresses and configurations. It finds the types that
have a handler in the source, and fails if one never occurred. It cannot see an effect on a quota that no status shows.

It found a fault that the review had not: the comment "a replayed departure is undone by the next probe" was wrong, since the group evicted the member
before that probe. The first fix suspected a departing member only after a probe of 1.25 s, which delays every graceful exit. Now the first departure is
a suspicion at once, an immediate probe refutes it before the report, and later ones only start a probe.

## A full registry

Refusing at a cap for each provider let 16 prefixes of one host exclude that provider. Evicting from the address with the most entries would hit
carrier-grade NAT first, since a host with a /48 spreads its entries over 256 addresses. Sampling weight already accounts for addresses,
subnets and blocks, so the entry with the least weight goes, and the cap for each provider is gone.
