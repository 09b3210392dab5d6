# N17: a failed `CreateInbox` replaced the limits of a later one

**Found by** a model tester on 64 real peers, in 14 of 24 trials with delayed datagrams. Two testers also read that a rotation could undo a successful change (lead 5 of the histories).

**Cause.** Control records had no promise. Two calls signed the same floor, and the hash decided. A rotation copied the limits of a record that a change then replaced within its floor.

An ordinary write outranks a promise by a higher sequence. Here the sequence is the floor, which cannot skip a generation without dropping entries.

| Option | Verdict |
|---|---|
| Every `CreateInbox` rotates twice | Safe. But applications repeat that call at each start, and a full inbox takes 12 s for one rotation |
| A record of its own for the limits | Senders and members would read two records |
| Ordinary promises | They show only a hash, so each rotation of another device would look like a conflict |
| **An announcement with the limits, stored as an acknowledgement with a reserved id** | Built. Listings have it at no cost, and the next floor drops it |

Whoever signs a control record saves its announcement first, and then lists. `Create` rotates until it is above each announcement of other limits in its first listing, and above each such announcement of a rotation in a listing after its own record is saved.
So either the rotation sees the change, or the change sees the rotation. It ignores later announcements of other calls, or two of them would rotate for ever.

I expected that `retireFloor` must compare versions instead of floors, as both testers proposed. The model holds either way, and the test shows that this comparison alone is no fix: the rotation has often listed before the change arrives.

**Cost.** A creation or a change takes one more write or listing, a repeated call one more listing, and an automatic rotation one more write. An inbox keeps one or two more small records. After a failed change, the next call rotates twice.

**Tests.** `TestFailedCreateReplacesNoLaterOne` and `TestRotationOfAReplacedControlRecordDoesNotUndoNewLimits` failed before. `spec/inbox_limits.pml` fails with `WEAK_IGNORE_EARLIER_CHANGE` and with `WEAK_IGNORE_ROTATION`, the two halves of the old rule.
