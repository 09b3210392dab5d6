# Ended watches counted against the quota (U44)

**Found by** model testers of clients and of field use.

**Symptom.** A watch of 600 addresses that replaced another, or reconnected after a pause of its peer, ended with a quota error for good.

**Cause.** A goroutine cancels a watch some time after its context has ended, and the HTTP server notices a closed stream late. The next watch could arrive first.

**Fix.** At the limit, the event loop first removes the watches whose context has ended. The HTTP API waits 3 s for slots.

**Tests.** `TestEndedWatchDoesNotCountAgainstTheQuota` and `TestWatchWaitsForTheSlotsOfAnEndingWatch`.

**Cost.** A request that really exceeds the limit gets its 429 after 3 s.
