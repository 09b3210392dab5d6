# A group chose a successor without any reachable member

**Found by** a model developer, in the test of [route offers](route-offers.md). Four reachable members of 16 crashed while the supervisor was down. Peers behind NAT replaced all four, although the list had reachable candidates, and no client could enter the group for as long as that list lasted.

**Cause.** Members report candidates behind NAT as skipped once the vacancies are known. With many vacancies, the decision waits only 10 s, and the limit on the rate of reports delayed the majority for that long. Afterwards no slot was vacant, so nothing changed.

**Fix.** In a configuration without a reachable member, up to four members resign if a reachable candidate answers. They are those whose terms end next, and too few to shorten the wait for the reports.

**Considered.** A longer wait would delay the replacements in a storm, and would not cover a recovery plan, a faulty proposer, or reachable members that lose their addresses.

**Test.** `TestGroupWithoutReachableMembersTakesReachableCandidates` found no reachable member within 10 minutes without the fix.

**Cost.** One more epoch, during which the range stays unavailable. Members of 770dcd6 do not resign. If only candidates outside the reserve run, the epochs repeat until the list is exhausted.
