# Lookups in the production ring

## Problem

Certified reads were tuned in rings of a few groups, where every route and header is cached. With 4,096 groups, few are. This entry varies the number of
groups, the witnesses and the period, each by itself, for 300,000 peers and 50 million records.

Everything is simulated, at af5d979, with one seed and about 3,400 steady lookups for each row. All lookups succeeded. A longer run of the
default row at 58baa6b gave 164 / 446 ms, so differences in p99 below 30 ms mean nothing. [The report](../reports/scale/lookups.json) has each row.

```sh
pollen-testnet scale reference.toml --peers 300000 --groups 4096 --clients 16 --warmup 15m --duration 25m --logins 15 --cold-clients 100
```

The scenario had `certificate_lifetime_s = 3.5`. The witness rows change one constant of `timesync`. Latencies are p50 / p99 in ms.

## Groups

| Groups | Route cached | Certified reads | Datagrams; kB | With certification | Quorum reads | Datagrams; kB |
|---|--:|--:|--:|--:|--:|--:|
| 1,024 | 30% | 156 / 404 | 49; 11.8 | 52; 12.3 | 285 / 653 | 128; 20.3 |
| 2,048 | 18% | 166 / 414 | 52; 12.3 | 58; 13.3 | | |
| 4,096 | 13% | 160 / 422 | 53; 12.4 | 64; 14.4 | 297 / 639 | 132; 21.2 |

The model's members do not certify. That column adds the cost for each group from the table of periods, divided by 40,000 lookups a second. It is too low for 1,024 groups, whose proposals
list four times as many writes.

**Fewer groups save a fifth of the datagrams, and no latency.** With 1,024 groups, a member holds four times the data and serves four times the reads, which this model does not
charge. So the ring stays at about one slot for each peer.

## Witnesses

| Asked, and needed | All | Datagrams; kB | With a cached route | Datagrams; kB |
|---|--:|--:|--:|--:|
| 7, 7 | 197 / 541 | 45; 11.4 | 188 / 535 | 24; 6.5 |
| **10, 7** | 160 / 422 | 53; 12.4 | 138 / 380 | 31; 7.6 |
| 13, 7 | 152 / 413 | 62; 13.8 | 121 / 344 | 40; 8.8 |
| 4, 1; unsafe, to show the floor | 132 / 397 | 37; 10.3 | 60 / 324 | 16; 5.6 |

A witness costs 2.8 datagrams. The first three spares save 120 ms of p99, and the next three save nothing measurable. The time check decides the median of a lookup with a route. Without a route, the
search takes about as long, so even a check by one witness gains only 25 ms of p99.

## Period

The lookups of the model see only the age of a certificate. The last three columns come from the whole protocol: `simulate` with 256 peers in 4 groups, 180 s without a storm, shortly before 8db3bec.

| Period, s | Lookups in the model | Datagrams; kB | Certification for each group: datagrams/s; kB/s | For each lookup, with 4,096 groups | Whole protocol |
|---|--:|--:|--:|--:|--:|
| 0.7 | 160 / 422 | 53; 12.4 | 208; 36.5 | 21; 3.7 | 144 / 379 |
| **1.4** | 160 / 422 | 53; 12.4 | 108; 19.7 | 11; 2.0 | 140 / 440 |
| 2.6 | 168 / 428 | 56; 13.9 | 57; 11.0 | 6; 1.1 | 146 / 837 |

At 2.6 s, readers get certificates that are about to expire, and ask again. That costs half of the datagrams that it saves, and doubles the p99 of the whole protocol.

## Where the datagrams go

| Of 53 for a steady lookup with 4,096 groups | Datagrams | kB |
|---|--:|--:|
| Time check | 20 | 2.5 |
| Referrals, on several paths at once | 18 | 2.3 |
| Routes, with the upkeep of fingers | 5 | 3.1 |
| The request and its answer | 4 | 4.1 |
| Relays | 4 | 0.6 |

A lookup without a route costs 25 datagrams and 5.5 kB more than one with it, but only 25 ms at the median and 50 ms at p99. So a narrower search is the next saving, and would not reach the target of 28:
a lookup with a route already takes 31.

Logins have a p99 of 2.1 to 3.1 s in every row, also with quorum reads. A cold client takes 530 / 806 ms and 378 datagrams, most of them for its survey, against 475 / 1,050 ms and 146 with a quorum read.

## A wrong guess

The model's peers had no address tokens, and we expected their padding to explain the bytes. With tokens, the model gave 12.4 kB against 12.0 before, though with other commits and run lengths.
