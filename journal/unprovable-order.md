# A supervisor that reached both sides of a partition stopped ranges

**Found by** a model tester of the recovery fixes, on real processes. 770dcd6 has it too.

**Symptom.** The peers were divided 60:40, and the supervisor and the clients reached both sides. Reads worked until the supervisor ordered a recovery, and then failed until the partition ended.

**Cause.** To exclude a rival order of the arbiter, the supervisor asked for the promises of all but f of the members that answered it: here a quorum. All members promised, which ended their votes, and neither side could collect that many.

**Fix.** It asks for no more promises than the request has signers, who evidently reach each other. [The reservation](rival-orders.md) excludes the rival.
We modelled that only afterwards: `BRIDGED` in `spec/threshold.pml` holds, and has a counterexample without the reservation.

**Test.** `TestSupervisorThatReachesBothSidesOfAPartitionRecoversTheLargerOne`.

**Cost.** Such an order tolerates 11 to 18 colluders, like any other, instead of 21.
