# N10: a Get joined a read that already had its votes

**Found by** two model testers: one by reading and simulation, the other on real processes, where 21 of 30 aimed trials returned an outdated value.

**How it showed.** The path to 22 members stalls for a second, so a read schedules another round. The late votes complete its quorum, and it begins an expiry check.
A second Get of the key then returns that read's version, although a newer one was saved before the second Get began.

**Cause.** Gets share a read until it has sent a query. That fact was derived from the list of exchanges, from which each round removes the closed ones. Their votes stay.

**Fix.** `Call.hasQueried` is set by the first query or delegation, and never cleared. It costs nothing.

**The same mistake elsewhere.** We read the other places where a later call shares work:

| Place | Why its votes follow the call's start |
|---|---|
| A read of a hot key | `aggregation.Read.hot` is set before the nonce exists, and never cleared |
| Aggregators | A batch covers only the nonces that precede it, and the members sign its root |
| Batched delegations, pooled rounds | Each read is queued before its challenge is drawn, and each tag covers that challenge |
| Expiry checks | Each read starts its own. Only "has expired" is cached, which stays true |
| Watches | They read through the same `findSharedRead` |
| `GetBatch`, JavaScript | Each key is a Get of its own |

**Test.** `TestGetDoesNotShareAReadThatHasStartedAnotherRound` sweeps the length of the stall. It failed without the fix on seeds 0, 1 and 2.
Its first two versions passed without the fix: a Get that comes too early starts a new read, which all later ones join, and a client with a recent failed round never has the late votes.
