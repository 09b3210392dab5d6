# Only the supervisor knew a group that had lost all its reachable members

**Found by** the model developer who made [such a group survive](group-without-reachable-members.md). Without the supervisor, it replaced its members, but lookups failed with "0 usable votes".

**Cause.** Routes spread only by pulling: a peer asks the reachable members of the route that it holds for a newer one. With all of those gone, every holder was stuck with the old route.

**Fix.** If a configuration keeps at most f reachable members of a predecessor, its monitors name it to four monitors of the closest other group. In a ring of up to 64 groups they also name it to four bootstrap peers.
A receiver that lacks the route fetches and verifies it. Offers repeat at intervals that grow from 5 s to a minute, for receivers that were off. Searches already ask those peers, so clients need no change.

| Option | Why not |
|---|---|
| Offer only while the supervisor is silent | It can countersign the successor and fail before any other peer has refreshed its route |
| Offer only if most reachable members left in one epoch | Four can leave one by one within the 30 minutes between two refreshes |
| Send the proof itself | 3 kB for each offer, nearly all to peers that have it |
| Offer to bootstrap peers in any ring | Their load would grow with the network. In a large ring they follow referrals to the neighbours |

**Tests.** `TestGroupThatLostAllReachableMembersIsFoundWithoutTheSupervisor` and `TestGroupThatLostAllReachableMembersIsFoundThroughItsNeighbour` fail without the offers.
The first was the expected failure, and had to change: its client knew no running peer at all, which no protocol can remedy. It has a bootstrap peer without a slot.

**Cost.** One new message, which 770dcd6 ignores. Each monitor of such a group sends up to 12 small datagrams a minute, and each receiver fetches one route for each epoch.
