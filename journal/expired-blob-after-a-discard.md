# Expired blobs read "unavailable" in a range that was once discarded (N62)

**Found by** a model tester of the operator's tools, on real processes.

**Cause.** Members forget an expired blob. In a discarded range an absent key is unavailable, and only "not found" led to the test of the expiry in the address.

**Fix.** `GetBlobAt` tests the expiry for both. That costs one time query. `TestDiscardedRangeServesOnlyNewWrites` fails without it, and the tester's script and its control pass.

**Not changed.** `IfAbsent` and `Update` of a name that has no version since the discard are unavailable too. The name may have existed, so success would be a guess, and [undoing the discard](undoing-a-discard.md) could show it to be wrong.
For the same reason `Get` of `OWNER/HASH` does not fall back to the blob there.
