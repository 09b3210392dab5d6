# Seven recoveries in a row did not activate

**Found by** the campaign, with seed 72109 at e0e4160; the other 2,499 seeds from 70001 passed.

**How it showed.** A single group of 4 with one colluder stalled in partitions. Seven successors were ordered and proven, and only the colluder became ready in any of them. No answer was wrong.

**Cause.** Each plan named an earlier order that was never proven. Three of that order's four members promised at once, which completed the proof, and after the proof nobody spreads an order.
The fourth, a newcomer, learned only the proof. That made it promise in the memberships that it had, but not join the configuration that it had never heard of, so it refused to be a source.
One of the three promisers was the colluder, which advertised records and supplied older ones. So the honest members never had three sources. The same holds in a group of 64 with 33 promisers, of which one withholds its records.

**Fix.** A peer that learns a proven recovery joins its predecessors and promises there, as it would have on the order. That state was always reachable by a delayed order, so no quorum rule changes.

**Wrong guesses.** We suspected [K4](successor-without-majority.md) and the limit of the chain. Every configuration had a running majority.

**Test.** `TestMembersThatMissedAnOrderAreSourcesOfItsRecovery` fails without the fix. With the fix applied to e0e4160, seed 72109 has the same trace up to the first proof, and that recovery is active 2.4 s later.

**Cost.** Such a peer writes one more state entry, and drops it after the activation.
