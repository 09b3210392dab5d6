# The production ring in a storm, and three million peers

## Problem

No tool had taken 300,000 peers through the storm. `simulate` needs about 4 MB for each peer. `scale` has the ring's size, but no handoff, copy or write.

## Options

| Option | Verdict |
|---|---|
| Give `scale` a membership protocol | Not built: [its stub supervisor would need most of `simulate`](whole-load.md#not-built-membership-and-copies-in-sampled-groups) |
| Give `simulate` foreign clients with a modelled directory | Not built: the next row needs no code |
| **Simulate eight complete groups, whose lookups come from new processes with outdated routes** | A group's load depends only on the slots and records per peer. An outdated route stands for a directory row: it names entries, and the lookup must fetch the current route |

That misses the directory's own staleness and upkeep, so `scale` measures those separately. It also flatters the first minutes, in which the saved routes are still current. It adds 2 datagrams per peer-second of discoveries, which running peers do not send.

## Results

All figures are simulated at f665d490, with free processors, as on desktops. No answer was wrong, and no write was lost.

```sh
pollen-testnet simulate reports/scale/sampled_storm.toml --parallel --seed-records --dir out   # 24 CPU minutes and 6 GB
pollen-testnet scale scenarios/peak_and_storm.toml --peers 300000 --storm-share 0.2 --clients 6 --warmup 15m --duration 10m --logins 0 --cold-clients 100
pollen-testnet scale scenarios/peak_and_storm.toml --groups 4096 --rate 10 --samples 20 --crash-share 0.08 --logins 0 --cold-clients 200
```

[The eight groups](../reports/scale/sampled-storm-seed-1.json), one seed, answered all 51,000 lookups, with a p99 of 744 ms for new processes and 881 ms for running peers, whose worst minute had 1,460. One write of 2,129 failed.
They had 26 epochs and no recovery. The upload rose from 24 datagrams and 4 kB a second to 49 and 22 kB. Reads are over half of those datagrams, because idle groups share no rounds.

| `scale` | 4,096 groups | 32,768 groups |
|---|--:|--:|
| Whole load, right after 8% of the members crash at once: p50, ms; seeds 1 to 3 | 390, 389, 308 | 444, 409, 391 |
| p99, ms | 1,120, 983, 963 | 1,620, 1,360, 1,170 |
| Datagrams for each lookup | 162–173 | 188–200 |
| Running peers through the storm: lookups; p50 / p99, ms | 512; 222 / 888 | 82; 284 / 773 |
| Their rows; heap, MB | 4,096; 4.6 | 4,544; 6.8 |
| Their upkeep of the directory, kB a second | 0.46 | 0.45 |
| Entries that are still members, % | 88 | 83, of ten lookups |

The second column has one client, because six touch more hosts than the emulated addresses allow. The crash of 8% at once is harsher than the storm, in which entries learn of each failure before the next.

So a tenfold ring adds one referral to seven lookups in eight, and nothing else that a peer pays. [Performance](../docs/performance.md#what-grows-with-the-ring) lists what does grow.
