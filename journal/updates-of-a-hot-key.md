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

**Open.** `Update` retries at once and is not fair, so a slow device can still lose for its whole timeout. The control record of an account is still read through aggregators.
