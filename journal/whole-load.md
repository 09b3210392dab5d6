# Sampled groups under their whole load

## Problem

[`scale`](scale.md) follows a few clients through 4,096 groups, so each group gets a lookup every few minutes. No queue forms, no member learns anything, and
lookups have nothing to share. The next changes to the read path depend on all three. A whole ring at 40,000 lookups a second costs about 5 CPU minutes for each simulated second.

`scale --rate` samples groups instead of clients. A prototype of it gave 339 / 743 ms, 127 datagrams and 20.5 kB at fa62737.

## Baseline

All figures are simulated, with `reference.toml`, at the read path of 59dfb2d. Latencies are p50 / p99 in ms. Every answer was right.

```sh
go build -overlay internal/testnet/simulate/testdata/overlay.json -o fast-testnet ./cmd/pollen-testnet
./fast-testnet scale scenarios/reference.toml --rate 10 --seed 1   # 9 CPU minutes and 9.6 GB; 1.6 GB with --logins 0
```

The overlay skips X25519. With two groups, the output was the same byte for byte without it, in 2.5 times the time. The reports in `reports/scale` at c45f0dd7 have each message type.

| Seed | Lookups | Latency | Datagrams | kB | Busiest member, kB/s: median group; worst | 500 first lookups | 30 logins; their lookups |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 12,935 | 335 / 719 | 126.9 | 20.1 | 16.3; 27.0 | 472 / 907 | 748 / 2,610; 1,513 |
| 2 | 12,715 | 337 / 751 | 128.2 | 20.3 | 16.3; 28.6 | 479 / 897 | 1,050 / 2,950; 2,662 |
| 3 | 12,719 | 332 / 701 | 126.4 | 20.1 | 16.3; 29.3 | 484 / 971 | 586 / 1,700; 946 |

So differences in p99 below 50 ms mean nothing. Thirty logins of drawn sizes are comparable only within a seed: use `--login-keys`.
The following rows add their options to `scale scenarios/reference.toml`. All but the last also have `--logins 0 --cold-clients 0`.

| Options | Seeds | Latency | Datagrams | kB | Notes |
|---|---|--:|--:|--:|---|
| `--rate 10 --samples 40 --peers 300000 --peers-per-core 50 --background 15` | 1, 2, 3 | 389 / 1,050; 400 / 1,110; 390 / 1,160 | 132; 138; 134 | 20.9; 21.8; 21.3 | The median core is 80% to 82% busy |
| `--rate 39 --groups 1024 --cached-share 0.3 --samples 20 --group-warmup 5s --group-measure 2s` | 1 | 322 / 740 | 126 | 19.6 | The busiest member sends 61 kB/s |
| `--rate 100 --samples 8 --group-warmup 4s --group-measure 2s` | 1 | **2,910 / 7,980** | 163 | 33.7 | It is at the default limit of 125 kB/s |
| `--rate 10 --samples 1 --cold-clients 0 --logins 20 --login-keys 250` | 1 | 1,610 / 3,810 | | | The logins' lookups. They open 708 NAT mappings |

**Ten times the load overloads today's groups.** The prototype's 337 / 762 ms and 128 datagrams at that rate had an upload limit of 4 Mbit/s.
Its logins of 250 keys took 1,480 / 2,980, in groups with a fiftieth of their load.

## Changes to the prototype

| The prototype | Now | Why |
|---|---|---|
| Gave forwarders the true round-trip time to members that they had not measured | They know only what the warm-up taught them | A real peer has no oracle. We expected a worse p99, and the table shows none |
| Charged a datagram to the lookup whose event caused it | Divides all traffic of the measured time by its lookups | A shared queue or round sends for others. With that rule, a login's lookup appeared to cost 44 datagrams, which is impossible. First lookups and logins therefore have no cost figure |
| Sent without loss whatever a heartbeat's timer had caused | Only the first heartbeats, before the load, are lossless | The same leak could have bypassed a full uplink |
| Drew clients and keys while the protocol ran | Draws them first | One seed gives two protocols the same workload |
| Had right clocks and no absent keys, and compared versions | Takes both from the scenario, compares values too, and fails if a lookup has no result | |
| Warmed up at a lower rate | Warms up at the full rate | A queue needs time to grow |

Our first version ran all 160 groups at once, so that logins could use them. It reached its memory limit of 7 GB and had not ended after 12 minutes.
Now at most 20 groups run together, in up to four rings at a time. Only the logins need 250 groups together, and get a warm-up of 2 s.

## Small machines

`--peers-per-core` puts members, referrers and clients on the samples' share of the cores, with the costs of the [processor model](cpu-model.md). `--background` adds
the datagrams that are not lookups, as processor time only. The reference is one real run of fa62737: `peak_and_storm` with 13,000 peers on 260 one-core machines and 256 groups.

The rate and the peers are those of the real minute. The background is its datagrams, minus 125 for each lookup. The slowdown of 4 comes from the older calibration,
and the shares are estimates; nothing was fitted. All rows have `--groups 256 --samples 20 --cached-share 0.4 --logins 0 --cold-clients 0`, and seeds 1 to 3.

| Minute | Options | Real: latency; answered; median CPU, % | Simulated |
|---|---|---|---|
| Free processors | `--rate 6.7`, seed 1 | | 316 / 777; 100 |
| 2, calm | `--rate 6.7 --peers 13000 --peers-per-core 50 --background 16` | 407 / 1,510; 99.98; 73 to 85 | 409–416 / 1,510–1,530; 100; 83–85 |
| 9, storm | `--rate 6 --peers 11325 --peers-per-core 44 --background 33 --crash-share 0.05` | 840 / timeout; 98.4; 96 | 1,250–1,510 / 5,380–7,170; 99.8–100; 100 |
| 13, its end | `--rate 5.4 --peers 10400 --peers-per-core 40 --background 40 --crash-share 0.05` | 1,430 / timeout; 95.8; 98 | 1,260–1,490 / 5,290–6,750; 99.9–100; 100 |

The real 73% is from [`/proc/stat`](runner-measurements.md), and the 85% was measured from outside as the storm began. The calm minute agrees more closely than one real
run can justify: its minute 0 had 497 / 3,390. **The storm rows find the saturation, but not the failures**, and do not tell minute 9 from 13. Real copies come in bursts on a few peers,
fill uplinks, and end in handoffs; the background is even, and does not react to overload.

We also found that `simulate --peers-per-core` has never charged its 35 µs for a send: nothing read that field. That may be part of why its first slowdown was too low.
`scale` charges them. `simulate` still does not, because the slowdowns of its overload tests would all need a new calibration.

## Not built: membership and copies in sampled groups

To learn what such a model must add, we ran `simulate scenarios/peak_and_storm.toml --peers 102`, with free processors and seed 1. Its two groups have the slots per peer and the
records per range of the real run. The cells are datagrams per peer-second over the same 15 minutes around the storm.

| | Copies | Writes | Summaries | Membership and the rest | Pings | Relays | Reads | Routing | Total |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 13,000 real peers | 6.4 | 2.2 | 1.9 | 2.7 | 2.0 | 3.1 | 22.2 | 3.5 | 44.0 |
| 102 simulated peers | 6.5 | 2.5 | 1.9 | 2.4 | 1.4 | 1.4 | 16.4 | 0.1 | 33.2 |

The first four causes already agree, at 13.2 and 13.3. The gap is in reads and routing, which `--rate` models, and in relays and pings. So the design is to give `simulate` foreign clients,
and not to give `scale` a membership protocol, for which its stub supervisor would need NAT, relays, tunnels, colluders, writes and a preload again:

1. Run two to four complete groups in `simulate`, with `--peers-per-core` and charged sends.
2. Issue each lookup and write from a new client on the reader's core, without vote keys, and with a route only at the cached share.
3. Refer it through peers that have no slot in the key's group.

That costs about 5 minutes and 5 GB for two groups. Until then, take the causes of each minute from `simulate`, and pass their sum to `--background`.
