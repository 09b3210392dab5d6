# A watch asked for the time without a pause

**Found by** a model tester, by reading. While a group's clocks had no majority, a client that watched an expiring value repeated its time query for as long as that lasted.

**Cause.** [The repetition of a failed query](expiry-majority.md) had no delay.

**Fix.** It waits 1 s, and twice as long after each further failure, up to 5 minutes.

**Test.** `TestWatchBacksOffWhileTheClocksHaveNoMajority`.

**Cost.** Until the next query, a watch learns of an expiry by its periodic check, within about 35 s, and reads each pushed expiring value from a quorum.
