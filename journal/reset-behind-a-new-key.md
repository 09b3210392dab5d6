# A replaced group that had missed a new supervisor key served for five minutes

**Found by** the project's expected failure, in simulation.

**Cause.** Its members asked the supervisor for leases under the old key, so they got no reply, and with it no news of the reset. Only the periodic check, every five minutes, first asks for the supervisor's present key.

**Fix.** A lease request that follows an unanswered one is accompanied by that check. It costs one small call with each repeated request while a supervisor is down.

| Seed | 0 | 1 | 2 | 3 |
|---|--:|--:|--:|--:|
| Until all members stop, s | 29 | 28 | 20 | 25 |
| The same without a new key, before the fix | 38 | 30 | 13 | 36 |

So the key no longer matters. The test's target of 16 s is missed in both cases, because lease requests back off to 200 s, so it stays an expected failure:
`TestKnownBugReplacedMembersServeUntilTheirNextLeaseRequest`, whose bound is now 60 s instead of 300.
