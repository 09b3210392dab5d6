# Growth to 2,000 peers: an open failure

`growth.toml` takes 100 peers to 2,000 in 5 minutes, waits 3, and shrinks to 500 in 7. Lists come every 30 s, so a term is 8 minutes. We had run it
whole only at a quarter of the size, where it holds, and at full size in simulation until the peak ([reconfiguration](reconfiguration.md#growth)).

## The first whole run

Commit 577291d, real processes, on 32 cores that a second network of 2,000 shared. The machine was 50 to 80% busy, and saturated twice for about 30 s.

| Time | Peers | Groups | Successful lookups | p50 / p99, ms | Reconfigurations |
|---|--:|--:|--:|--:|--:|
| 4:00 | 1,462 | 12 | 100% | 164 / 465 | 23 |
| 4:30 | 1,652 | 12 | 100% | 268 / 3,100 | 25 |
| 5:30 | 2,000 | 13 | 97.9% | 2,490 / timeout | 29 |
| 8:00 | 2,000 | 14 | 99.97% | 342 / 3,960 | 33 |
| 8:30 | 1,982 | 14 | 90.7% | 2,400 / timeout | 40 |
| 9:00 | 1,875 | 14 | 3.3% | timeout | 45 |
| 10:00 | 1,661 | 14 | 0 | timeout | 46 |
| 11:30 | 1,339 | 14, none with a quorum | 0 | timeout | 46 |

No answer was wrong, but the records became unreadable when their holders left. The collapse came with only 6% of the peers gone and nearly every group
still holding a quorum, so the departures alone do not explain it.

## What is known

- A split keeps its members, and rotation fell far behind: 33 reconfigurations in 8 minutes, where 14 groups should have 28 a minute.
- At 7 minutes, about 50 peers each held nearly all records, and the 200th largest store had 3 MB of 29. The busiest used 7% of a core, and most peers 0.3%.
- So about 100 peers cast nearly all votes for 2,000 clients, and supplied all copies.
- Upload p99 was at the limit of 125 kB/s from the fourth minute to the end. Anti-entropy and merges sent 3.1 GB, more than reads and votes.
- None of the 3,635 audited keys was readable. The report is `reports/scenarios/growth-100.json`.

## What is suspected

At that limit handoffs time out, and retries of lookups keep the limit reached. The simulated
[load test](../reports/limits.md) collapses at the same limit. The load monitor postpones optional epochs under overload, which may keep rotation from ever
relieving them, and is newer than the runs that held.

## Options, none tried

- Order no split while the group's members hold many slots each, and rotate first.
- Give agreement and copies a reserved share that lookups cannot take, and refuse lookups early.
- Let a new member replace the one with the most slots. That biases sampling, and needs a safety argument.
