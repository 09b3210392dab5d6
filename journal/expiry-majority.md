# Wrong clocks decided expiry and erasure (K8)

**Found by** reading, when [the expiry rule](expiry.md) was written. A model tester of the core then showed the erasure and the blocked transfers on real processes.

**Symptom.** 22 members decided whether a value had expired. So 21 colluders and one honest member with a wrong clock, or 22 wrong clocks alone, could hide a live value or
return an expired one. The same 22 were the median of a quorum, which set the lifetimes of puts and erased values for good: 3 fast clocks of 7 emptied all stores.
Newcomers with correct clocks then rejected the erased records, and never finished their copy. So did a member with a slow clock whose group had no quorum without it.

**Cause.** The rules looked for one honest vote, but an honest member can have a wrong clock.

**Fix.** No minority decides anything about the time. `spec/expiry.pml` checks the first two rules.

- "Live" and "expired" each need 33 votes. If a quorum disagrees, the client asks all members, waits 0.6 s, and asks anew until its timeout.
- A median counts only if the absent members could not move it far. Of the reported times, the 33rd lowest and the 33rd highest must be within 2 s, or within 10 s after all were asked.
  That holds for lifetimes, for erasure and for the wall time that signers of certificates survey.
- A peer accepts a record without its value by a measured time, or once a majority of the sources has supplied erased records that expire no earlier. Just after a measurement has failed,
  f + 1 sources or its own wall clock suffice, because a group has no quorum to measure with until its members have caught up.
- After a step of its wall clock, a peer erases nothing until it has measured again. Corrected clocks would otherwise have erased new values for another 15 minutes.
- A watch repeats a failed time query. It had kept its timers on the local clock, and delivered no expiry (`TestWatchDeliversTheExpiryAfterAFailedTimeQuery`).
- A member votes on expiry by its clock alone, so a value that was erased too early is unavailable, not expired. The read of a put ignores expiry, so the owner can write it again.

**Wrong first design.** Counting the suppliers of each record would have fetched every erased record 33 times. An erased record is a claim about the time, so one number for each source suffices.

**Rejected: 43 equal votes**, as the review proposed. That is safe up to 42 wrong members, but one wrong vote among the first 43 costs each read of an expiring record a second round.
21 lying colluders and one crash would make all those records unavailable, which `TestColludersThatDenySavedVersionCannotMoveItsExpiry` forbids. A majority is safe up to 32, and available up to 31 wrong or absent members.

**Rejected: one tolerance of 3 s.** The scenarios' home clocks are spread over 10 s, so a bare quorum's interval is about 6 s wide, and puts with a lifetime would have failed in every storm.

**Failed attempt.** With only the rule on sources, the tester's slow member still never caught up, although the simulated test passed. Its copy retried one supplier for ever. A copy proves nothing, so it
ends after three rejections. The merge that follows had a like fault: it asked the lowest slot again after each failure, even if another source had the record. It asks the source with the fewest failures first.

**A regression.** Every put had meanwhile begun to limit its sequence by the network time, so no put succeeded in a group whose clocks had no majority. Campaign seed 4 and `two_devices.toml` showed it.
That limit is optional: without a usable median, a put takes its own clock.

**Tests.** `TestCopyEndsDespiteRejectedRecords`, `TestMergeAsksAnotherSourceAfterAFailedFetch`, `TestMinorityOfWrongClocksDecidesNoExpiry`, `TestMinorityOfWrongClocksCannotMoveTheNetworkTime`, `TestExpiryAndTimeAreUnavailableWithoutAMajorityOfEqualClocks`,
`TestRangeWorksAfterAllClocksWereFast`, `TestMemberWithSlowClockCatchesUpOnErasedValuesWithoutAQuorum`, `TestMinorityOfFastClocksErasesNothing`,
`TestPeerWithFastClockTakesOverNoLiveRecordWithoutItsValue` and `TestMinorityOfWrongClocksCannotMoveTheSurveyedWallTime`.

**Cost.** No format changes. More than 10 dissenting votes among the first 43 cost a second query; `TestHoldersDecideExpiryWithoutCheck` had demanded none with f liars. While the clocks
straddle an expiry time and members are absent, a read waits until 33 agree. Without 33 agreeing members, expiring records and puts with a lifetime are unavailable: in a group of four, after one crash
and one wrong clock. A new member's first transfer of an erased record is retried once.

**What remains.** 33 wrong clocks decide, and can erase values: `TestMajorityOfWrongClocksDecidesNoExpiry` is an expected failure. A client has no other source of time, and that run equals one in which
31 clocks are wrong the other way, at a later time, in which the value must be reported as expired and erased. Only a trusted clock separates them. The reader's may be wrong by days. The supervisor's may be wrong or absent, and
a veto would let that one clock keep every expired value on all disks. So no fix keeps the other promises. A member with a fast clock that cannot reach a quorum can also take a live record from a colluder without its value, and then lacks that one copy.
