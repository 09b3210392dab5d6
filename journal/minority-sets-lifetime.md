# A minority of slightly wrong clocks set a put's lifetime (core find 2)

**Found by** a model tester of the core, on real processes. Three of seven members were 8 s behind. `PUT ?expires_in=5` returned 200 with an expiry that had
passed, and had replaced a live value: 7 of 40 puts, and 20 of 20 in a group of 64 whose 28 wrong clocks were the nearest.

**Cause.** There were three rules for time. Reads needed a majority. Time queries took a median within 2 s, or within 10 s after all members were asked. Writes took the median of
their first quorum if it was within 10 s, and a send took any median by which its record was live. In a quorum, a minority of the group can hold the median.

**Fix.** The votes prove an interval: a majority is at or after its start, and a majority at or before its end. Everything follows from that, as `spec/expiry.pml` checks.

- A record is live only if it expires after the end, and expired only if it expires by the start. That is the rule of reads. In between, a write is unavailable, not invalid.
- The network time is the end. So no minority shortens a lifetime, even beside absent members and a wrong local clock.
- If the interval exceeds 2 s, a prepare asks the other members and waits up to 0.6 s, as a time query does. A send does so only if the interval contains an expiry.
- A guessed expiry must fit the measured time to 1 s. The tolerance had grown with the disagreement.

**What failed.**

- Waiting alone left the lifetime 7 s off in a group of 64: the leader of a write stops at a quorum, so the client must ask the rest.
- Requiring a majority for "live" at the send failed `TestMembersWithFastClocksDoNotBlockAPutWithALifetime`: two fast clocks and two absent members of seven would turn a stored value
  into an unknown outcome. After the wait, such a send follows the time of its prepare plus the local clocks. Only a pause of all of them misleads it, as one after the last vote always can.

**What remains.** Fast clocks beside absent members extend a lifetime, and advance `GetNetworkTime`, by up to 10 s: `TestKnownBugFastClocksBesideAnAbsentMemberExtendALifetime`.
Three votes for t and three for t + 8 s fit both true times, so an answer is wrong in one of the two runs. The local clock cannot break the tie, because the writer may be one of the wrong members.
Refusing every interval over 2 s was rejected on paper. The interval includes the time between the votes, so slow links could never write a lifetime, and neither could a small group whose clocks differ by seconds.

**Cost.** No format changes. Where the clocks of a quorum differ by over 2 s, a prepare that needs the time takes one more round trip to the other members, or 0.6 s if they do not settle it.

**Tests.** `TestMinorityOfWrongClocksSetsNoLifetime`, `TestSlowClocksBesideAnAbsentMemberShortenNoLifetime`, `TestMinorityOfWrongClocksDecidesNoAbsoluteExpiry` and
`TestMinorityOfSlowClocksHidesNoEndOfALifetime` failed before the fix. The last two show the tester's leads.
