# One unavailable range failed batches and delayed watches (U36)

**Found by** model testers of histories and of clients.

**Symptom.** With one of two ranges down, half of the healthy addresses of a batch were unavailable, and their watches took 50 s to start.

**Cause.** A batch had 256 slots and a client's watches 32, for all ranges. A read of the dead range holds its slot until it times out.

**Fix.** A batch starts up to 16,384 lookups, which wait in the window of their range. Watches give no range over three quarters of their slots, prefer the range with the fewest running reads, and repeat
failed reads last.

**Considered.** Not counting reads older than 2 s would let 160 wait behind a congested uplink, and time out there.

**Tests.** `TestUnavailableRangeDoesNotFailTheRestOfABatch` and `TestUnavailableRangeDoesNotDelayWatchesOfAnother`.

**Cost.** A goroutine for each address of a batch, and the latency histogram includes the wait within it. Over 16,384 unavailable addresses in one batch still block the rest. Several dead
ranges can delay a watch's read by one timeout.
