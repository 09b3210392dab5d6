# A range was recovered twice after a supervisor outage or restore (U4)

**Found by** model testers of membership and of forks, on real processes.

**Symptom.** One part of a group was recovered and saved a write. Its members went off, the other part returned and was recovered too, and reads rolled back.

**Cause.** The supervisor checked only the orders in its own store, which a backup lacks. The arbiter checked only its own orders and a cached route. Each script also needed
[an order from a minority](minority-recovery.md). Without that, two colluders would do, because two majorities of 64 share two members.

| Option | Verdict |
|---|---|
| Only arbiters order | Every ring in which all groups stall would need the operator, and small rings always stall together |
| Only the supervisor orders | Lookups would depend on it |
| The supervisor reads `Order` in the arbiter's configuration | Needed, but its copy can be old, and the arbiter learns nothing |
| The arbiter's recovery plan carries the supervisor's order | In a ring of two groups, each plan's hash would depend on the other's |
| A majority of the arbiter's members reserves the order first | Chosen; `spec/reservation.pml` |

**Fix.** The supervisor signs a reservation, and orders once 33 members of the arbiter have stored it and have voted for no rival. They vote for none afterwards, pass it on, and their group decides the same order as soon as it
has a quorum. 33 and 43 share 12 members, so this tolerates the 11 colluders of any recovery. A serial number lets the supervisor replace a reservation that it has not ordered. Our first design had none, and stored the intent
instead; a refused intent would have blocked the range for good.

A supervisor that starts without its store, or from a copy, orders nothing by itself for a configuration that predates its first new list. It cannot know what it has signed, and a single group has no arbiter to remember it.
The operator's command is reserved too. It proceeds without the arbiter, but refuses fewer promises than a majority if the arbiter has another order.

**A bug in the fix**, found by reading: in an arbiter with over f members of 770dcd6, the holders of a reservation asked for epoch after epoch, and the others decided each without the order. A few holders reported a stall for ever.
A reservation now makes an epoch due for 20 s, and is otherwise proposed in the first two rounds of epochs that are due anyway (`TestReservationThatTooFewMembersHoldCausesFewEpochsAndNoStall`).
Those holders also refused a later request that could follow their reservation, as a model tester suspected; they accept one (`TestArbiterOrdersARecoveryThatFollowsItsUndecidedReservation`). We also feared that an unordered reservation
would bind a later, different failure. It did not in a test or on real processes, because a group that has been stalled decides a new epoch anyway.

**A second fix, for a recovered arbiter.** The reservation lives in the arbiter's members until they decide it. If the arbiter was itself recovered on the other side of a partition before that, only colluders carried it over, and it ordered a rival.
A group whose proof contains a recovery now votes only for reserved orders. The supervisor stores each reserved order, and withholds the countersignature of a recovered arbiter until that has reserved it again (`spec/recovered_arbiter.pml`).
Sending both at once would not do, because a bridging colluder passes on only the countersignature. An arbiter with over f members of 770dcd6 gets it anyway.

One of two recoveries had to go. With the far side dead, the supervisor should recover a range beside a stalled arbiter. With the near side and the supervisor dead, the recovered arbiter should. Each side of a bridged partition sees one of those runs.

| Option, on paper | Verdict |
|---|---|
| Reservations along every stalled group, up to one with a quorum | One group without a majority would send all stalled groups before it to the operator. A second recovery of the arbiter would still lose the reservation |
| The recovered arbiter orders only with 40 promises | Nine colluders could still fork the range |
| The recovered arbiter waits for the supervisor | Chosen |

**A supervisor that lost its directory** forgot the order, and countersigned at once. See [that fix](forgotten-reservation.md).
A supervisor that is restored from a disk image is not detected, like any peer.

**Tests.** `TestSupervisorRestoredFromItsKeyDoesNotRecoverTheRestOfARecoveredGroup`, all of `internal/node/reservation_test.go`, and `TestArbiterThatIsRecoveredWithoutItsReservationOrdersNoRival`, which fails without either half of the second fix.

**Cost.** One more round trip and fsync before the supervisor's order, and one more epoch of the arbiter after it. In simulation, with four groups of 32 that all stall, every group was whole after 27, 28, 26 and 43 s
instead of 26, 26, 25 and 34 s. In a fifth seed all were active after 31 s, but one had a failed member for four more minutes, against 29 s before.
 A range whose arbiter has lost its majority waits for that group's repair, or for the operator.
So does one whose arbiter mostly runs 770dcd6, which ignores reservations. After a restore, each group depends on its arbiter or the operator until its next list, 5 to 15 minutes.

While the supervisor is unreachable, a range waits if its arbiter has been recovered since (`TestKnownBugArbiterThatIsRecoveredInASupervisorOutageRecoversNoNeighbour`). After an instant loss of 20%, 24% or 30% of the peers, that is
0.003%, 0.16% or 7% of the ranges (computed). A gradual storm stalls no group.
