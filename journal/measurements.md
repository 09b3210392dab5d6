# Repeated measurements

Load shedding, upload shares, hot keys and expiry came after the first alternating runs and the first
load sweep, so both were repeated (`reports/alternating.md` and `reports/limits.md` at 3f08999). This page keeps the figures that they replaced.

## Did normal load get slower?

Not beyond the spread in lookup p99 and upload. These are medians (ranges) of `reference` with 500 real processes, from two separate
series. `v0.1.0` itself had a p99 of 919 ms in the first and 1,168 ms in the second.

| Measure | `c7b5865` | `f669fc2` |
|---|---|---|
| Lookup p99, ms | 580 (528–744) | 642 (595–681) |
| Write p99, ms | 894 (680–932) | 1,080 (716–1,660) |
| Upload mean, B/s | 5,607 (5,266–5,670) | 5,655 (5,627–6,201) |
| Datagrams/s | 23.9 (23.6–24.4) | 25.0 (23.9–26.1) |
| Memory with one slot, MB | 8.2 (8.2–8.2) | 8.4 (8.4–8.5) |
| Reconfigurations | 14 (13–14) | 20 (19–20) |

Every median is higher, and the last two ranges do not overlap. The simulation at normal load, with one seed, agrees in direction: p99 went from 505 to
589 ms, and upload from 3.0 to 3.8 kB/s. Writes after a loss of 20% [did get slower](comparison.md).

## The first alternating runs

The host was overloaded during run 1 of `v0.1.0`. Its preload was slow, and `reference` reached our timeout of 388 s after the measurement, without a
report; its 30 s intervals from 120 s on had a p99 of 501 to 1,397 ms. The second series allowed 460 s, and its longest run took 365 s.

### `open_network`

It has no cold clients.

| Measure | `v0.1.0`, runs 1 / 2 / 3 | Median (range) | `c7b5865`, runs 1 / 2 / 3 | Median (range) | Ratio | Ranges overlap |
|---|---|---|---|---|---|---|
| Lookups | 16,801 / 16,556 / 16,647 | 16,647 (16,556–16,801) | 16,565 / 16,490 / 16,763 | 16,565 (16,490–16,763) | 1.00 | yes |
| Lookup p50, ms | 160 / 157 / 158 | 158 (157–160) | 158 / 156 / 152 | 156 (152–158) | 0.99 | yes |
| Lookup p99, ms | 428 / 203 / 204 | 204 (203–428) | 207 / 248 / 193 | 207 (193–248) | 1.02 | yes |
| Write p99, ms | 565 / 397 / 458 | 458 (397–565) | 395 / 419 / 352 | 395 (352–419) | 0.86 | yes |
| Upload mean, B/s | 2,706 / 2,530 / 3,140 | 2,706 (2,530–3,140) | 2,366 / 2,456 / 2,618 | 2,456 (2,366–2,618) | 0.91 | yes |
| Upload p99, B/s | 11,175 / 10,803 / 15,926 | 11,175 (10,803–15,926) | 9,560 / 12,200 / 11,900 | 11,900 (9,560–12,200) | 1.06 | yes |
| Datagrams/s | 18.9 / 17.8 / 19.7 | 18.9 (17.8–19.7) | 17.0 / 17.0 / 17.5 | 17.0 (17.0–17.5) | 0.90 | no |
| CPU p50, % of a core | 0.44 / 0.35 / 0.38 | 0.38 (0.35–0.44) | 0.25 / 0.22 / 0.24 | 0.24 (0.22–0.25) | 0.63 | no |
| CPU p99, % of a core | 1.21 / 0.98 / 1.12 | 1.12 (0.98–1.21) | 0.70 / 0.55 / 0.62 | 0.62 (0.55–0.70) | 0.55 | no |
| Memory with one slot p50, MB | 7.6 / 7.5 / 7.5 | 7.5 (7.5–7.6) | 7.5 / 7.6 / 7.6 | 7.6 (7.5–7.6) | 1.01 | yes |
| Reconfigurations | 6 / 4 / 8 | 6 (4–8) | 4 / 3 / 6 | 4 (3–6) | 0.67 | yes |

### `reference`

| Measure | `v0.1.0`, runs 1 / 2 / 3 | Median (range) | `c7b5865`, runs 1 / 2 / 3 | Median (range) | Ratio | Ranges overlap |
|---|---|---|---|---|---|---|
| Lookups | none / 15,524 / 15,782 | 15,653 (15,524–15,782) | 15,993 / 15,651 / 15,687 | 15,687 (15,651–15,993) | 1.00 | yes |
| Lookup p50, ms | none / 240 / 233 | 236 (233–240) | 215 / 208 / 207 | 208 (207–215) | 0.88 | no |
| Lookup p99, ms | none / 931 / 907 | 919 (907–931) | 744 / 528 / 580 | 580 (528–744) | 0.63 | no |
| Lookup p99 before the storm, ms | none / 853 / 537 | 695 (537–853) | 804 / 530 / 559 | 559 (530–804) | 0.80 | yes |
| Lookup p99 in the storm, ms | none / 1,043 / 1,184 | 1,114 (1,043–1,184) | 669 / 527 / 613 | 613 (527–669) | 0.55 | no |
| Cold lookup p99, ms | none / 1,001 / 766 | 884 (766–1,001) | 741 / 959 / 850 | 850 (741–959) | 0.96 | yes |
| Write p99, ms | none / 4,205 / 1,512 | 2,858 (1,512–4,205) | 894 / 932 / 680 | 894 (680–932) | 0.31 | no |
| Upload mean, B/s | none / 8,554 / 7,601 | 8,078 (7,601–8,554) | 5,670 / 5,266 / 5,607 | 5,607 (5,266–5,670) | 0.69 | no |
| Upload p99, B/s | none / 66,388 / 57,099 | 61,744 (57,099–66,388) | 47,700 / 45,300 / 57,600 | 47,700 (45,300–57,600) | 0.77 | yes |
| Datagrams/s | none / 43.1 / 38.0 | 40.5 (38.0–43.1) | 24.4 / 23.6 / 23.9 | 23.9 (23.6–24.4) | 0.59 | no |
| CPU p50, % of a core | none / 0.61 / 0.55 | 0.58 (0.55–0.61) | 0.28 / 0.26 / 0.25 | 0.26 (0.25–0.28) | 0.45 | no |
| CPU p99, % of a core | none / 3.53 / 3.35 | 3.44 (3.35–3.53) | 1.73 / 1.66 / 1.89 | 1.73 (1.66–1.89) | 0.50 | no |
| Memory with one slot p50, MB | none / 8.2 / 8.0 | 8.1 (8.0–8.2) | 8.2 / 8.2 / 8.2 | 8.2 (8.2–8.2) | 1.01 | yes |
| Reconfigurations | none / 22 / 16 | 19 (16–22) | 14 / 14 / 13 | 14 (13–14) | 0.74 | no |

### Whole machine

Both scenarios with their runners, genesis, preload and audit, as measured by the host.

| Measure | `v0.1.0`, runs 1 / 2 / 3 | Median (range) | `c7b5865`, runs 1 / 2 / 3 | Median (range) | Ratio | Ranges overlap |
|---|---|---|---|---|---|---|
| CPU time, s | 4,047 / 3,686 / 3,492 | 3,686 (3,492–4,047) | 2,075 / 1,783 / 1,831 | 1,831 (1,783–2,075) | 0.50 | no |
| Wall time, s | 390 / 344 / 345 | 345 (344–390) | 355 / 342 / 345 | 345 (342–355) | 1.00 | yes |
| Wait for the host's CPUs, s | 2,404 / 50 / 19 | 50 (19–2,404) | 448 / 6 / 8 | 8 (6–448) | 0.16 | yes |

## The first load sweep

Simulated, at `c7b5865`. The network collapsed at the upload limit: at 10 times, fewer lookups succeeded than at 7 times.

| Factor | Lookups | Succeeded | p50 / p99, ms | Writes succeeded | Write p99, ms | Upload mean / p99, kB/s |
|---|---|---|---|---|---|---|
| 1 | 3,041 | 100% | 204 / 505 | 100% | 834 | 3.0 / 26 |
| 2 | 5,989 | 100% | 203 / 503 | 100% | 1,020 | 6.1 / 48 |
| 3 | 9,047 | 100% | 208 / 539 | 100% | 1,460 | 8.5 / 69 |
| 4 | 11,988 | 99.98% | 212 / 1,080 | 100% | 4,040 | 12.2 / 85 |
| 5 | 14,912 | 99.96% | 215 / 1,040 | 100% | 3,290 | 14.4 / 99 |
| 6 | 17,941 | 99.93% | 226 / 1,710 | 99.4% | 7,530 | 18.6 / 114 |
| 7 | 21,087 | 99.96% | 240 / 1,860 | 98.9% | timeout | 20.4 / 112 |
| 8 | 23,732 | 88.6% | 460 / timeout | 78.9% | timeout | 30.3 / 125 |
| 10 | 29,588 | 65.2% | 4,950 / timeout | 28.4% | timeout | 36.4 / 125 |
| 20 | 59,205 | 29.1% | timeout | 6.0% | timeout | 36.3 / 125 |
| 40 | 118,080 | 13.4% | timeout | 1.6% | timeout | 38.8 / 125 |
| 10, `open_network.toml` | 32,157 | 100% | 158 / 197 | 100% | 301 | 19.8 / 54 |

These runs of `f669fc2` were replaced by runs of `ed469f7`, which refuses writes differently during an overload. Two runs at 40 times reached
our time limit without a report.

| Factor | Lookups | Succeeded | p50 / p99, ms | Writes succeeded | Write p99, ms | Upload mean / p99, kB/s |
|---|---|---|---|---|---|---|
| 9 | 27,163 | 99.6% | 316 / 4,010 | 96.9% | timeout | 26.0 / 125 |
| 10 | 29,972 | 94.5% | 834 / timeout | 78.0% | timeout | 33.9 / 126 |
| 20, `open_network.toml` | 63,863 | 100% | 159 / 288 | 100% | 704 | 44.0 / 112 |
