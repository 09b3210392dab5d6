# Quorum reads against certified reads

All twelve runs used commit 5d4676c. Each had 500 real processes on two 5-core virtual machines, and one more core for the supervisor.
They ran side by side, and machine speeds differ by up to a factor of 2. Each cell has seeds 1 / 2 / 3. No run gave a wrong answer or lost a write.

The command is `pollen-testnet run SCENARIO --peers 500 --seed S --hosts hosts.txt --index I --start TIME`, with `certificate_lifetime_s` set to 0 or 3.5.

## peak_and_storm

All six runs meet every `brief` window, and all miss some `product` targets.

| | L = 0 | L = 3.5 s |
|---|--:|--:|
| Lookup p99, steady, ms | 667 / 639 / 633 | 541 / 542 / 506 |
| Lookup p99, storm, ms | 720 / 757 / 899 | 640 / 748 / 932 |
| First lookup of a new process, p99, ms | 1,070 / 1,060 / 1,030 | 1,110 / 1,090 / 1,060 |
| Absent keys, p99, ms | 694 / 682 / 768 | 597 / 654 / 666 |
| Saved write p99, steady, ms | 1,370 / 1,180 / 1,040 | 4,580 / 4,680 / 4,570 |
| Writes saved, % | 100 / 100 / 99.91 | 100 / 100 / 99.97 |
| Mean upload, steady, bytes/s | 7,139 / 7,288 / 5,854 | 6,291 / 6,694 / 7,033 |
| Lookups that succeed, % | 100 / 100 / 100 | 100 / 100 / 100 |
| Lookup p50, ms | 254 / 257 / 259 | 177 / 178 / 179 |
| Lookups that started a quorum read, % | 100 / 100 / 100 | 0.3 / 0.5 / 0.9 |
| Datagrams per peer and second | 29 / 30 / 30 | 21 / 22 / 23 |
| Mean upload, bytes/s | 10,344 / 11,302 / 10,852 | 9,423 / 10,402 / 10,988 |
| Busiest machine, CPU % | 76 / 40 / 48 | 80 / 71 / 37 |

## congested_uplinks

Certified reads meet every window with seeds 1 and 2, and miss two with seed 3. Quorum reads fail with all three.

| | L = 0 | L = 3.5 s |
|---|--:|--:|
| p99 at 0-60 s, ms | 721 / 654 / 603 | 544 / 633 / 1,010 |
| p99 at 510-600 s, ms | 763 / 699 / 670 | 524 / 543 / 525 |
| Unaffected clients at 60-480 s: p99, ms | 6,280 / timeout / 7,910 | 840 / 1,090 / 2,700 |
| Their saved writes, % | 98.87 / 95.58 / 97.64 | 100 / 99.9 / 99.8 |
| Affected clients' successful lookups, % | 97.97 / 94.7 / 96.67 | 99.42 / 99.66 / 99.77 |
| Successful lookups at 690-780 s, % | 99.66 / 99.66 / 96.06 | 100 / 99.96 / 93.94 |
| p99 at 720-780 s, ms | 692 / 572 / 748 | 535 / 575 / 871 |
| Lookups that succeed, % | 99.42 / 98.47 / 98.56 | 99.89 / 99.93 / 99.13 |
| Lookup p50, ms | 835 / 860 / 884 | 233 / 253 / 309 |
| Lookups that started a quorum read, % | 100 / 100 / 100 | 1.1 / 1.2 / 2.3 |
| Datagrams per peer and second | 47 / 49 / 47 | 28 / 29 / 29 |
| Mean upload, bytes/s | 14,713 / 14,515 / 14,493 | 12,495 / 12,727 / 12,712 |
| Busiest machine, CPU % | 66 / 70 / 59 | 41 / 62 / 63 |

## Certified reads, real processes

At 41e9fb1, with 2,000 peers on virtual machines with 8 cores each, and one more for the supervisor. `--certificate-lifetime 3.5s` selects these reads.

| Scenario | Cores | Lookups answered, % | Lookup p99, ms | Writes saved, % | Verdict |
|---|--:|--:|--:|--:|---|
| `congested_uplinks` | 64 | 99.6 | 6,130 | 95.1 | Holds in every window. [Two earlier builds](congested-uplinks.md) missed on 48 cores |
| `peak_and_storm` | 48 | 100 | 894 | 99.98 | Holds. Missed: 6 targets |

## Certified reads, simulated

`pollen-testnet simulate --certificate-lifetime 3.5s --peers N`, mostly with far fewer peers than the scenario names.

| Scenario | Commit | Peers | Lookups answered, % | Lookup p99, ms | Writes saved, % | Verdict |
|---|---|--:|--:|--:|--:|---|
| `full_restart` | 71c562c | 256 | 98.7 |  | 97.4 | Holds |
| `group_majority_loss` | 71c562c | 256 | 89.7 |  | 91.1 | **Fails**: `max_lookup_p99_ms` 2,730 against 2,000; 1,290 since 1bf3a44 |
| `home_faults` | 71c562c | 256 | 100 | 272 | 100 | Holds |
| `partition_30_70_one_way` | 71c562c | 256 | 87.9 |  | 85.3 | Holds |
