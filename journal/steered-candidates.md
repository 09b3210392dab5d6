# Colluders selected a successor in an even partition (U5)

**Found by** a model's review of the design, in simulation: a group went from 3 to 24 colluders in three minutes.

**Cause.** A list has 448 candidates, so 5% of it are 22 colluders, and safety depends on honest ones not being skipped. After a minute without a quorum, 22 reports skipped a candidate.
Colluders relayed 21 reports of the other side, which cannot reach this side's candidates, and added the last.

**Fix.** [Reports from another side do not count](shrinking-recovery.md), for candidates as for vacancies.

**Test.** `TestRelayedReportsOfAnotherSideSkipNoCandidate`. Without the fix, the last eleven candidates of the list get all eleven vacant slots.
The review's attack on 640 peers gets a plan with 8 colluders instead of 24; half of the honest candidates are on the other side.

**What remains.** An attacker that drops the datagrams between a group and its honest candidates still selects them (`TestKnownBugAttackerThatDropsInvitationsSelectsTheCandidates`). The members see the same as after those peers' departure.
No cap on skipped candidates keeps the stated risk. A group must repair itself when half of its candidates are gone, as in a storm, and an attacker that may skip as many doubles its share, from the 5% at which a group
falls once in a century to the 10% at which one does every few days. It could do the same to the supervisor's challenges. We built no cap. The attacker must be on the
path of nearly all those links, which 5% of the peers are not.

**Cost.** None beyond that of U2.
