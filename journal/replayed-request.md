# A new split forgot an order, and evicted members missed one

**Found by** a model tester that checked [the last fix of inherited orders](forgotten-orders.md). All results are simulated with groups of seven, unless they say otherwise.

## A replayed request got a rival order

A merge keeps only the `Order` of the lower half. After a new split, the upper half therefore knew nothing of its earlier orders, and only a cached route to its neighbour rejected an old request.
Seven restarted members had no such route, and ordered a rival of a finished recovery. With a colluder, the members that had been absent since would have proven it. By its code, fa62737 has this too.

| Option | Verdict |
|---|---|
| Resolve the route before each order | A stalled range may not resolve, and a route can be old |
| Keep both orders through the merge | A field for each level, since both halves of a split share one encoding |
| Compare the request's epoch with the split's | A reset can restart the epochs, and would then block recoveries |
| **The same, with the reset number above the epoch** | Chosen. `SplitEpochs` is only compared for equality elsewhere, and stored entries have reset number 0 |

Every valid request comes from a descendant of the split at the arbiter's first key, or of a later reset. The rule only rejects requests, and no model covers it.

**Tests.** `TestArbiterOrdersNoRivalFromBeforeAMergeAndANewSplit`, `TestOnlyTheSplitAtTheFirstKeySeparatesARangeFromEarlierConfigurations`.

## Evicted members signed another plan

The members of the stalled group sign each further plan, and take an [early order](early-orders.md) from their lock in the recovery. Those that the recovery has evicted have no such lock.
If they returned and survivors left, neither version of the plan had a majority, although both configurations did. Five of six such cases were still stalled after 23 minutes in which the copies did not end. Without an early order,
all six had a new successor within 101 s. So this was a regression of early orders. Our first attempt showed nothing, because one finished copy activated the group of seven.

A peer now also pulls the lock of an inactive recovery in which it has no slot. It verifies that lock like a member, and the rules for promises are unchanged.

**Test.** `TestEvictedMembersSignAPlanWithTheEarlyOrderOfTheirSuccessor`. **Cost.** One lock for each such peer and round.

## Not fixed

- A plan [with omissions](recovery-chain.md) needs a ready majority of the latest recovery. If one of a bare majority crashes after the request, the others promise and stop being sources, so the newcomers never become ready.
  The range waits for that member. Without the rule that unready members refuse, it waits as well, through five more recoveries.
- [Many suspects](merge-with-a-degraded-half.md) delay a merge and the deletion of former members' copies for as long as no candidate runs and `min_group_size` keeps the slots.

## Without a find

| Staged | Result |
|---|---|
| One or two groups of 10 lose 3 or 4 of their 10 peers, with `min_group_size` 5, 8 or 10 | None falls below it. Only 6 of 10 slots is unavailable, and all are healthy within 72 s of new peers |
| Groups of 4, 7 and 24 lose 1 to 10 members, and the first 1 to 8 candidates of the reserve | Healthy after 20 to 69 s, by a recovery only without a quorum |
| 2,000 random lists, also short and overflowing ones | No duplicate or skipped member, and no vacancy beside a free candidate of the reserve |
| 110 real processes in four groups of 64, on tmpfs, with both fixes and 10 writes a second. Two adjacent groups lose 23 and 22 members at once | Both are recovered within 33 s. The history of about 1,400 saved writes has no lost write or stale read (one run) |
