# Updates of a hot key starved

**Problem.** In `TestUpdatesOfAllInterfacesBesidePutsAndKilledPeers`, five devices update two names on 10 real peers. Most series of updates had calls that used their whole timeout of 10 s. With cad29df1, the p99 of each was 3 to 7 s (two runs, tmpfs, a busy host).

**Wrong guesses.** A dead write leader, the stall brake, and a backoff that an outage had inflated. The p99 of puts was about 2.6 s with both builds, and logs showed no backoff over 0.7 s and no quorum call over 5 s.

**Cause.** A log of all calls showed reads of 300 ms without a vote. The retries had made the key hot, so some devices read through an aggregator. Their base was always outdated beside the devices whose reads took 2 ms.

**Decision.** A conditional write reads its base from the members, as it already did for the highest promise. That at most doubles the reads of writers at the members of a hot key.

| Series of updates whose p99 is about 10 s, of 10 | Runs |
|---|---|
| cad29df1 | 0, 0 |
| Before | 6, 8, 8, 9, 8 |
| After | 1 |

`TestConditionalWriteReadsAHotKeyFromTheMembers` fails without the change.

## A distant device never won

A conditional write that finds another in progress yields, and leaves no trace. So a near device never learned that a distant one was waiting, and changed the name between each read and fence of that one.

| Option | Verdict |
|---|---|
| The loser forces its fence | The winner's running write gets an unknown outcome, and the loser's base is outdated anyway |
| Writers pause after a run of successes | Slows a device that has no rival |
| Wait for every promise without a record | Each crashed put would delay the next conditional write by seconds |
| **The loser stores a marked promise, for which the others wait up to 3 s** | Built. Members are unchanged, and it looks like a put that crashed, so no model changes |

It does so after two losses in at least a second, in the layer that all interfaces share, so an HTTP loop of `GET` and `If-Match` gains too.

| Simulated, 2 minutes without a pause, one seed; delay of each device, ms | Updates before | After | Longest update before; after, s |
|---|---|---|---|
| 5, 100 | 2,050, **0** | 1,526, 45 | Never; 2.6 |
| 5, 5, 5, 100 | About 950 each, **0** | About 555 each, 45 | Never; 2.6 |
| 5, 5, 60, 100 | 1,370 each, **0, 0** | 550 each, 44, 40 | Never; 4.7 |
| 20, 20, 20, 20 | 816 in all | 778 | 4.1; 2.0 |

No update failed. The price is the time in which the near devices wait: 23 to 57% of all updates.

**Open.** A peer cannot reserve for a record that is signed elsewhere, as with the option `key` in JavaScript. The control record of an account is still read through aggregators.
