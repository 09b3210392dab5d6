# A restored supervisor let a recovered arbiter order a rival

**Found by** a model developer, as the remainder of [an earlier fix](rival-orders.md). It needs colluders, so it was shown only on virtual time.

**Cause.** A recovery of the arbiter can lose the reservation of the supervisor's order. The supervisor renews it before it countersigns that arbiter, but one that had lost its directory knew of no order, and countersigned at once.

**The gap in our argument.** We had written that it cannot withhold every countersignature, because groups would never get a list again. But a list has its own signature. Members of every release ignore an invalid proof and accept the list beside it.

**Fix.** A restored supervisor marks each group whose proof holds a recovery, and sends it lists with an unsigned proof. Once the range before it has taken a list from after the restore, no forgotten order can replace that range's configuration.
The supervisor then reserves that configuration like an order, which the arbiter decides, and which only requests of that configuration and later ones can follow. The countersignature comes after a majority holds this barrier.
`spec/recovered_arbiter.pml` holds with a lost store.

| Rejected, on paper | Why |
|---|---|
| Countersign as soon as the neighbour has a new list | The forgotten order may have made that neighbour. The arbiter, behind a partition, would still accept a request of the old configuration |
| A barrier at once, at the configuration that the supervisor knows | It may know only the stalled side, and the forgotten order's successor may have had further orders |
| A recovered group never orders by itself | After one restore of a whole network, every recovery would need the supervisor |

**Two leaks of the countersignature**, found by reading, which the earlier fix had too or would have had:

- In a range that was once reopened or restored, any peer got it by naming an old generation when it registered. It gets the group's own proof instead (`TestDismissalRevealsNoWithheldCountersignature` fails without that).
- A colluder could present an invalid proof, and let members confirm the configuration, which hid the recovery. The supervisor now learns a valid proof from their replies. `TestInvalidProofHidesNoRecoveryFromARestoredSupervisor` fails without that.

**A failed attempt.** While it withholds a proof, the supervisor's router needs the group's own. A search when it learned the configuration left the old route in one of two groups. It takes the proof from the announcements instead.

**A regression**, found by a model tester on real processes: beside a range that stayed down, the wait had no end. The recovered group's proof filled up, it stopped replacing members, and was lost too. That needs no colluder, so it is worse than the fork.
The supervisor countersigns once the proof has three quarters of its limit, and logs a warning (`TestRecoveredGroupKeepsReplacingMembersBesideALostNeighbour`, which fails without that). The fork is possible from then on (`TestKnownBugArbiterWithANearlyFullProofOrdersARivalBesideALostRange`).

Another model tester read that this rule applied at once to a proof that was nearly full at the restore. A colluder can even keep such a proof after the others have shortened theirs. So the supervisor first allows one list interval after it has relearned the ring,
in which a running neighbour takes a list (`TestRestoredSupervisorWithholdsTheCountersignatureOfANearlyFullProof`, which fails without that). A group whose proof is full waits those 20 minutes longer to replace members.

**Tests.** `TestRestoredSupervisorLetsNoRecoveredArbiterOrderARival` was an expected failure. `TestGroupsThatAreAllRecoveredAfterARestoreServeAndGetCountersignatures` shows that groups do not wait for each other for ever.

**Cost.** After a restore, a recovered group waits for its countersignature until its neighbour has taken a list. That list goes first once the registry has refilled, about 5 minutes after the start. Meanwhile it serves with a longer proof, and a stalled neighbour needs `ring recover`, as the status says.
The barrier costs each group one more epoch, at its first recovery after the restore. There is a new state entry, which 770dcd6 ignores.

**What remains.** A revocation of the supervisor's key ends the marks. The arbiter's proof is then invalid without a countersignature, so it could neither serve nor take in members, and two such groups would wait for each other for ever.
So the fork is possible if the key is also revoked before the barrier (`TestKnownBugRevocationAfterARestoreLetsARecoveredArbiterOrderARival`). Closing that needs a countersignature that proves a group without letting it order, which is a new format. A restore from a disk image is not detected.

## Three leads from reading

| Lead | Result |
|---|---|
| An arbiter with up to f members of 770dcd6 and some dead ones lacks a majority for the renewal, and got no list with which to replace the dead | It gets lists now, by the same change. `TestMixedArbiterWithoutItsCountersignatureReplacesDeadMembers` fails without that, and found [another bug](repeated-reservation.md) |
| Reserved orders are never deleted | Harmless: there is one for each first key of an arbiter. It is renewed only while the arbiter has not decided it or a later one |
| `countSupport` ignores unregistered members | Left. Dead members do not vote. Cut-off members of 770dcd6 get former candidates, which is worse than a shrink only if those have really left |
