# The next sequence went back after a restart

**Found by** a model tester of clients, on real processes. After a quick restart of the peer, `/v1/next-sequence` returned a lower number than before. Of two records signed with those numbers, the older one wins.

**Cause.** Only a sent write saved its sequence. A number that was handed out lay up to 750 ms ahead of the clock, and only in memory.

**Fix.** The call saves the number like [a write](failed-write-order.md). No write may follow, so the file goes after 18 s, when every clock that the network time limits has passed it. For a name that is ahead, it stays until a write covers it.

**Tests.** `TestReservationAfterARestartIsHigher` and `TestSequenceLogForgetsAnUnusedReservationButNoFailedWrite`.

**Cost.** The call waits for two syncs, and fails if the directory does. A stop within those 18 s leaves one empty file until the name is written. `ProposeSequence` saves nothing, because its write follows at once.
