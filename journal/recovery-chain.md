# After eight failed recoveries a range never served again (U7)

**Found by** a model tester of membership, on real processes.

**Cause.** A group without candidates gives the failed ones another chance every minute, and signed a plan with them before they had failed again. Every such order is a predecessor of all later plans, and a plan can name eight.

**Fix.** A member signs a plan only if the survivors and the candidates that have answered it are a quorum of the successor. Candidates can still fail afterwards. So at the limit, a plan leaves out
the recoveries that the latest proven one replaces, once a majority is ready there. Its proof has stopped them, and its ready members hold their records. Only those members are then sources (`spec/recovery_chain.pml`).

**Wrong guess.** We first relied on the ready majority alone. The successor merges any majority, which may share only colluders with it (`WEAK_UNREADY_SOURCE`).
The rule for sources then covered every omitted predecessor. That included a configuration which had handed off before a late order, whose recovery could then have lacked sources. We found that by reading.

**A gap in that rule,** which a model developer found by reading: it applied only at a member that held the proof of its own configuration. A newcomer that had missed that proof was a source without any record,
and 22 of them with 11 colluders could have hidden a saved write. Such a member refuses if the plan and its own configuration name more predecessors together than one plan can, which every omission implies.
Only a unit test shows it. If an order that really is unproven meets that condition, its range stays unavailable.

**Tests.** `TestUnreadyMemberIsNoSourceForAPlanThatOmitsEarlierRecoveries`, `TestNoRecoveryIsOrderedOntoCandidatesThatHaveNotAnswered`, `TestRangeIsRecoveredAfterMoreFailedRecoveriesThanAPlanCanName`.

**Cost.** A plan waits for the candidates' answers, which are normally there before the stall is reported.
