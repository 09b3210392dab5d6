# A ring of several groups with 33 to 42 peers stayed unavailable (U27)

**Found by** a model tester of membership, on real processes.

**Cause.** Only the single group of a ring could shrink. Other groups kept slots that nobody could fill until they lost their quorum, and then had no plan, and could not merge.

**Fix.** Every list carries the number of peers that answered, if that is below the group size, and every group shrinks towards it, in ordinary epochs and in a recovery. Gradual departures cause no outage at all.

**Rejected.** Shrinking whenever a list has no candidate left. In a long supervisor outage, a group would then shrink until its colluders were a quorum, and their keys could certify groups for ever.

**A gap in the fix**, which a model tester's script pointed to: only short lists were renewed early, so a network that fell from two full groups of peers to under a quorum waited for its next regular list. A long list is renewed too once the registry is smaller than the group.

**Tests.** `TestRingOfTwoGroupsServesWithFewerPeersThanAQuorum`, `TestGroupsShrinkAlthoughTheirLastListWasLong`.

**Cost.** After crashes, the shorter list comes only when the leases have ended. Members of 770dcd6 derive another successor from a short list, so a ring of several groups with fewer peers than one group should be upgraded at once.
