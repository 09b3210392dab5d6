# A survivor that returned just before the commit of a rollback was not read

**Found** by the model tester "operator" as a lead, and reproduced in simulation. The rollback had one member's records. Two more members returned after the last probe,
stored the commit, and deleted their later writes once the new group served.

**Cause.** The commit repeated the export only if the supply rose to a higher level, and three members are as few as one.

**Fix.** In a rollback, each member that stores the commit without having supplied its records causes one more attempt.

**Cost.** A colluder can cause one such attempt.

**Test.** `TestSurvivorThatReturnsJustBeforeTheCommitOfARollbackIsRead`.
