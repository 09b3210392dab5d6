# Honest members accepted the expired value of a paused put

**Found by** a model developer, by reading the [fix of paused puts](lifetime-saved-expired.md). Both gaps were shown on virtual time only.

| Gap | Fix | Test, which failed before |
|---|---|---|
| A member with a slow clock first measured the network time two minutes after its start, and accepted the record until then | A member without a measurement makes one before it votes on such a write, and refuses if that fails | `TestJustStartedMemberWithASlowClockRefusesTheExpiredValueOfAPausedPut` |
| After any refusal, as in a handoff, the writer measured once, and sent all later rounds without the flag. After a pause between two, every member stored the expired value | It measures before each round | `TestPutThatIsPausedAfterRefusalsStoresNoExpiredValue` |

A plain refusal by an unmeasured member would have been smaller. But in a new network all members would refuse the first put, and so make it drop the flag.

**A regression.** A model tester showed on real processes that the second fix saved an expired value without any pause. A query that spanned an outage returned the time of its first votes, and that replaced the put's earlier measurement.
The first query of a signed record had the same fault from the start, and one member of 770dcd6 then stored the record. So before each send, a write repeats a query of over 2 s unless the record outlasts that duration too.
`TestSlowTimeQueryOfARefusedPutStoresNoExpiredValue` and `TestSignedRecordIsSentAfterASlowTimeQueryOnlyIfItIsLive` failed before, and the tester's two scripts pass.

**An open regression of that repair,** found by another model tester on real processes. With certified reads, a write with a lifetime of 20 s whose time query took 8 to 10 s failed with an unknown outcome, although it was stored and live.
`startCommitWait` adds the query's duration to the commit wait and fails, but `reviewLifetime` measures again only if the duration alone exceeds the remaining lifetime. No fix was built, for lack of time
(`TestKnownBugLiveRecordFailsInItsCommitWaitAfterASlowTimeQuery`).

**Cost.** The first put with a lifetime after a member's start waits for one more query there, for at most 4 s. A refused put makes one query for each round, which concurrent puts share.
With 7 of 16 members two hours fast, a model tester measured a median of 4.2 to 6.5 s for 100 concurrent puts with a lifetime, against 1.7 to 2.4 s before (one run).

**Open.** A member that is paused with the writer, like a peer on the same virtual machine, has the same outdated time (`TestMemberThatIsPausedWithTheWriterRefusesItsExpiredValue`). No local clock shows the pause, and a query by every member for every write
would only move the gap to after that query. The same holds for a pause between the writer's repeated measurement and its send. Without that send, members with fast clocks could block every short lifetime.
