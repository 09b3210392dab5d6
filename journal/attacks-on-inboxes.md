# An independent test of inboxes, accounts and forgotten blobs

The tester is a model that wrote none of these features. It read the code behind each promise and then staged the weakest step. It also wrote the fixes, which nobody else has tested.
No entry was lost, revived or invented, and no revoked device was read or saved. What broke was availability, space, one setting and one HTTP answer.

## What broke

Simulated unless marked. The tests are in `internal/inbox/flood_test.go`.

| Finding | Cause | Fix |
|---|---|---|
| With 128 waiting entries of 1 KiB, no rotation ever ended. Acknowledgements were never freed, each took 5 s, and the limits could not be changed | A leader needs longer for a query of 16 KiB than its client waits, and the replacements add load. The tests had small entries or small groups | A query has the size of one record, and six run at once. A rotation goes on after its call |
| A stranger without colluders made an inbox unlistable, for ticket holders too | It gives each member 256 other entries, within that member's capacity. The listing had to fetch the whole sets of 43 members | The read rule applies to each key, with a quorum of its own. That listing takes 0.5 s. The model has one key, so it is unchanged |
| An inbox that takes over 10 s to fetch could not be listed, or acknowledged, at the default timeout | A failed listing kept nothing | The next one continues: 16,384 entries take five calls |
| One ticket could block all others (by reading) | 64 members × 64 entries is exactly the 4,096 of all tickets | A ticket counts for at most its capacity |
| New limits were saved and then undone | Another device's rotation signs the same floor, and the higher hash wins | A change gets a hash with the top bit set, and a rotation one without |
| A sender signed its acknowledged entries again beyond the capacity | A stored acknowledgement passed for the entry | It needs capacity |
| Acknowledgements that no rotation can free kept rotations due | They answer colluders' entries of a distant generation | They do not count |
| HTTP gave an `ETag` and a sequence for a blob that nobody had signed (real processes, found by CI) | The handler derived them from the address | It sends none |
| `account delete --yes` with any other key succeeded, and left the account (real processes) | It deleted the unused account of that key | "Not found" |
| `--ticket TEXT` failed for one ticket in 64, and so did `--stranger-capacity -1` (real processes) | A leading hyphen | Both are accepted |
| In the example, one message with a missing or expired file blocked the later ones for ever (by reading) | `receive` stopped at the first error | It goes on |

The first one was no property of inboxes. `Publish` had it too:

| 64 members at the default upload limit; seconds, three seeds | Queries of 16 KiB | Of 4.5 kB |
|---|--:|--:|
| `Publish` of 32 records of 1 KiB | 45, 45, 46 | 1.8, 1.6, 1.7 |
| `Publish` of 16 records of 4 KiB | 88, 107, 88 | 3.2, 2.9, 3.1 |
| `Publish` of 256 records of 32 bytes | 4.6, 3.8, 3.6 | 1.9, 2.0, 1.9 |
| Rotation of 32 entries of 1 KiB | 47, 45, 45 | 2.5, 2.1, 2.1 |
| Rotation of 256 | Over 200 | 12.4, 10.7, 11.4 |

`Publish` shows the gain of the size alone. With four queries at once instead of six, the last row is 14.0, 12.1 and 12.5. I first blamed the timeout, and let the rotation run for 5 minutes: it still failed.

## Not fixed

**Transfers merge the union of the members' items.** That is up to 64 times a capacity from one sender, and has no bound of its own with colluders. Above 65,536 items a listing fails for good. [Since fixed](overfull-inboxes.md).
Pruning single items in a handoff would not suffice, because repair spreads whatever three members hold. The cure is a listing of its own for each ticket, so that nobody has to fetch the strangers' entries.

Smaller ones: a change of the limits of a full inbox needs more than the default timeout; revoking a mistyped device succeeds; JavaScript takes `NaN` as a limit for the default; HTTP rejects JSON with a byte order mark, with a clear error.

## What held

Real processes on tmpfs, with groups of 22 among 30 peers, four senders, two acknowledging devices (HTTP and the command), and a device that was revoked and added in turn. Peers were killed, paused, and restarted with old and empty stores.
A checker of the tester's own found no violation. It rejects a record with a missing, a revived and an invented entry, a revoked read and a stale one.

| Build | Saved appends | Listings | Revocations | Also |
|---|--:|--:|--:|---|
| Before the fixes | 1,663 | 804 | 28 | A watch ended equal to the listing |
| After | 1,762 | 828 | None, by a fault of the script | The same, and a recovery |
| After | 1,210 | 557 | 18 | A recovery. The network was stopped before the watch could be compared |

- On 64 peers, an inbox of 2,048 saved exactly that many of 2,100 concurrent appends, and listed 7 refused ones too. An export and a reset kept entries, acknowledgements and a revocation.
- Names with `..`, `/`, `?`, `%` and non-ASCII letters work in JavaScript and over HTTP, and the limits that were tried agree with those of the command.
- Three fast clocks of seven neither forget nor skip a live blob (simulated, now a test). With seven, that test fails.
- Splits and merges were tried only in 100 campaign seeds, and a rollback or discard not at all.

**A long-expired blob that is acknowledged but not stored** breaks no promise that a client can observe: it reads the same as one that was stored and forgotten. **"Expired" for an address that was never written**
is a kind of "not found" without a record, so P3 holds, now that HTTP invents no version. The guarantees name both.

## Review of changed tests

| Test | Verdict |
|---|---|
| The promise check's rule that the owner has sent a record | **Was weaker than its log said.** It was waived for every late "expired" of a blob, with or without a record, and so hid the invented `ETag`. It is strict again for every answer with a version. For one without, its delay follows the run's list interval, as the product's does: still 6 s at 30 s, but none at 5 s, where the fixed 6 s was wrong. That change is the tester's own |
| "unknown kind 7" | As strict: 7 is now the first unknown kind |
| `TestStatusCountsLookupsByOutcome` | As strict: an exact comparison with one more outcome |
| `TestPeerAPI/large_values` | As strict: the same assertions, with the missing chunk behind the larger window |
| `TestPartlyCoveredPromiseOfABareQuorumSurvives` | As strict: the setup syncs what it always assumed to be synced |
