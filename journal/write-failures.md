# Two reports of failing writes

## 99.6% saved at the end of the run with 50,000 peers

The failures began a minute before the supervisor returned, stayed level for two minutes after it, and did not affect lookups. That suggests about
four groups of 1,024 that refused all writes. The report has no state of single groups, so the cause below is inferred from simulations.

A group refuses writes after more than 32 replacements from one list. A restarted supervisor signs no list while it is refilling, and the run ended 120 s after the restart.
We simulated `reference.toml` with few records and lookups, ran it 6 minutes longer, and logged each configuration's replacement count.

| Peers, groups | Storm | Replacements | Writes |
|---|---|---|---|
| 1,000, 16 | 20% | At 1,200 s: mean 20.3, standard deviation 4.8, maximum 28 | All 8,153 saved |
| 512, 8 | 36% | 5 groups passed 32 | 37 to 51% saved in each of the 5 minutes after the restart, and all after the new lists. No lookup failed |

A normal tail for the first row puts 0.5% of the groups above 32, against 0.35% of the writes that failed. In the second, the refill lasted 321 s,
and each group had a new list within 26 s of its end.

**Not changed.** Both rules bound the colluders' share: one in a list whose honest candidates have left, the other in a partial registry. The refill could be
shorter only if peers retried more often than every 200 s, which is the load that the supervisor was sized for.

## Write p99 of 5.2 s in `all_strategies`

The strategies are not the cause. In a simulation with 2,000 peers, the same writes and fewer lookups and records, all 4,955 writes were saved, with a p99 of 567 ms. The longest
of about 100 handoffs paused writes for 2.6 s, and the median for 0.5 s.

In the real run, p90 was 1.6 s although four of the seven minutes had a p99 below 1.2 s. So a fifth of the writes in the other three were slow, while lookups
kept a p99 below 290 ms. One group in a handoff holds 3% of the keys. Only writes wait for fsync, and all 2,000 processes shared one disk with other work.

With 2,000 real processes on five machines that ran nothing else, at 5ef6efe, all 4,883 writes were saved, with a p90 of 337 ms and a p99 of 665 ms.
We did not measure the disk in the first run, so fsync remains the likely cause and not a proven one.
