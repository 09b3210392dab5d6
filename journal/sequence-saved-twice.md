# Two records with one sequence are both saved (U20)

A model tester of histories and a model's design review found it. B reaches one member and fails. A, with the same sequence and a lower hash, is saved. Repair orders by hash,
so B replaces A, and a second publish of B finds it at every member and is reported as saved.

## Partly fixed

A store marks an entry that has replaced another with the same sequence, and its member refuses to acknowledge that record. The publish fails as superseded, with an
unknown outcome. Test: `TestRivalOfASavedRecordIsNotReportedAsSaved`. Cost: one more index lookup for each stored record, and a tied record cannot be repeated; write a higher sequence.

## Open

The mark does not reach new members, and a restart after a compaction loses it (`TestRivalOfASavedRecordIsNotReportedAsSavedByNewMembers`). Members without it hold exactly what
they would hold had B alone been saved, and then a repeated publish of B must succeed. So no rule of the client or the member can fix the rest.

| Option, on paper | Why not |
|---|---|
| Acknowledge only a record that is new to the member | A retry after a lost acknowledgement, or after repair, could never succeed |
| Let repair keep the first record | Stores would not converge, and a merge needs a total order |
| Copy the mark with the record | A faulty source can drop it unless checkpoints cover it |
| Keep the loser's signed header beside the winner | Correct, and the one left to build. It changes the formats of the log, of transfers and of checkpoint hashes |

None of them keeps B from replacing A. That needs agreement for each key.
