# A restored memory snapshot could repeat nonces (K30)

**Found by** a model's review of replays, by reading.

**Cause.** Exchange IDs and nonces come from the kernel. One that does not reseed after a restore returns the same bytes again, and a recorded reply then passes as fresh.

**Fix.** Each number is a SHA-256 of the kernel's bytes and both clocks in nanoseconds. A replay then also needs the process to draw at the same nanosecond.

**Limit.** No fix is complete: a snapshot that gets equal inputs, clocks included, draws equal numbers.

**Test.** `TestEqualKernelBytesGiveDifferentNumbersAtDifferentTimes`.

**Cost.** One hash and two clock readings for each number. Not measured.
