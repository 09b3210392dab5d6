# What an independent tester found in the order of writes

A model that wrote none of the [promises](promises.md) read their code and staged these faults on virtual time. Random faults on real processes found none of them. Each has a test that failed before its fix.

## Two equal conditional records were both saved

Two devices that sign the next value of a counter make one record, and only the salts of their fences differ. Fences of one record have one version, so a new member copies either.
If the winner's record was late and the successor had copied the loser's fence, both calls succeeded. The model hid that: its handoff kept each member's salt.

| Option | Result |
|---|---|
| A version that depends on the salt | Anyone who sees the record could derive a higher fence, and fail the write |
| Record and fence must be accepted in one configuration | An unknown outcome for each write that spans a handoff, and joint votes need a rule of their own |
| **The record names its fence, and another fence of its version contests it** | Holds in the model for one handoff. It costs 64 bytes and one read of the store for each member |

A second handoff could bring the winner's fence back, so a write whose two quorums are more than one epoch apart has an unknown outcome. That rule has a test and no model.

## Two published records with one sequence were both saved

A record with a condition was sent under the rule for puts, which ignores a higher promise. An unconditional one with the same sequence and a higher hash could be prepared between its fence and its send.
The model checked ties only between unconditional records. Without `if_newer=succeed`, such a record now needs `top = v` too.

## One faulty member starved all conditional writes of a name

**By replaying fences.** Members refuse a fence if a write has arrived since its read, and the writer always yielded to fences. A member kept each refused fence, and sent it to the others just before the next one.
One abandoned write started that, and six of six calls then timed out. A fence that has changed no record now counts towards the limit of three yields. The first call takes 5.3 s, and later ones 0.4 to 0.5 s.

| Honest devices that append to one list: 4 and 8 devices, 16 members, four seeds, 3,200 attempts for each cell | Before | After |
|---|--:|--:|
| Saved, and unknown outcomes, without loss | 825, 0 | 855, 0 |
| The same with 5% loss | 828, 2 | 816, 7 |

We first thought of exempting the writer's own fences. With two writers, the member can use the fences of each against the other.

**By showing an unsaved record only to conditional writes.** A read returned the old version, and the condition failed on the new one, for ever. That also let a client go back behind a version that `Update` had passed to its function.
The client now remembers each version that a condition sees, and takes no pruned record as a base. A script that starts a new process for each `get` and `put` can still be refused like that; `pollen update` cannot.

## A next-sequence call downloaded the value

A JavaScript put of 4 KiB with its own key waited for a member's upload limit. Members now answer with the promise of their record. On real processes (four peers on loopback and tmpfs, medians of three alternating runs),
that put took 33 to 37 ms before and 9 to 12 ms after. A conditional put of the peer took 6 to 7 ms before and 8 to 9 ms after.

## Without a find

Three runs on real processes (tmpfs, groups of 64, 76 or 96 peers, 10 minutes in all) recorded 15,844 operations of six devices: two Go clients, HTTP, the command, and the JavaScript clients of this release and of fa62737.
Peers were killed, replaced, paused, partitioned and restarted together, with handoffs and recoveries. Devices were killed, paused and cut off, and timed out or aborted after 20 ms to 10 s. Only the last run had the first fix above.

The checker tests P4 and P7 to P9, counters, and that no value of a write "without effect" is in any read or on any member's disk. It rejects five corruptions of each history.

The tests of the JavaScript client of fa62737 pass against these peers, except the one that expects a ballot to outrank a record that was never sent. So do its Go examples. Reading found no loss of a promise in checkpoints, pruning, catch-up or joint votes, and no way to make a range full with promises. [A second tester](covered-promises.md#what-staging-found) staged those, and found a way to its cap.
