# A read that spans a recovery waits until its timeout

A model developer found it while writing the expected failure of K18. After 6 of 16 members had crashed, the range served again within 28 to 32 s, but a read that had begun before
stayed at "10 usable votes" for its whole timeout of 5 minutes (4 of 4 choices of victims, on virtual time).

A call keeps its useful votes, and asks only the other members again. All of those were dead, so none could name the new configuration. A call with more than f votes searched for a
newer route only once, which was before the recovery. It searches every 10 s, and the same reads end after 33 to 36 s.

Test: `TestReadWithTheVotesOfAllSurvivorsFollowsARecovery`. A write in the same test ended without the fix.

Cost: one route search in 10 s for a call without a quorum. A call with the default timeout sends what it sent before, so one that begins in the last 10 s of the outage can still fail.
