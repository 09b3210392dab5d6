# One address took all subscriptions of a member

**Found by** the model developer, in the [audit of unauthenticated input](unauthenticated-input.md). It was shown only in a unit test.

**Symptom.** Four identities could fill a member's table, and 256 the subscriptions of one key. Other watchers then learned of changes only at their renewals.

**Cause.** The limits applied to identities, which are free.

**Fix.** A full table or key takes the oldest subscription of the source that has the most. Free slots still go to anybody, so a carrier address loses nothing until others compete.

**Cost.** A list element for each subscription. The subscribers behind one relay count as one source.

**Test.** `TestIdentitiesOfOneAddressLeaveSubscriptionsForOthers` fails without the fix.
