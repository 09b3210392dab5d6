# A recovery tolerates 11 colluders instead of 21 (K6)

**Found by** the project's own analysis, and listed again by a model's review.

**Fixed in part.** The limit of 7 is gone with [the automatic recovery from 29 members](minority-recovery.md). A recovered group [keeps its fault limit](shrinking-recovery.md), and colluders cannot
[select its members](steered-candidates.md) with relayed reports, or get [two orders](rival-orders.md).

**The limit of 11 has no fix at these sizes.** A saved write is on 43 of 64 members. 33 survivors can be the 21 that missed it and 12 colluders that deny it. Every honest survivor then has exactly the state of a run without that write,
in which the brief requires a recovery. To tolerate c colluders among 33, a write would need 32 + c acknowledgements: 53 for 21, which 12 silent members would block. Requiring more survivors gives up the recovery of a bare majority.
In general, w acknowledgements and s survivors tolerate c colluders only if w + s − 64 > c, and writes succeed beside c silent ones only if w ≤ 64 − c. So c < s/2 for any protocol, and at most 16 for 33 survivors. A quorum of 48 would reach that,
but every group would tolerate 16 instead of 21, and stall after 17 departures. Signed receipts do not help, because only the writer and the missing members hold them, and anti-entropy only shortens the time for which 21 members lack a write.
At 5% colluders, about one group in 1,100 has more than 11 (computed), and a loss also needs a write that every honest survivor has missed.

**Test.** `TestKnownBugColludersHideASavedWriteInARecovery`: two colluders among four survivors of seven.
