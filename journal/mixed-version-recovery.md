# Groups with members of 770dcd6 were not recovered

**Found by** a model tester of the recovery fixes, on real processes. All three cases are costs of those fixes.

**A single group without spare peers** stays open. Old members remove every unfilled slot, new ones [keep some](shrinking-recovery.md), and neither plan has a majority (`TestKnownBugMixedSingleGroupWithoutSparesIsNotRecovered`).
We let the plan remove those slots too once the supervisor's list was short, because the next epochs would do so anyway, and the tester's script then served after 37 s. But campaign seed 590 showed what that gives up:
beside a short pause, a group of 5 with one colluder was recovered onto 3 slots, which tolerate none. Without the change it kept its size until the paused members returned, so we undid it.

**A group in a ring of several** with under 43 peers stays open. Old members have no plan at all for it, at 770dcd6 either, so no rule of the new ones can win their signatures (`TestKnownBugMixedGroupOfALargerRingCannotShrink`).

**A stalled arbiter of old members** stays open too. They cannot [reserve an order](rival-orders.md), and may order a rival as soon as they have a quorum. Only 43 promises would exclude that beside 11 colluders, and a group with 43 needs no recovery.
`ring recover` repairs one range, whose group then repairs the next (`TestKnownBugSupervisorOrdersNothingBesideAnArbiterOfAnEarlierRelease`).

In the Go tests, members that ignore reservations and short lists stand in for the old build.
