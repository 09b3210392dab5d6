# Transfer volume and the length of a term

All figures are simulated, except the first.

## Problem

`bulk_record_batch` was 37% of all bytes in `reference.toml` with 500 real processes, and a storm must at most double the
upload. We expected learners that copy a range and are not used, or copy it twice.

## What we found

Little is wasted. With 256 peers and ranges of 11 to 12 MB:

| Scenario | Learners that joined | Unused | Stored by learners | `bulk_record_batch` |
|---|---|---|---|---|
| `storm_gradual.toml`, 4 more still copying at the end | 77 | 1 | 836 MB | 945 MB |
| `reference.toml`, 1 more still copying | 84 | 3 | 1,035 MB | 1,104 MB |

The debug log has a line when a learner starts, completes and stops. Ending an unused learner sooner would save at most 3%.

**The storm limit is missed.** `storm_gradual.toml` measured 4.9 and 2.5 times the upload before the storm, in two runs whose
whole-run means were equal (9,652 and 9,640 bytes/s): the baseline is one minute, with or without a copy in it. By
calculation, normal upload is 3.3 kB/s, of which 1.3 are copies. Replacing a fifth of the slots in 600 s adds 4.1 kB/s
even if the same peers shared it, so the ratio is at least 2.2, and cheaper lookups raise it. Only slots that stay vacant
beyond the storm would lower it, at the cost of the quorum's slack. We did not do that.

## The storm against the steady state

We moved the storm of `storm_gradual.toml` to 2,040 s, so that the baseline spans two list intervals. With 256 peers
and seed 1, in bytes per second and peer:

| Interval | Reads and writes | Copies | Membership and the rest | Total |
|---|---|---|---|---|
| First minute | 1,993 | 895 | 264 | 3,154 |
| Last minute before the storm | 1,837 | 5,710 | 601 | 8,149 |
| 0 to 900 s | 2,001 | 1,729 | 309 | 4,041 |
| Steady state, 0 to 2,040 s | 1,974 | 1,843 | 319 | 4,137 |
| Storm | 2,025 | 7,473 | 1,006 | 10,505 |

**The ratio is 2.54, and 3.11 with seed 2** (3,741 and 11,639). Wrong guess: we expected a longer baseline to excuse the miss.
One minute is merely arbitrary: the first gives 3.3 and 5.7, and the last would pass both storms at 1.3 and 1.9.
A baseline needs a whole list interval of 900 s.

No safe change reaches 2. By calculation from seed 1:

| Change | Ratio | Assessment |
|---|---|---|
| No rotation during the storm, which is 11 of its 70 copies | 2.3 | A group learns of a storm halfway through, which halves the gain |
| Copies with no summaries, requests or headers, and free epochs | 2.3 | The bound for ranges of 11.4 MB |
| Both | 2.1 | |
| Replacements count towards the rotation | 2.5 or more | Steady upload falls too. Unsafe: honest churn would cancel the rotation that removes colluders |
| About 5 slots of each group stay vacant until the storm ends | 2.0 | The same bytes, only later, for a quarter of the slack |

We built none of them.

A second count, with 256 peers and seed 1, found the same. Learners that joined stored 807 MB, and two that did not 22 MB. Record batches were 904 MB on
the wire, headers and retransmissions included, and their summaries and requests 102 MB, of 1,454 MB in all. No range was copied twice. With 2,000 real
processes, record batches were 7,258 MB with the supervisor and 5,780 MB without: the difference is one ordinary rotation of 4 slots in each group.
Removing every unused copy, summary and request would take that simulated ratio from 3.2 to about 2.9.

## Who sends the most

The target for upload p99, over per-peer minutes, is 20 kB/s. In the calm phase of `reference.toml` it was 53.5 kB/s (500 peers,
420 s) and 57.1 kB/s (256 peers, 900 s). In the second run, the top 2% are nearly all public peers, with 2.3 slots on
average. They send 34 kB/s of record batches, 11 of forwarded reads and writes, 2.5 of updates, 2 of summaries and 2 of relayed
datagrams. Without any copy traffic, p99 would still be 27 to 29 kB/s: slots are drawn independently, so some frontends hold three.

Commit 12ca00a lets the suppliers of a copy take turns, with frontends last. With 256 peers and seed 1:

| | Random suppliers | Turns |
|---|---|---|
| Calm: upload p99 | 57.1 kB/s | 39.9 kB/s |
| Calm: lookup p99 | 482 ms | 470 ms |
| 20% killed at once: lookup p50 and p99 | 334 and 2,880 ms | 384 and 3,180 ms |
| The same: all groups full within 3 minutes | Yes | No |

It was reverted, because repair matters more and the target stays out of reach. We suspect relayed trials and thin uplinks.
Turns only while at most 7 members are missing looked no better in the first 80 s of that storm, where we stopped it.

## Longer terms

Rotation is 25% of the slots per hour, beside 15% churn. Terms of 8 hours would save about 0.4 kB/s per peer.
`pollen-testnet placement --runs 1 --rings 4` with `ListsPerTerm = 32` gives the target group's mean share:

| Attacker | 4 hours | 8 hours |
|---|---|---|
| A new address for each identity | 5.1% | 6.4% |
| Shared addresses | 6.2% | 8.1% |
| No rejoining | 6.4% | 8.5% |
| The same, with 20% of honest peers four to an address | 7.6% | 8.7%, and a group with 20 colluders within 12 days |

The limit is 8%, so terms stay at 4 hours.
