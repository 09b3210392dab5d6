# An independent check of the redesigned system

## Problem

The write order, recovery, reads and reachability were replaced, so earlier passes prove little. A model tester that wrote none of the code built its own
harness and checker, which share nothing with `test/promises` and are not in the repository. It also ran the existing checks and an upgrade.

**On the final product code, 269db075, no check found a lost write or a wrong answer.** Earlier builds showed three failures of availability, which are below.

All runs used real, unchanged processes on one shared machine, with data on tmpfs and without link delay.

## Method

Each process has its own network namespace. About 40% of the peers and four of the seven clients are behind the kernel's NAT, some with random ports. The clients use Go, HTTP,
JavaScript (with the peer's key and with its own) and the command. About 40 workers choose names by a Zipf distribution, with bursts, and some writes have timeouts of
10 to 400 ms, which cause unknown outcomes. One clock stamps each request and response. At the end, a new client reads every written address.

| Promise | Rules of the checker |
|---|---|
| P2 Durable, P4 Fresh | No answer, "not found" included, is below a write that was saved before the read began. A saved blob is found. The final audit gets every answer |
| P3 Authentic | Signatures, device certificates and hashes verify by `docs/records.md`, for that address. Each value and deletion was sent |
| P6 Independent | No get is unavailable while groups have lost at most 18 members, also with the supervisor paused or cut off |
| P7 Monotonic | No process returns a version below one that it has returned or saved |
| P8 Ordered | A value has one version. A saved write outranks every version that had ended or been read before it began, failed ones too. An error without "outcome unknown" has no effect |
| P9 Compare-and-swap | No saved write lies between a condition and its write, also for "if absent". A refusal has a competing write. A saved `Update` is in every later value once, and a failed one at most once |
| Expiry | A lifetime counts from the call, and reads agree with the expiry, to within 2 s |
| Watches | Versions come in order. In each second, the state is "unavailable" or has every write saved 60 s before. The last state is that of the audit |
| Inboxes | A listing has each saved entry once, with its sender, and no acknowledged or refused one. A watch follows within 60 s |
| Accounts | A revoked device is neither read nor saved, and `signer_revoked` has a cause. Lists of devices and names are current. A deleted account stays closed |
| Resets | All rules above hold across each reset. Only after a discard may a key be unavailable, and the audit is then not required |

That is 35 rules. For each, one line of the largest final history was corrupted, and that rule rejected it: 35 of 35.

| Schedule | Network | Faults |
|---|---|---|
| Full | 150 peers, 4 groups of 64 | 18 to 27 members of a group killed, paused, cut off, or restarted with empty or old directories; one-way and even partitions; 20% loss; all killed; clients paused, cut off and killed; the supervisor killed, paused, cut off, restored and erased; a reset whose command is killed; a reset with `--members-gone` from 28 members |
| Restore | 90 peers, 2 groups of 64, 3 supervisors | All peers' disks erased twice: a restore from an archive that was taken with the writers stopped, and a discard |
| Contention | 16 peers, 2 groups of 7 | Partitions, restarts, pauses and 35% loss that change every 1 to 3 s, with shorter pauses between calls, and half of the writes on short timeouts |

## Results

These are all runs, except one trial of the harness (3,514 calls, no violation).

| Build | Schedule | Calls | Watch events | Violations |
|---|---|--:|--:|--:|
| c45f0dd7 | Full | 30,003 | 7,051 | 0 |
| c45f0dd7 | Contention | 14,322 | 2,915 | 0 |
| 3968358b | Restore | 13,165 | 2,171 | 0, after a correction of the checker |
| 274cf5e5 | Contention | 25,888 | 5,501 | 0 |
| cc31611c | Full, without its last three faults | 26,738 | 6,599 | 0 |
| **269db075** | Full | 36,699 | 8,765 | 0 |
| **269db075** | Restore | 12,299 | 1,996 | 0 |
| **269db075** | Contention | 25,709 | 5,270 | 0 |

The checker first counted 719 reads after the discard against P6. All had the documented error of a reopened range, and the rule now permits exactly that.

| Other check | Build | Result |
|---|---|---|
| `TestPromisesHoldInProduction` | 3968358b | **Failed**: one of 137,878 operations broke P6, and the audit could not write the account. A start before it ended at `keygen`, because two tests shared `POLLEN_PROMISE_DIR` |
| | cc31611c | Passed, with 156,634 operations, but a range again had no candidate list at the end |
| | **269db075** | Passed, with 147,965 operations. The longest outage of a majority was 46 s, against 60 |
| `TestUnavailableRangeShowsInProduction` | 3968358b | Passed |
| The earlier stress study's history check, with Porcupine | **269db075** | Passed: 80 peers, 300 s. Its first start lacked a Go module |
| `make run` | **269db075** | Passed |
| Upgrade from fa62737 by the changelog | c45f0dd7, 274cf5e5, **269db075** | Each read back 352 of 352 addresses, also after a reset, and all 80 peers kept their identities and slots. The last two started with certified reads |

After each upgrade, the ring was `ok` within 17 s, and the old build refused an upgraded directory. An old peer logs a warning that names both versions within 2 s of its start. One that kept running had
done so within 30 s in two runs of three. The script failed the first run because it expected the level "error".

## What failed

| Finding | Cause | State |
|---|---|---|
| Two clients could not read a healthy range for 50 s after 9 of its members crashed, with "no query sent" | Rounds that failed together each doubled the pause of the read window | Fixed in 5c49a0a1; not seen in two later runs. Two reads had failed with that message beside a loading range, which was not traced |
| A range refused writes until the end of the run, over 70 s after the supervisor's restart | A supervisor that still relearned after a restore dropped the leases that it had saved since | Fixed in 269db075. The production check sees this only if its random account is in that range |
| A reset also sealed the preceding range, whose recovery had just been ordered, for almost 6 minutes | The command signed while a restored supervisor could not yet sample a group | Open, in the [known issues](../README.md#known-issues) |

The median get took 0.2 to 0.5 s without any link delay, at 6 to 15 reads a second for each group. That fits the hold of shared rounds.

## Not covered

- Colluders, wrong clocks, splits and merges, IPv6, blocked UDP, and rings of over four groups.
- P1's fsync, since a killed process keeps its page cache, and restores from disk images. No rule tests that a minority cannot save a write, except through the reads that follow.
- P5, which needs link delay and churn. The kernel here has no `netem`.
- A rollback that loses writes, and the return of old members that have not heard of a reset.
- Large values outside the upgrade, full inboxes, and watches in the 100 s from a client's first pause. Only a few changes of devices had an unknown outcome.
- Upgrades of a network without a root key, or after `accept-backup` or `ring reopen`.
