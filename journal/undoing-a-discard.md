# A mistaken discard was final (the remedy for N6)

**Found by** a model tester of the operator's tools: a partition passed for a loss, and the records of a running group were discarded. Its members kept their copies, but no reset could serve them.

**Cause.** The era could only rise, and it also decided which records are valid.

**Fix.** With [two numbers](two-era-numbers.md), `ring reset --archive FILE --undo-discard` lowers the first valid era. Writes since the discard have a later era, and stay. No other reset lowers it.

| Which era becomes valid? | Result |
|---|---|
| That of the archive's group | Rejected: former members soon join the new group, or belong to none, so their directories do not show it |
| One discard back at each run | Rejected: a rerun would undo an earlier, intended discard |
| The one in force for the archive's newest record from before the latest discard | Chosen. An archive without such a record is refused before anything is signed |

An interrupted run that is repeated without the flag signs the higher era again, since the discarded keys would otherwise read as absent.

**Limits.** An inbox that was created again covers its old entries, and an account that was created again rejects its old names. After a mistaken rollback, former members delete their copies
as before: keeping them would keep a copy of each range for ever after every move.

**Tests.** `TestOnlyTheOperatorUndoesADiscard`, `TestUndoKeepsAnEarlierDiscard` and `TestInterruptedUndoReportsNoDiscardedKeyAsAbsent`. On 14 real peers, the tester's partition discarded 20 keys,
and an export of three old members' directories brought them back, except one that kept its later write.
