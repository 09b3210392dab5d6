# An export from directories claimed more than it had

Two leads of the model tester "operator", who read them from the code of 078f0318. Both were reproduced in simulation.

## A range was `complete` without its current members

A directory counted as a member if its identity had any slot. One stale directory and five of peers that had left the group, and deleted its records, gave
`6 of 7` and `complete`. The manual lets the operator delete the originals after that.

A directory now counts only if it has the slot of that very configuration. Looking for the same mistake showed two more ways in which a true quorum is outdated:

- Its members know a successor, and the directories lack a quorum of that. It may have saved writes after they stopped.
- The network file lists a reset that has replaced the group.

Both are now `incomplete`. The cost is a needless `incomplete` for an export during an unfinished reset, or in a handoff whose newcomers have not heard of it.
An old backup of a member's directory still counts, since nothing in it shows its age.

Tests: `TestStoppedStoresCountNoMemberThatHasLeftTheGroup`, `TestStoppedStoresAreIncompleteWithoutAQuorumOfADecidedSuccessor` and
`TestStoppedStoresOfAGroupThatAResetHasReplacedAreIncomplete`.

## One stray record supplied half of the ring

Keys for which no directory shows a group formed one range of the archive, however many groups they had held. One record made it count as supplied, so a rollback
would answer "not found" for all of them where it should refuse.

Such a gap is now cut at the depth of the narrowest group that any directory has known. Refusing every range without a group would be stricter, but former members
keep the only copy of a discarded range without a slot. So a stray record still supplies the range of its own group, and the rollback there has what was found.

Test: `TestStrayRecordSuppliesOnlyTheRangeOfOneGroup`.
