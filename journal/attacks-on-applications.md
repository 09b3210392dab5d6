# A second independent test of inboxes, accounts and the interfaces

The tester is a model that wrote none of the code. It read the code behind each promise, and then ran real processes on tmpfs.

## What broke

| Finding | Fix | Test |
|---|---|---|
| **Wrong answer.** The promise check saw one client read a blob as "expired" and then as "not found". A failed time query counted as "not expired"; the peer was probably shutting down. An earlier measurement could do the same | Unavailable without the time. The client remembers the latest expiry that it has reported | `TestAbsentBlobIsUnavailableWithoutTheNetworkTime`, `TestAbsentBlobStaysExpiredAfterAnEarlierNetworkTime` |
| `Secret.Derive("cipher")` was the parent's AES key, and `Derive("seal")` the seed of its private key. `%#v` and slog's JSON printed a `Secret` | Purposes have a prefix | `TestDerivedSecretIsNoKeyOfItsParent`, `TestOutputOmitsTheKey` |
| A lower capacity made an inbox of over 512 honest entries incomplete. It could not be raised again, and the documented remedy would drop them | `ErrQuota`. Appends during that call can still cause it | `TestLowerCapacityMakesNoListingIncomplete` |
| A device that polled a lock with `IfAbsent` reserved the name, and the holder's renewal took 3.6 s (simulated) | Such a write reserves nothing. A custom precondition still does | `TestDeviceThatWaitsForAbsenceDelaysNoRenewal` |
| `DiscardOverflow` drops the saved entries of honest strangers too, which only the journal said | Documented. Nothing tells them from the flood | |

## Lookups without a result were the runner's

`roster.toml` with 200 real peers had 87. On four cores its 60,000 first reads take a minute, so 20,000 watches report a timeout at once. The runner then handled 2,400 events a second, and fell 10 s behind.

| Change, each added to the previous | Unanswered, one run each |
|---|--:|
| None | 199 |
| Replies carry their send time, and the runner waits for them while its own timers are late | 11 and 1 |
| Watches report from a queue, so that a full pipe cannot stop a peer's event loop. A wrong guess, removed | 63 |
| A lookup that the runner issues late keeps the whole margin for its reply | 0; the scenario passes |

The remaining ones were all due at the start of the backlog. The load generator schedules each lookup from the previous one, so it had issued them after their deadlines.
The unit test had shown exactly that, and I had first changed its fake instead of believing it. It is `TestBacklogOfTheDriverNeitherCausesNorHidesAnUnansweredLookup`.

In the first 20 s of that warm-up, 461 of 552 lookups were unavailable, while about 900 reads of watches succeeded each second. From the code: a lookup waits behind up to 192 first reads of its own client, and yields to them after
a quarter of its shorter timeout. If all reads of watches yielded instead, a busy client's watches might become unavailable.
So only those yield that have no state to withdraw. In `TestLookupsPassTheFirstReadsOfWatches`, the failed lookups fell from 22, 27 and 21 of 40 to 0, 1 and 5 (simulated, seeds 0 to 2). The watches had 1,140 to 1,510 of 2,400 states after 20 s, against 1,040 to 1,430.
A tester then starved ten new watches for 47 s with 400 concurrent lookups, so those reads now get one grant in four.

## What held

Go, HTTP, JavaScript and the command appended, listed, acknowledged, updated one counter, copied large values and read an account whose devices were revoked. The limits changed in bursts, `DiscardOverflow` ran without a flood,
and `pollen update` was killed at random. Two peers were killed or paused every 9 s, and half of them every fourth time.

| Real peers | Calls | Incomplete listings with entries | Saved updates | Violations |
|---|--:|--:|--:|--:|
| 16 in groups of 8, 100 s | 5,333 | 88 | 894 | 0 |
| 64 in one group, 90 s | 2,683 | 66 | 148 | 0 |

The checker found each of seven planted faults: a lost, duplicated, revived and forged entry, a lost update, a changed large value and a revoked device's record.
During the bursts, 47 and 19 appends met a retired generation and ended with an unknown outcome, as designed. These runs had no colluder and no flood, and I only read the eviction of HTTP clients.
