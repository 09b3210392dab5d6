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

## Longer terms

Rotation is 25% of the slots per hour, beside 15% churn. Terms of 8 hours would save about 0.4 kB/s per peer.
`pollen-testnet placement --runs 1 --rings 4` with `listsPerTerm = 32` gives the target group's mean share:

| Attacker | 4 hours | 8 hours |
|---|---|---|
| A new address for each identity | 5.1% | 6.4% |
| Shared addresses | 6.2% | 8.1% |
| No rejoining | 6.4% | 8.5% |
| The same, with 20% of honest peers four to an address | 7.6% | 8.7%, and a group with 20 colluders within 12 days |

The limit is 8%, so terms stay at 4 hours.
