# A conditional write could come between the receipts of coalesced JavaScript puts (J7)

**Found by** a model developer, [by reading](conditional-write-api.md). Of several waiting puts, only the last is sent, and the others get receipts with the sequences just below it.
With the client's own key, an overlapping conditional write could draw a number in between, and so seem to skip a saved write.

**Cause.** The next-sequence call returns 1 to 511 above a multiple of 1,024, as conditional writes do. Only the numbers below a multiple are reserved for unsent records.

**Fix.** A put that replaces others rounds its number up to the multiple, as a Go put does. `spec/register.pml` has that rule under `COALESCE`. The peer counts the rounded number as [fresh](unchecked-fresh-sequence.md).
The receipts still name records that were never sent, which is what coalescing means: they are versions that the last put has replaced at once.

**Cost.** None in requests. Two overlapping puts of this kind share a number more often, and their hashes then order them.

**Test.** "gives replaced puts sequences that no conditional write can draw" in `clients/js/test/client.test.js` failed before the fix.
