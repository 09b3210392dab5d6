# Shared rounds

## Problem

A read needs 43 votes that were cast after it began. At fa62737, each read paid for its own: [127 datagrams, and 335 / 730 ms](whole-load.md) (p50 / p99). Reads were half of the datagrams that
saturated one-core machines, and ten times the load collapsed the busiest forwarder's uplink. The floor is 159 / 218 ms, if the nearest honest monitor collects the votes.

Only sharing saves datagrams, and sharing needs a common leader and a wait. So no fixed design is both fast and cheap, and this one follows the utilization. [The manual](../docs/lookups.md#a-quorum-read) has the rules, and [a later entry](read-tail.md) the changes since.

Figures are simulated with `scale scenarios/reference.toml --rate 10`, unless marked. *Loaded* adds `--peers 300000 --peers-per-core 50 --background 15`. About a fifth of the monitors collude, and they have the best links.
The steps have one seed and 16 to 40 groups, so differences in p99 below 100 ms mean little.

## Result

Three seeds each. The baseline had a shorter warm-up and more groups.

| | Target | fa62737 | Latency | Datagrams | kB | Further options, and commit |
|---|---|---|--:|--:|--:|---|
| Idle | 200 / 370; 20 kB | 335 / 730; 127; 20 kB | 200–217 / **453–472** | 150–161 | **20.7–21.8** | `--samples 8 --group-warmup 180s --group-measure 60s`, bf13c51d |
| Loaded | p99 650; 50; 12 kB | 389 / 1,050; 134; 21 kB | 458–478 / **1,140–1,270** | **52–57** | **12.0–12.6** | `--samples 16 --group-warmup 90s --group-measure 30s`, c66bdfb4 |
| `--rate 100` | 40 datagrams | 2,910 / 7,980; 163; 34 kB | 436–445 / 856–1,140 | **56–62** | 13.4–14.2 | `--samples 8 --group-warmup 20s --group-measure 5s`, bf13c51d |

- **Idle, a read costs more datagrams than before.** It takes about 1.5 rounds, because entries disagree: each has suspicions of its own, and colluders relay where they like. The p99 consists of forging leaders that an entry has not met yet, and of false rows.
- **Loaded, a read is slower than before.** A third of the reads above 950 ms met a refusal. Most others had three colluding entries, a false row, or a leader that stalled.
- At 100 reads a second, entries, relays and the route cost 24 datagrams, whatever the batch. The leaders' uplinks limit the batches, so the rounds cost the other 32 to 38.

| Real processes: 64 members, 1 kB values, 80 ms round trips, tmpfs, one run of 8 s | fa62737 | Goodput per second | Latency |
|---|--:|--:|--:|
| One client, 500 offered | 195 | 481 | 370 / 685 |
| One client, 800 | | 757 | 827 / 1,838 |
| Eight clients, 1,000 | 360 | 968 | 338 / 620 |
| Eight clients, 1,600 | | 1,566 | 365 / 720 |

No read failed. One client at 200 a second now has a p99 of 0.72 instead of 0.11 s, because its group pools. `hot_key` passes with 512 simulated peers (one seed), and `home_networks` with 512 (one) and 256 (two).

With 25,000 real peers on 500 one-core machines, bf13c51d no longer collapsed. It answered 99.973% of the lookups, in 530 / 1,450 ms when calm, and with a p99 of **2,610 ms** in the storm.

## Who chooses the leader

A client reads from one group every eight hours, so it can learn nothing. An entry sees a read every second. Hence the client only names its entries, and **the entries choose**.
Each relays the read to the leader and returns the result. That costs two datagrams for each entry, covers loss, and lets the entry judge the leader on every read.

| Idle, step by step | Latency | kB |
|---|--:|--:|
| Rounds, with entries from referrals | 375 / 1,180 | |
| Three entries from the [directory](directory.md), of which one acknowledges and supplies the route | 211 / 1,080 | 21.7 |
| Four entries that all acknowledge. The first to do so supplies the route, and an entry repeats its relay before it takes over | 202 / 473 | 23.8 |
| Entries share their suspicions | 202 / 509 | 18.9 |
| The same, but colluders lead useless rounds | 206 / 559 | 22.5 |

The first design had no acknowledgements, to save datagrams. But 17% of a row's contacts had left their slots and 21% colluded, and a silent entry looked like a running round.
By those shares, all of three entries fail in 4% of the reads, and all of four in 1.4%.

A late leader is not yet a faulty one. The entry first repeats the relay and pings a third member: without a pong, the cause is a queue, which a second round would prolong.
It then leads the round itself, and suspects the leader only if that round was faster. An invalid MAC proves nothing to a third party, so the client discloses the secret of its challenge afterwards.

## One leader for a busy group

| Loaded, step by step | Latency | Datagrams | kB |
|---|--:|--:|--:|
| fa62737 | 389 / 1,050 | 134 | 21 |
| Each entry keeps its own suspicions | | 87 to 101 | |
| Entries share them | 454 / 1,030 | 55 | 12.2 |
| Colluders lead useless rounds | | 62 | |
| A hold of 250 instead of 200 ms | 483 / 1,390 | 51 | 11.9 |

We expected independent suspicions to converge. They did not: entries that disagree cause a round at each of their leaders, and one chance suspicion splits a group for a minute.
Accusations fixed that, and opened two attacks. Colluders could accuse every honest monitor, so each monitor has one accusation at a time. They could retaliate against the next leader, so a suspected monitor has no say.

The order of the candidates is a hash of the ID and the range. It survives a change of the other monitors, and nobody can choose an identity that comes first.

At ten reads a second, a hold of 250 ms gives batches of 3.4. The round then costs 29 datagrams for each read, and entries, relays and the route the other 22.
The median round takes 162 ms, and the mean wait is 160 ms (computed), which leaves about 160 ms of the median read for the way to the leader and back. **So 50 datagrams and a p99 of 650 ms exclude each other at this rate.** Fewer groups would give larger batches for the same hold.

The hold first reached 250 ms at 40% utilization. Real one-core machines ran at 35 to 48%, and paid all of it although they had spare processor time. It now gets there at 60%.
It starts at 130 ms, because at 110 ms a pooled read still cost 93 of 109 datagrams, and also took the detour.

## Ten times the load

With `--rate 100`, the first version took 181 datagrams and had a p99 of 4.9 s. Near leaders filled their uplinks before the median member was busy, and each timeout started a further round.

| Remedy | Reason |
|---|---|
| A leader advertises the share of the read IDs that its uplink can carry | All entries send the same reads to the next candidate, without a refusal |
| Members estimate the *demand*: the monitors' upload if no read were shared | The median member does not show the full uplinks of a few monitors |
| Only three entries relay a pooled read | The fourth bought latency that the hold spends anyway |
| A round starts once its queries would take 170 ms of the upload | Its last queries otherwise miss their timeouts |

## The tail

| Finding | Cause | Remedy |
|---|---|---|
| 3,200 real peers: a tail of seconds | The probes of 12 landmarks filled the gateway pool of clients with blocked UDP, which then stayed with the bootstrap peers. Clients also waited out a leader that had forged all its MACs | The same scenario with 2,400 simulated peers went from 286 / 3,530 to 290 / 1,280 with an immediate retry (and unrelated changes), and to 221 / 758 with the pool fixed |
| 2,000 real peers: p99 of 2 s in a storm | In the simulator, the pooled leader had a thin uplink that began to carry copies. Entries left it one read at a time | An entry takes over all its reads at once. With a killed leader, the median of the affected reads fell from 1,410 to 720 ms. One seed of the storm with 256 peers went from a p99 of 976 to 752 ms, with the shorter hold |
| Simulated, loaded: p99 of 1,650, 1,580 and 1,150 ms in three seeds | The replacements of three silent entries ranked fourth and fifth, so they acknowledged a pooled read and did not relay it | They move to third, and two withheld routes suffice for a replacement: 1,220, 1,270 and 1,140 |
| Timeouts of 1.6 s at 55% utilization | An entry that leads no round gets no new reports, and believed an overload for a minute | It does so for 5 s |

## Not built

| Option | Reason |
|---|---|
| Signatures over a Merkle root of the challenges | [Measured and rejected](vote-format.md) |
| One mechanism with [aggregation](hot-keys.md) | MACs cost the leader about 3 kB for each read, so a hot key would still fill the monitors' uplinks. An aggregator's signed votes cost the group the same for any number of readers |
| Rounds for every read | Where 52 members are public, a lightly loaded client still asks them itself, which saves a round trip |

## Limits

- A leader can withhold the first result of about one read in eight, or delay all of them within the allowance, without being suspected.
- Colluders can lead useless rounds, or accuse different leaders towards different monitors. That costs datagrams, up to those of an idle group.
- A member with invalid MACs costs one retry at each new leader.
- A client can exclude an honest voter at one leader through a collision of the 2-byte checksums. Excluded members therefore remain the last resort.
- A group that is almost never read learns nothing. In a ring of two groups with one client, a lookup takes 207 datagrams beside colluders.

[A tester's attacks](attacks-on-rounds.md) found three further faults, which are fixed.
