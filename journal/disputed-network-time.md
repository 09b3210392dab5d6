# Writes while the members' clocks disagree

A model tester of the expiry changes found two faults, both in a group of 4 with one clock an hour fast.

**A failed put replaced a later deletion.** With another member offline, the median had no majority, and the writer followed its own fast clock without a limit. A sequence is
limited by the median in that case too: with at most f wrong clocks, that lies between two correct ones. Limiting it to the disputed interval would not help, because that reaches the
wrong clock. Test: `TestDisputedTimeStillLimitsTheSequenceOfAFastClock`. Cost: if most of the answering clocks are fast, names get ahead even with a correct writer.

**Every put with a lifetime timed out** if the member that could settle the dispute had a round trip of 800 ms. Each query waited 600 ms for it, and the next began with no votes. Each repetition
doubles that wait, up to 2.4 s, for a read's expiry check too. The timeout's error says that the clocks disagree. Test: `TestDistantMemberSettlesADisputedTime`.
