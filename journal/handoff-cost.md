# The cost of a handoff

## Problem

Summaries were 8% of all datagrams in `reference.toml`, and record batches 37% of the bytes. We suspected
anti-entropy and duplicate fetches. Counters in a simulation (256 peers, 420 s, 40 records per peer, 15
reconfigurations) showed otherwise:

| Sessions | First requests | Of these, refused | Further requests | Records stored | Fetched twice |
|---|---|---|---|---|---|
| Merges | 108,700 | 18,600 | 13,200 | 4,200 | 505 |
| Anti-entropy | 9,200 | 54 | 7,800 | 11,300 | 142 |
| Copies | 1,200 | 13 | 2,200 | 82,800 | 0 |

The bytes are the range itself, once for each new member. Only fewer replacements would lower them.

## Changes

Simulated, one seed, 256 peers, with all 167 records per peer from the second row on. Other protocol changes landed
between the runs, and the runs had 11 to 15 reconfigurations, so the figures show the direction only.

| Change | Requests of the affected sessions |
|---|---|
| Frozen members push their digest | First requests in merges: 108,700 to 14,500, and 60,800 pushes. About 17,800 of the former were at genesis, and another change removed them |
| A lagging member pulls from two sources first | Further requests in takeovers: 48,500 to 22,400 |
| Up to 256 entries for an empty requester | Further requests per copied record: 0.149 to 0.059 |
| The second pass of a copy waits for the first, and a large difference is copied | Further requests in takeovers and late takeovers: 65,900 to 4,400 |

In all, honest peers sent 44,300 summary requests instead of 185,900 after the first change.

Copies now use members behind NAT too. The p99 of upload fell from 48 to 37 kB/s in the small case, and from 82 to
66 kB/s in the whole scenario. It misses 20 kB/s: four learners that copy 12 MB each within a minute need 16 kB/s
from each of 50 members, even if the load is even. A slower copy would meet the target, and delay every replacement.

On 80 saturated one-core machines, handoffs did not end: sessions timed out and started again. A merge now repeats the
call instead, and backs off further after a timeout. That was not measured under saturation.

## Not done, and wrong guesses

- **Pushed digests alone saved almost nothing at full size:** 402,000 requests and 144,000 pushes, against 438,000
  requests. With 10,000 records the descents of the few members that differ cost more than all first requests.
- **Owner keys are not repeated.** An owner's 167 records are spread over 4,096 ranges, so a batch has no key twice.
- **A longer anti-entropy period.** A production range changes every 2 s, so no period is idle, and the requests double
  as heartbeats. Each member that lags costs a session in the next takeover. We kept 10 s and did not measure others.
