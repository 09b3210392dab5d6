# One unavailable range failed batches and delayed watches (U36)

**Found by** model testers of histories and of clients.

**Symptom.** With one of two ranges down, half of the healthy addresses of a batch were unavailable, and their watches took 50 s to start.

**Cause.** A batch had 256 slots and a client's watches 32, for all ranges. A read of the dead range holds its slot until it times out.

**Fix.** A batch gives each free slot to the part of the key space with the fewest running lookups, which needs no routes. Watches give no range over three quarters of their slots, prefer the range with the fewest running reads, and repeat
failed reads last.

**Failed attempt.** At first a batch started 16,384 lookups at once, and left the limits to the read windows. A model tester of that change showed that the client's other gets and puts then timed
out behind the batch, and that a 3 s outage had half of 2,000 certified reads rejected. A lower priority in the windows would cure both, but reads that start without a route bypass the window of their range.

**Considered.** Not counting reads older than 2 s would let 160 wait behind a congested uplink, and time out there.

**Tests.** `TestUnavailableRangeDoesNotFailTheRestOfABatch`, `TestUnavailableRangesStarveNoKeyOfABatch` and `TestUnavailableRangeDoesNotDelayWatchesOfAnother`.

**Many unavailable ranges** still held every slot, because their keys are mixed with the others. So if no lookup of a batch has ended for 2 s while others wait, it cancels the running ones and repeats them last.
A congested uplink still yields results, and so loses no work. The 2 s double after a round without any result, which a slow link needs. Tests: `TestWideOutageOfALargeRingStarvesNoKeyOfABatch` and
`TestBatchOfSlowLookupsEnds`. They also check the limit of 256, whose absence starved the other calls. Cost: such lookups count as cancelled in the metrics, and a link on which each takes over 2 s wastes its first round.

**Limits.** A batch gets past 256 unavailable addresses in every 2 s, so 10 s suffice for about 1,000. Several dead ranges can delay a watch's read by one timeout.
