# Colluders selected a successor in an even partition (U5)

**Found by** a model's review of the design, in simulation: a group went from 3 to 24 colluders in three minutes.

**Cause.** A list has 448 candidates, so 5% of it are 22 colluders, and safety depends on honest ones not being skipped. After a minute without a quorum, 22 reports skipped a candidate.
Colluders relayed 21 reports of the other side, which cannot reach this side's candidates, and added the last.

**Fix.** [Reports from another side do not count](shrinking-recovery.md), for candidates as for vacancies.

**Test.** `TestRelayedReportsOfAnotherSideSkipNoCandidate`. Without the fix, the last eleven candidates of the list get all eleven vacant slots.
The review's attack on 640 peers gets a plan with 8 colluders instead of 24; half of the honest candidates are on the other side.

**What remains.** An attacker that drops the datagrams between a group and its honest candidates still selects them (`TestKnownBugAttackerThatDropsInvitationsSelectsTheCandidates`). The members see the same as after those peers' departure.

**Failed attempt.** We capped the skipped candidates at three for each slot that changes. The attack still succeeded: a silent candidate then gets the slot, is evicted, and so uses up the list more slowly but as surely.
Three tests of ordinary departures failed as well. We removed the cap.

**No cap can work,** because the same attacker need not skip anyone. It reads the list, and cuts off an honest member only if the first candidate of that slot colludes. That is 3.2 evictions for each list, about as many as ordinary churn causes.
A slot that last rotated k lists ago is then its own with probability 1 − 0.95^k, which makes 21.4 of 64 on average (computed). `TestKnownBugAttackerThatCutsOffChosenMembersCapturesTheirGroup` exceeds the limit of a group of 16 with 13 lists.
Each such run equals one in which those members crash, and a group that replaced fewer would not survive the specified churn.
Hiding the candidates until a vacancy would only raise the price. The attacker would evict the youngest slots at random, and the 24 replacements for each list that a storm needs would give it about as many.
It could also drop the supervisor's challenges. So the risk figures have to assume that the attacker cannot silence chosen honest peers.

**Cost.** None beyond that of U2.
