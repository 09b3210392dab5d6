# A failed put inherited the lead of unused reservations

**Found by** a model tester of clients, on real processes. A name was 12 s ahead. Device A reserved ten sequences without using them, and its put then reached one member. Device B deleted the name 11 s later, and the deletion reverted in 5 of 5 runs.

**Cause.** The put outranks the reservations, so it lay far above the confirmed sequence. Just before the clock reaches that, B reads no ballot, and steps only 16 to 144 ms. The [wait](inherited-lead.md) for such a lead had an exception for up to 750 ms,
which we had added against timeouts, and it never applied beyond 22 s.

**Fix.** The exception is gone, and a put waits behind an unsent reservation of its process at any lead. A reservation that follows such a one takes the smallest step that keeps its residue.

**Wrong guess.** A model developer first added only that small step, to stretch the exception from 25 reservations to 1,400. The step of the first reservation alone can exceed B's.

**Tests.** `TestFailedPutInheritsNoLeadFromUnusedReservations` failed before. The tester's script passes at leads of 12 and 30 s.

**An incomplete fix.** Another model tester wrote 1,100 other names between the reservation and the put, and 5 of 24 deletions reverted. The mark "no ballot" was in a cache of 1,024 keys, and the reservation in one of 32,768.
Both are in the same entry since then. `TestPutWaitsBehindAnUnusedReservationAfterManyOtherNames` failed before, and the tester's script reverts 0 of 24 with each kind of read. No further tester has seen this change.

**Cost.** On a name that is over 10 s ahead, a put after an unused number of its peer times out unsent, until the application writes a number, the clock arrives, or the peer restarts (`TestKnownBugUnusedReservationDelaysAPutOfANameThatIsAhead`).
A put that ignored the reservation could lose to its delayed record. If the first of two reservations was published through another peer and failed, the second need not outrank a failed put that followed it.

**Open regressions,** which that tester showed on real processes. Both make puts time out unsent. No fix was built, for lack of time.

| Trigger | Cause | Expected failure |
|---|---|---|
| A signer continuously reserves and publishes | Each retry waits for the newest reservation, also one from after the put began. A put that followed that one without a wait would inherit its lead | `TestKnownBugUsedReservationsStarveAPutOfANameThatIsAhead` |
| The publication fails with 412, or in an outage before it has a route | The sequence still counts as unsent | `TestKnownBugFailedPreconditionDelaysAPutOfANameThatIsAhead`, `TestKnownBugUnsentWriteOfAReservationDelaysAPutOfANameThatIsAhead` |

**Open.** A restarted peer cannot tell an unused number from a failed write without a ballot, and follows both beyond 22 s (`TestFailedPutInheritsNoLeadFromReservationsBeforeARestart`). The wait was built without that limit too.
`TestConditionalPutAfterARestartOutranksAReservation` then failed, because no restart ended it: one failed record with an application's own number would block the peer's puts of that name for good.
