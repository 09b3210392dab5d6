# A failed put replaces a later saved write (U13)

Four model testers (of histories, clients, storage and clocks) found it independently. A put reached one member and failed. Seconds later the name was
written or deleted, and that was saved. When the member returned, repair spread the failed put: 4 to 7 of 12 names reverted.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| Each put added a random step of up to 1 s to the stored sequence. Above two puts a second, the name ran ahead of the clock, and both writes were "stored + random" | The step takes at most half of the room up to 750 ms ahead of the clock | `TestOtherDeviceOutranksAFailedPutAfterABurst` |
| The sequence reached the disk only after the write had failed, without a sync, and `Close` did not wait | Each write waits for a durable file before its first send, and fails unsent without one. The file goes when a quorum holds that or a newer version | `TestPutAfterACrashOutranksTheInterruptedOne`, `TestWriteIsNotSentUnlessItsSequenceIsDurable` |
| The file was skipped or deleted if the clock had passed it | No clock decides that | `TestSequenceFileExistsOnlyWhileItsWriteIsNotStored` |
| A refused record of a future era overwrote the remembered sequence (a tester's lead) | Sequences are kept by key and era | `TestRefusedFutureEraDoesNotHideAFailedPut` |

Smaller steps make ties likelier, and a tie fails a put. So the low 7 bits of a client's sequences are a random residue, which it draws again after a tie. Two clients with
different residues never tie (`TestContendingDevicesChooseDifferentSequences`).

A model tester of this fix found 2 failed puts in 2,000 overlapping pairs, on names that a clock with an error of 1 s had just written: the steps there were narrow. I widened them, and
later replaced that by the wait below, which left 1 tie in 128 for two new clients on a hot name. With ballots, a lead is harmless again. So a put that follows another device's write draws from at least
32,768 numbers (`TestOverlappingPutsOfNewClientsOnAHotNameBothSucceed`), and a name that several devices write over 15 times a second uses ballots. Signers without ballots keep the narrow steps.

**Open:** two puts can still draw one number, where 770dcd6 had 1 in 2^18 (`TestPutSucceedsIfAnotherDeviceHasDrawnItsSequence`). With ballots, it takes three overlapping writes, and is then at most 1 in 1,024. They fail, and a retry settles it. On paper, members that ordered a tie by hash would
report two records of one sequence as saved, a second signature could show a reader the two values in turn, and a ballot for every put would double the keys.

I rejected one high-water mark for all names. It needs fewer syncs, but one write with a fast clock would move every name ahead.

A model tester of the core later showed the missing sync with a real power loss of an ext4 image. Its script passes with this fix.

## Names that are ahead

One write of a device with a fast clock also took a name ahead, for as long as the clock was fast. So a writer limits its clock to 4 s around the network time. I first skipped that
query for 10 minutes after the clock had fitted, and a model tester showed that a paused machine then wrote with its old time (`TestPutAfterAPauseOutranksAFailedPutOfAnotherDevice`). That fix waited for a membership bug which its random draws exposed. Replacing the clock with the network time would have been simpler, but votes have whole seconds, so two clocks that
agree would have needed two seconds instead of one. Test: `TestWrongClocksDoNotReorderAFailedPutAndALaterOne`.

A model tester then showed that those 4 s suffice: right after a fast device's write, the failed put of one correct device outranked the later deletion of another. So a writer waits for its
clock if the name is ahead by up to 9 s (`TestOtherDeviceOutranksAFailedPutJustAfterAFastClock`). A first limit of 5 s covered one wrong clock, and a model tester showed that slow writers after a fast one need both sides. Cost: a put within seconds of a faster clock's write takes up to 9 s longer, or fails unsent
with a shorter timeout. A model tester of that wait found that one device with a wrong clock waited for its own writes from 40 puts a second, because its limited clock advances in whole seconds. A lead of 100 ms
causes no wait (`TestBurstOfADeviceWithAWrongClockWaitsForNoClock`), which covers about 200 puts a second (computed). From 250 ms, a write a second later would not be sure to outrank it.

## Ballots

The wait does not help a name that is ahead because the application chose its number, or 770dcd6 wrote it (`TestOtherDeviceOutranksAFailedPutOfANameThatIsAhead`).
No choice of numbers fixes that. Let the stored sequence K be L seconds ahead. The second device cannot see the failed write, so each writer's number depends only on K and the time, and each
second needs its own range of numbers. A second after the clock has passed K, a write must follow the clock and outrank them all, so L ranges share 256,000 numbers. For an hour that leaves
71 numbers for each second, and for three days less than one. Two writers in the same second then tie, which fails a put. Options:

| Option, on paper | Why not |
|---|---|
| Step to the next number that equals the clock modulo 12 days | Still wrong when the clock passes K, and each write of a slower clock costs 12 days of the era |
| Write twice, the second time above every possible failed write | A concurrent put can land between the two, so one put takes effect twice |

So the put stores its number in a [ballot](conditional-writes.md) before it sends the record, and the next writer reads that. `spec/ballot.pml` models it. The clock reaches the name one day, and a writer
then reads no ballot. So a write with a ballot takes a step of at most 1,024, or 1 after its own, and one without takes at least 4,096: that covers failures of three devices in turn, each with hundreds of retries
(`TestPutWithoutABallotOutranksAFailedOneAsTheClockReachesTheName`). The JavaScript client signs the ballot that its peer proposes, and Go has `ProposeSequence`.

At first every ballot took the very next number, and had to be the highest. A model tester showed that a near device then starved a far one (`TestNearDeviceStarvesNoPutOfAFarOne`). So an unconditional put proceeds below a
higher ballot, and its random step avoids a tie.

A model tester of clients found four faults in the wait and the limit:

| Fault | Fix | Test |
|---|---|---|
| A device that was 5 s fast and wrote every second made 28 of another's 40 puts time out, because each queued put waited again | A ballot replaces the wait, which remains for signers without one, and for a ballot whose range does not answer | `TestDeviceWithAFastClockDelaysNoPutOfAnother` |
| The wait was added to a network time of whole seconds, so two equally slow clocks got different limits | The writer measures again after the wait | `TestSlowClocksKeepTheirOrderAfterAWaitForTheClock` |
| A clock that stepped during a put was not limited | The clock is read together with the put's own time query | `TestClockStepDuringAPutDoesNotTakeItsSequenceAhead` |
| Two clocks that agreed and were 10 s fast got different limits from two quorums of skewed members | A writer whose clock is beyond the limit uses a ballot. A clock that another quorum might accept is not limited | `TestClocksThatAgreeKeepTheirOrderBesideSkewedMembers` |

That last fix is the dearest. In 400 simulated seconds of `calm.toml` with 130 peers, quorum reads and five times its writes, where about a third of the clocks are that wrong, it raised a write from 517 / 960 ms to
570 / 1,380 ms at p50 / p99, and the mean upload by 4% (one run each). The names of such devices get one more key. I first spared a writer whose votes agreed, and a model tester showed that those of another quorum need not (`TestClocksThatAgreeKeepTheirOrderIfOnlyOneQuorumSeesASkew`). The disagreement is estimated from one quorum, so members
that it lacks can exceed it. My first margin left out the rounding of the votes, which the test showed once its timing had moved. The alternative, to wait out the disagreement before each send, would cost those devices seconds.

A model tester of ballots found three more:

| Fault | Fix | Test |
|---|---|---|
| A fast device stored only its ballot. The next writer followed that and failed, and a third, who saw no lead in the name, lost to it | A writer follows a ballot that is ahead only once the name or its clock has, which can take 9 s | `TestFailedPutInheritsNoLeadFromTheBallotOfAFasterClock` |
| A signer without ballots waited again for each version that a watch of its peer delivered | Only the versions known at its read count | `TestWatchDoesNotProlongTheWaitOfAReservation` |
| With a dead member and a wrong clock in a group of four, each put waited 0.6 s for more votes on the time | A local clock that fits the disputed median suffices | `TestPutWithACorrectClockWaitsForNoDeadMemberBesideAWrongClock` |

The first of those waits [held the write window](wait-holds-write-window.md).

The wait remains only because a signer that stores no ballot has nothing else. Deleting it would bring back the lost deletions for those, and keeping it costs them timeouts beside a fast device.

A put could also [inherit the lead of a failed record](inherited-lead.md).

**Open:** a failed write without a ballot, on a name that is far ahead or that it takes far ahead (`TestOtherDeviceOutranksAFailedWriteThatIsAheadWithoutABallot`). Its writer is 770dcd6, or an application that
signs by itself. It leaves no trace that a quorum must find, so the argument above applies, and the small step of a ballot usually loses to it. Without a ballot, two equally wrong clocks
also keep their order only after the disagreement of the members' clocks.

A model developer then made the call for a number without a ballot fail on a name that is over 9 s ahead. Seven passing tests failed, among them `TestSignerWithoutABallotOutranksAFailedPutWithOne`. That call is the only one
that programs and the JavaScript client of 770dcd6 know, so one write of a clock that was a day fast would block their name for a day. The bug would also remain for an application that chooses its numbers itself: a peer cannot refuse
its record for a lead, because that is also how a saved record is published again. It was not kept. A put whose [ballot is refused](put-without-its-ballot.md) fails.

## Cost

With a data or cache directory, each write of a name creates and removes an empty file, and waits for two syncs, which concurrent writes share. A directory that
is read-only, full or hung fails those writes; the command line then names `--cache-dir` in its hint. Each put also queries the time, beside its read; concurrent puts share that.

A put of a name that is ahead makes one more read and one more write, needs the ballot's range, and adds one permanent key for that name.

The median of 500 sequential HTTP puts rose from 3.4 ms (3.1 to 3.7) at 770dcd6 to 4.3 ms (3.9 to 4.5) at 683a240. That is three alternating runs of four real peers on one idle
machine, and includes all other changes between those commits, but not yet the time query of every put. A disk with slower syncs pays more.
