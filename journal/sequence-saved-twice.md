# Two records with one sequence are both saved (U20)

A model tester of histories and a model's design review found it. B reaches one member and fails. A, with the same sequence and a lower hash, is saved. Repair orders by hash,
so B replaces A, and a second publish of B finds it at every member and is reported as saved.

## The first fix

A store marks an entry that has replaced another with the same sequence, and its member refuses to acknowledge that record. The publish fails as superseded, with an
unknown outcome. Test: `TestRivalOfASavedRecordIsNotReportedAsSaved`. Cost: one more index lookup for each stored record, and a tied record cannot be repeated; write a higher sequence.

That mark did not reach new members, and a restart after a compaction lost it. Members without it hold exactly what they would hold had B alone been saved, and then a repeated publish of B must succeed.
So evidence of the tie has to travel.

| Option, on paper | Why not |
|---|---|
| Acknowledge only a record that is new to the member | A retry after a lost acknowledgement, or after repair, could never succeed |
| Let repair keep the first record | Stores would not converge, and a merge needs a total order |
| Copy the mark with the record | A faulty source can drop it unless checkpoints cover it |

## The attempt that was undone

A model developer built the remaining option in 90 lines. A store that meets two records with one sequence keeps the winner with the loser's signed header. That record has a version above both,
and neither plain record covers the other, so a merge fetches both, and a member signs no checkpoint that drops the evidence. Members refuse to acknowledge such a record.

Among new builds it worked: the test above passed through seven handoffs. Beside 770dcd6, on real processes, it caused worse bugs:

- A client of 770dcd6 could not decode the record, and got "unavailable" for the key.
- A peer that was rolled back refused its whole store as that of a newer release.
- By reading, a peer of 770dcd6 cannot take over a checkpoint with such a record. So any owner, with one tie in each range, could keep all old peers from voting, and stop a network that is half upgraded.

A capability would delay the first such record, and a separate entry for the evidence would spare old readers. Neither removes the records again, so a rollback of the release would still lose every range that has one.
That leaves a new datagram version, and a stop of all peers. We did not take that step for what it gains, a status code: B is by then the latest version, and durable.

## Evidence beside the record

A second model developer kept the evidence out of the versions, digests and checkpoints. A store that replaces a record in a tie keeps the loser's signed header in a state blob, which 770dcd6 ignores. Each repair session
sends up to four such headers to its partner, in a new message kind. A member that holds the winner verifies the header, and keeps it too. A faulty source can withhold it, but the next partner brings it.
It is deleted when the winner is replaced or has expired.

`TestRivalOfASavedRecordIsNotReportedAsSavedByNewMembers` failed before, and passes. internal/store/rival_test.go and internal/statesync/rival_test.go cover restarts, the limit and forged headers.
On real processes, the second publish got 409 after all four members had been replaced, and a repeat without a tie got 200. A client of 770dcd6 read the key, and so did everyone while all eight peers were rolled back to it in turn.

**Cost.** While a range has such a record, each member sends one more datagram in each session, every 10 s. A store keeps at most 1,024 headers. The winner of a tie cannot be published again even if it is the one that was saved,
because one member's evidence reaches all.

**New members.** They got the evidence only after a few sessions. So a member that supplies a contested record to a copy, merge or repair sends the rival's header with it, and the receiver keeps a header that arrives first.
`TestRivalsArriveWithTheirWinners` failed before. That costs one more datagram for up to four such records.

**Open.** A quorum without the evidence still acknowledges B (`TestRivalOfASavedRecordIsNotReportedAsSavedByMembersThatHaveJustCopiedIt`): members of 770dcd6, stores at the limit, and for a few sessions new members whose supplier
was one of those, was faulty or had only ever held the winner, or whose datagram was lost. A model tester showed the third case on real processes: with 100 ties and a new member every 5 s, 3 to 6 winners were still reported as saved,
against 5 to 6 before. So that fix helps only once the suppliers know of the tie. To close it, a takeover would have to wait for the evidence of a quorum, which members of 770dcd6 never send.

## No rule keeps B from replacing A

Take 64 members, of which 22 honest ones hold A and 21 hold B. The 21 colluders may have acknowledged A, which is then saved. Now let one more honest member hold B instead of A, so that they may have saved B.
A handoff hears only 43 members, so it cannot tell these two cases apart if that member is slow. Acknowledgements are authenticated only to the writer, so no member can prove a quorum.
Keeping the saved one therefore needs a signed quorum for each write, or a second record that the owner signs after the first is saved.
