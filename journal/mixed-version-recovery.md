# Groups with members of 770dcd6 were not recovered

**Found by** a model tester of the recovery fixes, on real processes. All three cases are costs of those fixes.

**A single group without spare peers** stayed unavailable for good. Old members remove every unfilled slot, new ones [keep some](shrinking-recovery.md), and neither plan had a majority.
Once the supervisor's list is short, the next epochs would remove those slots anyway, so the plan removes them too, and equals the old one. The tester's script then served 37 s after the crashes, with a lease of 40 s.
Test: `TestRecoveryPlanOfASingleGroupIsThatOfAnEarlierReleaseOnceItsListIsShort`. Cost: a mixed group waits for the leases, up to 10 minutes.

**A group in a ring of several** with under 43 peers stays open. Old members have no plan at all for it, at 770dcd6 either, so no rule of the new ones can win their signatures (`TestKnownBugMixedGroupOfALargerRingCannotShrink`).

**A stalled arbiter of old members** stays open too. They cannot [reserve an order](rival-orders.md), and may order a rival as soon as they have a quorum. Only 43 promises would exclude that beside 11 colluders, and a group with 43 needs no recovery.
`ring recover` repairs one range, whose group then repairs the next (`TestKnownBugSupervisorOrdersNothingBesideAnArbiterOfAnEarlierRelease`).

In the Go tests, members that ignore reservations and short lists stand in for the old build.
