# Equal clocks on both sides of the 4 s limit lost their order

**Found by** a model tester of clients, on real processes. Two devices were 5 s fast, and 3 of 7 members 2 s. One device's put failed, the other deleted the name 1.1 s later, and 3 to 7 of 12 deletions reverted. 770dcd6 has no limit, and passed.

**Cause.** The limit of a clock and the need for a ballot began at the same error. The first device measured just under 4 s, kept its clock, and stored no ballot. The second measured more against another quorum, whose votes agreed.
It was limited to a lower time, and found no ballot to follow.

**Fix.** If the votes deviate by at most 3 s, a ballot is needed from an error of 2 s. That keeps the order for all members whose clocks agree to within 2 s. Where they deviate more, each quorum that sees it widens its limit instead.
The error of a fast clock counts from the start of the query, so that a slow link causes no ballots.

**Test.** `TestClocksThatAgreeKeepTheirOrderAroundTheirLimit` sweeps the error from -9 to 9 s, and failed before. The tester's script passes with both kinds of read.

**Cost.** In a group with good clocks, a device that is 1 to 4 s wrong can use ballots: two more round trips, a second range, and one more key for each name.

## Wider deviations

One quorum can see a wide deviation and the other none: 22 members of 64 are wrong by over 2 s in one direction, the others are exact, and two devices share the error of those 22. A model developer built two rules, and
simulated 400 s of `calm.toml` with 130 peers and five times its writes, whose clocks are spread over 5 s in both directions (one run each):

| A writer also stores a ballot if | Write, p50 / p99 | Mean upload |
|---|--:|--:|
| Never | 533 / 1,240 ms | 10.1 kB/s |
| Its votes deviate by over 2 s | 949 / 1,560 ms | 11.0 kB/s |
| A majority may agree to within a second, on a time that is over 2 s from its clock | 558 / 1,240 ms | 10.1 kB/s |

Both close that case: `TestClocksThatAgreeKeepTheirOrderIfTheMediansOfTwoQuorumsDifferWidely` failed before. The first makes nearly every put of such a network store a ballot, which doubles its keys. Each put then needs two ranges,
fails where the second is full, and starves `If-Match: *` if it is frequent. And it pays that where the bug cannot occur, because no quorum of evenly spread clocks agrees. The second was kept. It needs 12 equal votes among 43.

**Open.** A quorum sees no deviation from 23 equal clocks on, which another may miss almost entirely. So the order can still fail if 23 to 32 clocks agree, and 22 others are wrong in one direction
(`TestClocksThatAgreeKeepTheirOrderIfNoMajorityOfMembersAgrees`). Only the first rule covers that.
