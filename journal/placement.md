# Placement and admission

## Problem

If a join selects the group, an attacker rejoins until it lands in its target. In simulation, with 300,000 peers and
5% colluders that rejoin at 100 times the honest rate, the target averaged 97.6% colluders over 12 days.

## Options

All figures are from `pollen-testnet placement`, seed 1. [The report](../reports/placement.json) has every case, and [the plot](../docs/placement.svg) each day.
Moves are computed from the join rate, not measured.

| Rule | Target group, mean | Worst group | Smallest group | Moves per peer-hour |
|---|---|---|---|---|
| Random | 97.6% | 99.4% | 29 | at most 1 |
| Cuckoo, k = 4 | 22.3% | 47.6% | 16 | about 5 |
| Commensal cuckoo, k = 4 | 21.3% | 35.4% | 39 | about 5 |
| Commensal cuckoo, k = 12 | 10.8% | 25.0% | 40 | about 12 |
| Sortition, against the best of three attackers with 5% of the addresses | 6.4% | 29.7% | 64 | about 0.4 per slot |

Commensal cuckoo with k = 12 stayed under a third for its 12 days, and its worst group was better than sortition's
over 48. But each move copies a range, and the attacker's rejoin rate sets the number of moves. Under sortition a join
moves nothing, so we chose sortition.

## What the simulation taught

- **Rejoining is the attacker's worst strategy.** The target held 5.1% colluders with a new address per identity, 6.2%
  with a fixed address and 6.4% with no rejoining at all. Probation takes more than rejoining gains. The strongest
  case, no rejoining, ran for only 48 days and reached 19 of the allowed 21.
- **An old address must stop counting at once.** Colluders that keep answering for old addresses until the leases end
  reach 19.9% and 31 of 64. A challenge through relays alone would have given them that for free, because a relay hides
  where the peer is. The challenge of a peer behind NAT therefore ends with a ping to its registered address, which
  costs two more round trips.
- **One weight per address is not free.** With 20% of honest peers four to an address, the target's share rises from
  6.4% to 7.6%.
- **The year was too slow.** We guessed 1 µs per rejoin; a simulated day took 21 to 26 s, mostly in cache misses of
  the registry's maps. Rings do not influence the registry, so eight now sample one, and the year is a sum of 12-day rings.
- **One continuous year fits for one attacker.** On a shared machine, with huge pages, a day took 7 s without rejoining,
  19 s with a fixed address and 27 s with new addresses. We stopped the last two after 9 and 5 days, and ran the first,
  the strongest attacker, for 365 days: the target averaged 6.7% and the worst group had 19 colluders ([report](../reports/placement-year.json)).

## Faults that the tests found

- **Refill ended too early.** A cut-off supervisor waited for a tenth of the ring's population, then signed a list as
  soon as the first peers were back: 11 of 40 in the test. It now waits half a lease beyond that point.
- **Consecutive splits.** A half used to inherit its parent's time out of range, so that a growing ring waited only
  once. One group became eight within 30 s, with largely the same members, and a few departures then took the majority
  from several groups. Each split now waits the full delay.

With groups of 16, 30 s lists and a 20 s resize delay, complete simulated peers went from 25 to 500 and back to 125.
The ring reached 32 groups about 30 s after the last join, kept them down to 275 peers, and had 8 groups 37 s after the
last departure. The same ramp with groups of 64 and 2,000 peers was stopped without a result; its last output showed 8 groups, as the last peer joined.
