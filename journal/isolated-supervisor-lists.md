# A supervisor that reached few peers shrank a healthy group

**Found by** a model tester of the recovery fixes.

**Symptom.** The supervisor reached 1 or 3 of 36 peers, which all reached each other. As members left, a group of 10 fell to 2 or 3, with health `ok`, and their exit lost the range.

**Cause.** Once the other leases had ended, the supervisor signed a list of those few peers, which replaced the group's good one. At 770dcd6 the group then replaced nobody. Since [groups shrink](shrinking-ring.md) to the
size of their list, it shrank. The rule against a collapsing registry misses leases that end over several censuses.

**Fix.** The supervisor signs no list below a group's size while its health probe reaches no member, or most members that answer hear from over f/2 others that do not answer it.

**Failed attempt.** With a margin of f, a supervisor that reached 6 of 10 members signed the short list as soon as one of the other four had crashed.

**Considered.** A minimum size would keep a ring that has really shrunk, or whose members have become clients, from following its population.

**Test.** `TestSupervisorThatReachesFewMembersDoesNotShrinkTheirGroup`.

**Cost.** After real departures, the short list waits until the members have noticed them. A network below one group in which over f/2 members cannot reach the supervisor does not shrink. If colluders
are most of the members that it reaches, they can still make it sign such a list.

**Open.** A model tester of the fix shrank a group of 10 to 7 with 7 members reached, because a passing sample ends the probe early (`TestSupervisorThatReachesAQuorumDoesNotShrinkItsGroup`). It also shrank one to 6 after the
reached members had restarted: they answer without voting, and one such probe lets the list through. Left to try: ask all members just before a short list is signed, and keep the verdict for a lease.
