# A superseded write becomes the latest version (U19)

A model tester of forks found it. Sequence 30 was on f + 1 members, and a publish of sequence 20 failed as superseded, without an unknown outcome. Those members
left, the others were recovered, and sequence 20 was the latest version.

The writer took f + 1 holders of the newer version as final. That holds for later quorums, but a recovery starts from a majority.

The outcome is known only once a quorum has the newer version on disk: either a quorum refuses the write as superseded, or the writer stores the newer
version at a quorum itself. I first planned only the former, but then one lagging member in the quorum made an ordinary stale publish "unknown". The writer
writes back only a version that every read finds anyway, so it promotes no hidden failed write.

Test: `TestSupersededWriteHasAKnownOutcomeOnlyIfAQuorumHoldsTheNewerVersion`. Cost: one more write, if a member has accepted the stale record.
