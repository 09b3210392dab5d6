# N67: a job at the lowest priority slowed copies tenfold

**Found by** a model tester in the field, with busy loops at nice 19.

**Cause.** Copies yield to a busy processor, and the kernel's `nice` time counted as busy.

**Fix.** On Linux it counts as idle, unless the peer's own priority is lowered. If such a job does not yield, the share of the event loop's own turns still shows that.

**Test.** `TestJobsOfLowerPriorityLeaveTheProcessorIdle` failed before. It covers the arithmetic only.
