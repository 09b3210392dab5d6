# Splitting `group`, and why the product is not at 50,000 lines

**Problem.** A model's review found that `membership` was one mutable object, which only a simulated network could test, and set a target of 50,000 lines for the product.
At f3dd496c that type had 204 methods, and the product 72,384 lines.

## The split

| Now in | What | Test beside it |
|---|---|---|
| `planner` | Counting reports; choosing, deriving and justifying a proposal; the successor of a recovery | Tables; 93% of its statements in 0.2 s |
| `recovery.StallDetector` | The timeout of each phase, and the reports of progress | A table of the timeouts |
| `group.successorSet` | Which configurations a recovery must replace | A table |
| `stored` | The state on disk | The format vectors |
| `candidates`, `former`, `contacts`, `fence.Renewal` | Lists, invitations and learners; sealed and restored memberships; relays; lease requests | Only the network tests of `group` and `node` |

| | f3dd496c | 451ae7bc |
|---|--:|--:|
| Lines of `group` | 6,569 | 4,673 |
| Methods of `membership` | 204 | 141 |
| Its fields, with embedded structs but without `view` and `services` | 95 | 83 |
| Methods of `Manager` | 110 | 85 |

**The check.** `pollen-testnet campaign --seed N` prints the log of all peers. After each step of the split, its hash was the same as before for 18 to 36 seeds, which takes under a minute.

**The cost** is 911 lines: options, imports and the comments of exported names. We had guessed that the split would be free. Unpacking the `if` headers added 139.

| Option | Result |
|---|---|
| The planner calls back into the membership through an interface | Rejected: about 20 methods, and no easier to test |
| One snapshot for each step of the agreement | Wrong: a step changes the round and the lock before it requests a proposal. Each call takes its own |
| `view` as a package, with the promise rules | Not done: it renames `m.config` in every file. This is the next step, and would make `mayPromise` and the early orders pure |

What remains in `membership` connects those parts: when an epoch starts, the takeover, promises, pulls and announcements. It is still large.

## What could go

| Search | Found |
|---|---|
| `deadcode` | One function that nothing calls, and six that only tests or other platforms do |
| Fields that nothing sets or reads, and functions that only tests call, by type information | Merkle proofs and the activation of features, both left from certified reads: 129 lines, deleted. A snapshot of the index at each freeze, which nothing read. About 15 small items in other areas |
| Coverage by 200 campaign seeds and the product packages' tests, without those that start programs | 98.1% of the 20,162 statements of the seven protocol areas. The rest is error paths, code that only commands run, and a few short functions |
| Repeated runs of six lines | 1,141 pairs, or 149 without imports and constants. Five were literal, all in tests. Two of those, and four similar pairs, now share helpers |
| Functions with similar tokens | Only idioms of 2 to 15 lines |
| Hand-written plumbing in the store, the daemon and the event loop | None that a library would replace. The raw socket, the timer and the marker file each have a measured reason |

**Switching special cases off.** We disabled 16 of them in `group`, ran the tests of `group` and `node`, and attributed each failure.

| Result | Special cases |
|---|---|
| A test fails | `deferList`, `suspectsPartition`, postponed copies, paused copies, `completeMerge`, `notifyLateMembers`, `listCorrelatedFailures`, `lacksSources`, deferred invitations |
| Their tests had stopped detecting them, and do again | Route offers, beside relays outside the group; the wait after a restart, beside promises |
| No test fails | `areVacanciesStale`, `fetchPromisedOrder`, `pullMissedReports`, `followsSlowHandoff`, spare invitations |

Without the first four of the last row and the wait after a restart, simulations of 130 peers with seeds 1 to 3 were like those with them:

| Scenario | Lookups that succeed, with / without | Datagrams a second per peer, with / without |
|---|---|---|
| `full_restart` | 99.4 to 99.7% / 99.4 to 99.7% | 41.1 to 42.1 / 40.7 to 41.8 |
| `group_recovery` | 96.4, 59.4, 57.5% / 96.7, 58.4, 57.3% | 31.6 to 36.0 / 32.5 to 35.5 |

With two groups and no supervisor, two of those seeds had no recovery either way; we did not look for the cause. These runs have idle processors and few records, which is not what the special
cases were written for, so we deleted none for them. Together they have about 70 lines.

## Lines

Without tests and test tools. A quarter are blank, comments or imports: 55,185 of the 74,126 are code.

| Area | f3dd496c | 451ae7bc | The review's budget |
|---|--:|--:|--:|
| Public packages, `cmd/pollen` | 6,860 | 7,139 | 4,200 |
| `base` | 741 | 760 | 1,300 |
| `format` | 10,967 | 11,038 | 4,000 |
| `network` | 10,061 | 10,142 | 5,500 |
| `storage` | 6,750 | 6,770 | 5,200 |
| `client`, `serving` | 14,459 | 14,608 | 9,000 |
| `membership` | 9,383 | 10,317 | 6,500 |
| `control`, `operator` | 7,853 | 7,910 | 3,500 |
| `host` | 5,310 | 5,442 | 4,300 |
| **Product** | **72,384** | **74,126** | **43,500** |

The target needs 24,100 fewer. The lines are features, so it takes about all of these. The counts are of the files named for each; their hooks elsewhere would go too.

| Give up | Lines | Consequence |
|---|--:|---|
| Resets, exports and the write fence | 5,450 | A range that loses its majority is lost, and no backup can be restored |
| Inboxes, accounts and secrets | 3,480 | Applications have only records and blobs |
| NAT traversal, port mapping and tunnels | 3,190 | Only public peers hold slots, among which colluders are overrepresented |
| Shared rounds and authenticated votes | 2,390 | Every lookup queries a quorum by itself |
| The HTTP API and metrics | 2,030 | Go programs only |
| Watches | 1,970 | Clients poll |
| Checkpoints | 1,400 | Each newcomer compares its store with 43 members |
| Hot keys | 1,240 | A popular key overloads its group |
| Signed updates of the network file | 1,020 | A stolen key or a moved supervisor needs a new file everywhere |
| The directory | 990 | A first lookup takes several hops |
| Large values and the probe | 540 | |

Smaller options that keep every feature: a reflective codec in place of the `Code` methods of messages, an estimated 800 lines, at the cost of a slower read path or of two codecs;
and ending the support of disk formats 1 and 2, an estimated 200.

**Decision.** Keep the features, and miss the target.

At 269db075 the product has 74,768 lines, by the same count. A second search found nothing to delete. `deadcode` lists only public functions and one for other platforms, and the 70 longest of 306 repeated runs of
eight lines are imports, declarations and one test fixture. The code for disk formats 1 and 2 stays, because the upgrade from fa62737 needs it.
