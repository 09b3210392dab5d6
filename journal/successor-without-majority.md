# A majority stays unavailable if its successor has lost its own (K4)

**Found by** the campaign, which was then changed to excuse it. A model's review replayed the 53 excused seeds of 10,000: in 50, the product had itself moved to a configuration whose members had already failed.

**Cause.** Members voted for any successor that the reports justified. A proposer could name candidates that nobody had invited yet, and a rotation could replace a running member while a crashed one kept its slot.

**Fix, in part.** A member prevotes only if the successor has a majority without relying on anyone silent: the bare quorum that a decision shows, less the members that leave, plus the candidates that have answered it.
[A recovery plan needs a quorum](recovery-chain.md) in the same way. `TestGroupDecidesNoSuccessorWithoutARunningMajority` shows the first rule.

**Failed attempt.** Two of 400 campaign seeds still ended in this state, both with groups of four. We tried a further rule, that no term ends at the cost of the majority while a suspect keeps its slot. It changed neither seed,
and we removed it: their successors were locked while all members ran, and decided 40 s later. A locked value may already be decided elsewhere, so nobody can withdraw it.

**The campaign's rate has not fallen measurably:** 11 of 2,500 seeds break an invariant outside the assumptions, against 53 of 10,000, although a restore now costs a member for good. We traced seven. In six, with groups of four, a member of the successor lost its disk
just before or after the prevotes; the removed rule would have avoided one of them. In the seventh, an ordered successor had a majority only with its colluders.

**What remains has no fix.** Members can fail after they have answered. A decided successor answers reads once it is ready, and an ordered one saves writes from its proof on, possibly on members that are now all missing. The survivors see
the same as in a run in which it never served, so any rule that leaves it out loses a write in one of the two runs (`spec/ordered_successor.pml`). A decided successor saves nothing alone, but its ready members would answer with old values after the recovery.
Only 22 honest promises among them prevent that, which with 11 colluders is the same majority. The range stays unavailable until a majority of the successor returns, the operator
accepts fewer promises, or reopens it. `TestKnownBugMajorityStaysUnavailableWithoutAMajorityOfItsOrderedSuccessor` shows that, and that nothing is lost when the members return.

A second model developer checked this argument, and found no gap. In that test, five of the successor's seven members are missing, which is a quorum that may have saved writes.

A model tester saw this state once on real processes, in a group of 4 that decided 4 s after a member and a candidate had been killed. By reading, the members counted the candidate's earlier answer.
We did not try to require a fresher one, which would shorten that window and not close it.

**Cost.** None in a full group with ordinary changes, where 43 − 4 members are a majority. Small and growing groups wait for the answers to their invitations.
