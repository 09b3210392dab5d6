# A failed put inherited the lead of a fast device's failed record

**Found by** a model tester of writes, on real processes. C's clock is 60 s fast, and its put reaches one member. A reads that record, and its own put fails too. B deletes the name 1.1 s later, and 8 of 8 deletions
reverted to A's value, although the clocks of A and B agree.

**Cause.** A stored a ballot, but B reads one only if it finds the name ahead. A assumed so because its own read had, although B could miss that one member.
The same held for a lead that A had from an earlier read, or from its own failed write.

**Fix.** A put takes a sequence ahead of its clock only just above a *confirmed* one, which so many members have reached that every quorum includes one. Otherwise it waits, as it did behind a lone ballot, until the name or its clock has followed.
The test of the newest version alone would starve a put beside a device that writes continuously. So the read yields the highest confirmed sequence, and versions from after the put's first read do not prolong its wait.

**Tests.** `TestFailedPutInheritsNoLeadFromAnUnconfirmedRecord` covers the three sources, and failed for each. `TestContinuousPutsOfAFastClockStarveNoOtherPut` fails if later versions prolong the wait. The tester's script passes.

The next model tester found that the wait covered only leads of 9 s, while a clock is not limited up to 16 s if one member's is far off. It covers 22 s, and the test has that case too. A larger lead is that of a write without a ballot.
A third one found that a put then waited behind its own peer's unused reservation on a name that was 11 to 22 s ahead. Skipping that wait [lost data](lead-of-an-unused-reservation.md).

**Cost.** A put within seconds of such a failed write waits for as long as that is ahead, usually under 9 s and at most 22 s, or fails unsent.

**Limits.** In that script C's own failed write then replaces the deletions, as it does without A: clocks that disagree are ordered only after 10 s. To shorten that, every put would have to read a ballot.
Colluders that vote for the record and later retract can make it look confirmed, if enough honest members hold it to make 22 with them.
