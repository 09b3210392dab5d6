# `If-Match` is not atomic (K11)

The project's study of [shared lists](shared-lists.md) lost 107 of 503 updates with `If-Match`, and the comment of `WithQuorum` recommended read-modify-write.

The check was a read, and any write could follow it. A peer runs the writes of each address one at a time, from the check until the write is stored, so conditional
requests through one peer lose no update (`TestConditionalWritesThroughOnePeerLoseNoUpdate`). The comment warns against the pattern.

## Across devices: ballots

A key is a register that keeps its highest version, and two such registers suffice for Paxos. The second one, the ballot, is an ordinary record under a derived name, so members
and formats are unchanged. The writer stores its sequence there, reads the name and checks its condition, writes, and reads the ballot again. If that is still its own, every
writer with a higher ballot reads after the write. Every lower one is outranked, even if it lands late.

`spec/ballot.pml` checks that for three writers, and finds a counterexample for each omitted step. Tests: `TestConditionalWritesOfTwoDevicesLoseNoUpdate` and internal/lookup/ballot_test.go.

Three real devices made 450 appends to one list, on four peers. With 770dcd6, 72 of 374 successful ones were lost. With ballots none of 241 was, and 17 had an unknown outcome. The result
was alike with certified reads, and with members of 770dcd6.

| Option | Why not |
|---|---|
| Write at the matched sequence plus 1 | The study tried it. At most one writer succeeds, but the loser can win by its hash in a repair |
| Members compare the base version (on paper) | The loser is on a minority, with an equal claim. Discarding it needs agreement for each key, and every merge of stores orders by version alone |
| A tombstone as the ballot (on paper) | Two writers of one sequence would sign the same record, and both get it. So the ballot has a random value, and has expired in order to take no quota |
| Sign again after a lost ballot, to learn the outcome (on paper) | An ordinary put can land between the two, and the write then takes effect twice |
| A random step for the sequence, as I first built it | The conditional write could then outrank an ordinary put that began up to 375 ms after it, and that it had not seen |

A model tester of this fix found two faults:

| Fault | Fix | Test |
|---|---|---|
| Writes whose ballot was in an unavailable range held the write window of their own range, and plain puts there took 8 s | The claim moves to the ballot's range meanwhile. It does not queue again, or all puts of a burst would finish last | `TestUnavailableRangeOfBallotsBlocksNoPutWithoutOne` |
| Through one peer, a failed conditional write of a signed record replaced a later successful one whose sequence had been taken first | A conditional signed record gets 409 below any sequence that the peer has read or sent | `TestWriteThatRequiresTheNewestSequenceFailsBelowAFailedOne`, `TestConditionalWriteOfASignedRecordBelowItsBaseFails` |

The next model tester found that this check also counted numbers that were only handed out, so the writers of a name that is ahead refused each other (`TestUnsentReservationRefusesNoConditionalRecord`). It also missed a failed
record with the same sequence and a higher hash (`TestConditionalRecordFailsBelowAFailedOneWithItsSequence`). The peer compares sent versions. After a restart it knows only their sequences, and refuses every tie. A third model tester found that this refused a number that was only reserved before the restart, so a reservation logs the number below its own (`TestReservationFromBeforeARestartServesAConditionalRecord`).
The next one showed that a conditional put then took exactly the reserved number, so a restart skips one more (`TestConditionalPutAfterARestartOutranksAReservation`).

## Cost

A conditional write makes five reads and two writes in sequence, where it made two reads and one write. It needs two ranges, and its name gets one more permanent key. A write whose
ballot is outranked between its last two reads fails with an unknown outcome. To make that rare, a writer that finds a ballot without its write first waits once. `If-Match: *` [timed out beside frequent puts](starved-conditional-write.md).

## Open

**Records that are signed elsewhere** (`TestConditionalWritesOfTwoExternalSignersLoseNoUpdate`). The peer can store nothing but the one record that it was given. Let A and B have the same base, and B
the higher sequence. B's peer passes its check, and its datagrams are delayed. A's peer sees no trace of B, as in a run without B, so it must succeed. B then reaches one member that missed A, and
repair spreads it. Only a trace from before B's send prevents that, and members store nothing that the owner has not signed. A ballot under a key that anyone can derive would let anyone block the name.

A model developer built the one remaining answer, a refusal of every signed record with a condition. That also removes the case that is atomic, all writes through one peer, which 770dcd6 documents:
`TestConditionalWritesThroughOnePeerLoseNoUpdate` failed. A peer cannot tell the two cases apart, and a signer that drops the header loses more updates. It was not kept.

**An ordinary put of another device** that chose its sequence first, and is stored after the conditional write's last check, is replaced unseen (`TestConditionalPutReplacesNoSlowOrdinaryPut`).
No fix keeps the other promises. Let the ordinary put P choose its sequence, and let its datagrams be delayed. The conditional write C starts a second later. It sees what it would see had P failed at one
member that it does not reach, so it must outrank P, and it succeeds. P's datagrams then arrive just before C's, or just after. P has three possible ends:

| End of P | Broken promise |
|---|---|
| It succeeds | This bug |
| It fails | Overlapping puts both succeed. Each plain put would also have to read a ballot after its write, and so depend on two ranges |
| It signs again, above C | A put takes effect at most once: a reader can see P, C and P again |

C has no better end. If it took the number just above its base, P would win, but so would a P that had failed an hour earlier. If members refused C above a version that it has not seen, one member that P has
missed would still store C, and repair would spread it. A read just before C's send would pass the test, and only shorten the window to one round trip.
