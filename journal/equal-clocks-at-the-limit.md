# Equal clocks on both sides of the 4 s limit lost their order

**Found by** a model tester of clients, on real processes. Two devices were 5 s fast, and 3 of 7 members 2 s. One device's put failed, the other deleted the name 1.1 s later, and 3 to 7 of 12 deletions reverted. 770dcd6 has no limit, and passed.

**Cause.** The limit of a clock and the need for a ballot began at the same error. The first device measured just under 4 s, kept its clock, and stored no ballot. The second measured more against another quorum, whose votes agreed.
It was limited to a lower time, and found no ballot to follow.

**Fix.** If the votes deviate by at most 3 s, a ballot is needed from an error of 2 s. That keeps the order for all members whose clocks agree to within 2 s. Where they deviate more, each quorum that sees it widens its limit instead.
The error of a fast clock counts from the start of the query, so that a slow link causes no ballots.

**Test.** `TestClocksThatAgreeKeepTheirOrderAroundTheirLimit` sweeps the error from -9 to 9 s, and failed before. The tester's script passes with both kinds of read.

**Cost.** In a group with good clocks, a device that is 1 to 4 s wrong can use ballots: two more round trips, a second range, and one more key for each name.

**Open.** One quorum can see a wide deviation and the other none (`TestClocksThatAgreeKeepTheirOrderIfTheMediansOfTwoQuorumsDifferWidely`). That needs 22 members of 64 whose clocks are wrong by over 2 s in one direction, nearly all others exact,
and two devices that share the error of those 22. A ballot whenever the median is that uncertain would close it. But with the clocks of the scenarios, which are spread over 5 s in both directions, nearly every put would then store one, which doubles the keys (computed).
A threshold of 2 s at any deviation would have raised that share from 36% to 68% (computed), and closed nothing more.
