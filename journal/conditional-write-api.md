# Conditional writes and Update in four interfaces

**Problem.** Only HTTP had a conditional write, which `httpapi` passed to the client through context values, beside a lock and a read of its own. [Shared lists](shared-lists.md) lost a fifth of their updates without one.
Figures are from real processes on loopback and tmpfs, on four cores of a loaded machine. `reports/api-latency.md` at c45f0dd7 has the table.

## What Update does after an unknown outcome

| Option | Verdict |
|---|---|
| Repeat | Can apply the change twice, silently |
| Read, and succeed if the value is the one that was written | Two devices that increment one base write equal values, so one increment is lost |
| Put a fingerprint of the base into the low bits of the sequence | Names only the parent, and a chance match loses an update |
| Write the same value again, if the current version is the base or the sent record | Sound on paper, but a rival has usually written by then, and the retry can make its outcome unknown. Not built |
| Stop and say so; repeat only if the caller declares the change idempotent | Chosen |

We expected a tenth or more of contended updates to end unknown. With four devices that never pause, it was 1 of 1,080, because a fence yields to one that is running. Beside killed peers it was 3 to 8%.

The updates of one client take a lock for their name. Without it, each success fails all the others, so n updates need about n²/2 attempts (computed); with it, 20 need 20. In Go, a retry uses the record on which
the precondition failed, and so saves a read.

## Traps that the interfaces close

| Trap | Rule |
|---|---|
| `{ ifVersion: record?.hash }` or `--if-version "$empty"` becomes an unconditional write | Both are errors |
| A precondition on a blob, or an expiry on a deletion, is ignored | `ErrInvalid` |
| An unquoted hash in `If-None-Match` matches nothing, so the write passes | 400 |
| A coalesced JavaScript put is too large, and succeeds because it is never sent | It is validated before it is queued |
| The last of a coalesced batch fails after it was sent, and an earlier one is then sent over it | The earlier ones fail without effect. They return to the queue only if the last had none |

A tombstone's hash matches nothing, as it always did for `If-Match`. An unknown outcome keeps exit code 4, which scripts of earlier releases test.

The receipt of a coalesced JavaScript put has a sequence just below that of the sent one, and names a record that does not exist. With the client's own key, an overlapping conditional write can draw a sequence in between.
No reader can tell, but a checker that orders receipts could.

## httpapi on the public API

The options became `WriteOption`s, and `Peer.CheckReady` replaced the cast. The check for a disconnected client needed no option: it is a context whose `Err` asks the kernel. The JavaScript client's hedged time query became
`GET /v1/expiry`, which uses the one in Go.

## A watch whose version was lost

A Go client holds the record and goes on returning it, or, once its cache has dropped that, reports `ErrVersionLost`. Its watch stays open, because a new one on the same client would have the same minimum version.
A JavaScript watch outlives its peer, and a new one does start afresh, so it ends with `version_lost`. It can do so for a write that is still spreading; we preferred that to a timer.

## The worst gaps

| Gap | Change | Before | After |
|---|---|--:|--:|
| A shell loop of `get` and `put --if-version` starts two processes between its read and its write, and starved beside four faster devices | `pollen update`, which keeps one client | 17 saved and 3 timeouts in 30 s | 95 saved, 5 unknown and no timeout (one run each, on successive builds of the protocol) |
| The command's put of 4 KiB took 198 to 239 ms with fa62737, against 54 to 103 for a small one | 400 kB/s in place of 125 for commands that write one record | 95 ms (one run) | 74 to 84 ms |

We took the upload limit for the whole cause of the second gap. With the new protocol and the old limit, most of it was gone already; we did not trace why.

**Not done.** A JavaScript update with its own key takes five round trips, and could ask for its sequence beside its read. Go's takes four, and could fence at once on the record that it has just read. Loopback hardly shows
either, and the kernel of the test machine could not delay packets.
