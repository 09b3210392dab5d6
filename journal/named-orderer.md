# One named orderer for each recovery

## Problem

Two majorities of a group may share only colluders, so a range must get one order. Both its arbiter and the supervisor could give one. They were
kept apart by [reservations](rival-orders.md), which a recovery of the arbiter could lose. The supervisor renewed those and withheld countersignatures
meanwhile, and a [restored one](forgotten-reservation.md) had none to renew. Each patch left a known issue: two forks, and two outages. All came from one
cause: safety depended on what the supervisor remembered.

A design study proposed that each configuration name one orderer. Commit e7f28bc builds that, and fa62737 has the reservations.

## Where the build differs from the study

| Question | The study | Built | Why |
|---|---|---|---|
| What names the supervisor | An order key, revoked with the supervisor's key | A random ID of its store. Orders keep the supervisor's signature | The key only had to be lost together with the orders. A thief is stopped by the revocation anyway, and a key replacement now changes no name, so it opens no window without an orderer |
| How a group gets the name | From its next candidate list | In an epoch of its own, with the same members. It derives the arbiter's name itself, and the supervisor offers its ID to one group | A list waits 5 minutes for the registry, and its epoch copies records. After an upgrade from fa62737, four groups of 16 real processes had their names within 8 s of the start |
| The handoff that changes the name | Nobody orders, so a reset | Both consent: the supervisor stores the plan and signs a permit, and the arbiter orders | `spec/named_orderer.pml` holds, and fails if the supervisor does not store what it permits |
| A configuration without a name | A reset | The supervisor orders on the operator's command | That is what `ring recover` did in fa62737 after a restore. An upgrade that a third of the peers miss would otherwise need a reset of the whole ring |
| What a permit covers | The stalled configuration and a threshold | One successor and a threshold | A colluder could replay the wider one in a later stall |

Two alternatives for configurations without a name were rejected. Naming their arbiter forgets an order of the old supervisor that was only reserved. Letting an
upgraded store order by itself misses an order that the arbiter gave while the supervisor was down.

## What the models found

The study had not modelled splits and merges. `spec/orderer_resize.pml` does, and shows that **a lower half still has two orderers**: the upper half for itself, and the upper
half's orderer for a plan that replaces both. Suppose that a late order for a split is open, the upper half orders the lower half's recovery, and then stalls in that epoch.
Its plan replaces both halves, and the outer orderer does not know the inner order (`WEAK_IGNORE_INNER_ORDER`). By its code, fa62737 had that fork too.
A request must now be able to follow the orders of its own upper predecessors. The model abstracts from members, and its plans are a fixed set of nine.

## The depth of the supervisor's range

If every group stalls and all name their arbiters, nobody can start. So the last range names the supervisor up to some prefix length D. The target was that under 1 in 1,000 sudden
losses of 30% need a reset for that reason, at every ring size. The worst ring is the smallest one whose last range has length D + 1.

The table is computed. Peers leave independently, and each group is a sample of 64 from the same peers, so groups of a small or crowded ring stall together. Silent
colluders hold 6.5% of the slots, and "worn" groups also have 3 unreplaced failures. A full range can split up to 4 slots per peer and stay up to 8, while the others stay above 0.6. So
the last range can be three levels deeper than the rest. Cells with a colon give the number of groups first.

| D | Even, colluders vote | Even, silent | Even, silent, worn | The same at 8 slots per peer | Last range 1 level deeper | 2 levels | 3 levels |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 4e-4 | 0.06 | 8: 0.2 | 0.6 | 5: 0.7 | 4: 0.7 | 4: 0.7 |
| 3 | 2e-7 | 0.003 | 16: 0.04 | 0.2 | 9: 0.3 | 6: 0.4 | 5: 0.4 |
| 4 | 8e-14 | 1e-5 | 32: 0.002 | 0.04 | 17: 0.09 | 10: 0.2 | 7: 0.3 |
| 5 | 7e-27 | 1e-10 | 64: 3e-6 | 0.001 | 33: 0.008 | 18: 0.04 | 11: 0.1 |
| 6 | 2e-54 | 1e-20 | 128: 1e-11 | 7e-7 | 65: 6e-5 | 34: 0.002 | 19: 0.02 |
| **7** | 1e-119 | 2e-40 | 256: 1e-22 | 4e-13 | 129: 4e-9 | 66: 4e-6 | 35: 4e-4 |

The even columns have 1.8 slots per peer. The uneven ones have silent colluders, worn groups, and 4, 2 and 1 slots per peer in the shallow ranges.
Our first guess was 4, from independent groups. Shared members make it 5, and uneven prefixes 7, which we chose. A limit on the number of groups would have spared
rings of 64 and 128 groups their dependence on the supervisor, but that is under 2% of their keys, and members could not evaluate such a limit by themselves.

## Costs

- The last range of a ring of up to 128 groups waits for the supervisor in an outage. In a ring of two, that is half of the keys.
- A last range that has stalled when the supervisor loses its store needs a reset, where `ring recover` used to do. That was 3 of 400 campaign seeds, of which 80 ran the product's supervisor.
  We looked for a way around it. An order of anybody is safe with 43 promises, but a group that has those has rarely stalled.
- A range below a majority blocks the stalled ranges before it until the operator acts. Our first simulation, with 40% lost, showed that: one of four groups had 29 survivors, and the two
  before it stayed down too. In fa62737 only the direct neighbour did.
- A permit that the supervisor has stored for a handoff between two orderers excludes other plans, even if the arbiter never orders it. The range may then need a reset.

## A wrong guess

A member kept the supervisor's offer until the next epoch. If only two of seven had got it, they asked for an agreement for ever, and reported a stall. An offer now expires, and the
supervisor makes none while fewer than a quorum answer it.

Each of eight mutations of the new rules fails a test. With real processes, two adjacent groups of 16 returned 25 s after their crash without the supervisor, and
`ring recover --promises 7` took 11 s through the arbiter (one run each, on tmpfs).
