# A minority of fast clocks gave one lock to two clients (core find 3)

**Found by** a model tester of the core, on real processes. Three of seven members were 8 s ahead. Two clients sent `If-None-Match: *` for one name, and both got 200 while the first value had 3 s left.

**Cause.** The first record arrived between the second writer's read and its fence. The writer then decided its expiry by the median of the fence's first quorum, not by a majority.

**Fix.** The fence uses the [one rule for time](minority-sets-lifetime.md). Without a majority for either state, the writer reads again.
Reading again for every newer base with an expiry, as the tester proposed, would also be safe, but frequent puts with a lifetime could then starve a conditional write.

**Cost.** One more attempt while the clocks straddle the expiry of the base.

**Test.** `TestMinorityOfFastClocksGrantsNoLockTwice` failed before the fix. It also runs with an absent member, where waiting for more votes does not help.
