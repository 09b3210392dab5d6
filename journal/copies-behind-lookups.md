# Copies stay behind lookups

## Problem

With 25,000 peers, lookup p99 [rose to 4.2 s](where-the-time-goes.md) while the copies of a storm ran. We blamed the busiest tenth of the machines, whose clients make a tenth of the lookups.

**That guess was wrong.** Each machine had logged its own clients' latency. These are the medians over the machines, for the storm's last minute:

| Client's machine busy, % | 38 | 57 | 72 | 84 | 91 | 99 |
|---|--:|--:|--:|--:|--:|--:|
| p50, ms | 630 | 641 | 660 | 704 | 721 | 784 |
| p99, ms | 3,770 | 3,720 | 3,980 | 4,100 | 4,560 | 4,970 |

The clients of idle machines had nearly the same tail. In the [simulated machines](cpu-model.md#rented-machines), the slow lookups came in bursts of one group, during its handoff:

1. A group reports failures in batches of four, so four to eight candidates start to copy together.
2. They need 70 to 120 s for 21,000 records, because each supplier gives them a small share of its upload.
3. The group waits for them for 60 s. The epoch therefore always came first, and made them members.
4. A member copied at full speed, in a class that outranks reads. So the copies were fastest during the handoff, which then took 10 to 30 s.

## Options

All figures are simulated, with 1,000 peers in 8 groups on 20 machines, 4 minutes of the storm and one seed. Any change alters the later events, and a run has only six to eight epochs.

| Build | Lookups over 1.2 s, of 34,000 | Worst minute's p99, ms | Its datagrams per peer-second |
|---|--:|--:|--:|
| bb7ba7dd | 545 | 2,620 | 23.5 |
| The same with a seventeenth of the records: the limit for any change of the copies | 106 | 1,090 | 13.7 |
| No copy is ever urgent | 245 | 1,500 | 20.6 |
| **ac9d0a17**: urgent only without slack, half the highest rate, and busy suppliers decline | 238 | 1,280 | 20.4 |

A newcomer gives [partial votes](partial-votes.md), so its group needs the copy only for the next epoch. It stays in the background unless one of these holds:

- newcomers, vacancies and unresponsive members exceed half of the slack;
- the configuration is a recovery, or has stalled, or is not active after 40 s. We first took 20 s, and the three worst bursts of a whole storm were then handoffs of 20 to 25 s;
- the member was already incomplete in the previous configuration.

**The slack rule is the whole measured gain.** The other two changes are within the noise, and rest on computation: supplying is about 4% of a machine's time, and a copy at the former highest rate was 40%.

A supplier declines with the probability of its busy level, so that the processes of one machine do not switch together. A colluder never declines. A copy therefore spares at most a third of
the members, which raises the colluders' share of the supply by half at most. They gain no slot by it, and an injected record still needs a colluding lister too.

On real processes, 2,000 peers on 40 machines then had a storm p99 of 1,150 ms instead of 2,000, with the median machine at 46% in its worst minute. That build also had
faster handoffs and hedged reads, and quieter machines, so the run does not apportion the gain.

| Not kept | Result |
|---|---|
| Delete the request window, since the transport has one | A copy behind a downlink of 20 kB/s took 378 s instead of under 103 |
| The transfers of a handoff leave the burst allowance to lookups, like copies | 14% of the lookups during handoffs took over 1.2 s, against 9% (15 handoffs each) |
| The same, with a quarter of their weight | 5%, but handoffs took 12 s instead of 9, and a saturated group needs them. Worth more seeds |
| Copy by prefix, without lists and key requests | Not built. It saves 0.3 of 26 datagrams a second, and a tenth to a third of the prefixes would differ from the lister's (computed) |
| Start a copy at the first failure | Not built. When calm, the next list replaces that candidate, which adds up to 37% to the copies (computed) |
| Busy peers relay less, and serve fewer routes | Not built. Those are a seventh of the datagrams, and the busy share of a slow machine hardly follows its datagrams |
| Copy headers at once, and values over an hour | Not built. It is the only large saving left, about 3 datagrams a second, but needs a new rule for how many members hold each value |

## Why the load still rose after 270 s

A group's fourth failure comes 150 to 200 s into the storm, so all groups start their copies in one wave and must catch up with three minutes of failures. Each group's first epoch without a supervisor also doubles
the size of its route. Later epochs add nothing, because members shorten the proof. With 800 peers, the whole storm and the load of the large run (`--cpu-slowdown 1.25`, b6385dc0, one seed):

| Minute of the storm | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 1 after | 2 after |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Datagrams per peer-second | 10 | 13 | 16 | 20 | 18 | 20 | 22 | 18 | 21 | 24 | 21 |
| Of these, copies and fetches | 0.4 | 1.8 | 3.1 | 6.4 | 4.5 | 5.9 | 6.0 | 5.0 | 6.3 | 7.2 | 6.2 |
| Median machine busy, % | 43 | 51 | 58 | 72 | 64 | 67 | 71 | 55 | 64 | 73 | 69 |
| p99, ms | 712 | 1,120 | 988 | 1,390 | 1,140 | 929 | 1,830 | 1,080 | 1,280 | 1,610 | 1,500 |

So the fifth minute begins a plateau. It rises per peer, because the survivors share the work, but hardly per machine, and it outlasts the storm by minutes. The floor of the copies is 3.8 to 4.2 datagrams a second (computed).
Handoffs covered 6% of these lookups, and had 47% of those over 1.2 s.

At a2daffaf, with the later changes of reads and handoffs, the first 330 s of the storm at that load have a worst minute of 801 and 994 ms, with the median machine at 64% and 67% (seeds 1 and 2).

## Slow recoveries on a saturated machine

We [suspected](checks-after-shared-rounds.md) that the pacing of copies had made recoveries take 72 to 96 s. To test that, 130 simulated peers in two groups shared one core that was 55% busy, and 26 members of one group crashed.

| Seeds 1 to 3, at 5cfef624 | Outage, s |
|---|--:|
| With pacing | 94, 64, 59 |
| Without pacing | 85, 90, 88 |
| With pacing, and almost no records | 39, 21, 19 |

**The opposite is true: the copies were too fast.** A recovery needs none of them, but 39 candidates at the lowest rate, then 100 records a second, saturated the core. Every timeout of the recovery grew with that queue.
Adding the retry delay to the pace gave 46 to 110 s over five seeds, and was dropped. Above a utilization of 92%, background copies now fall to 20 records a second.
At a2daffaf, seeds 1 to 5 have outages of 51, 42, 27, 57 and 35 s. That build also has other changes of the recovery, and limited the copies of a group without slack to 100 records a second.

**That limit was a mistake.** A tester, which is a model, ran busy loops of the lowest priority beside real peers. They count as saturation, so a recovered group stayed without slack for over 190 s instead of 33.
Such copies are unpaced again, and a waiting one notices the loss of slack within 2 s. The five outages are then 51, 43, 38, 60 and 49 s. Counting that time as idle would have hidden the load of peers that run at a low priority themselves.

After a healed partition, a real run had saturated machines too. Simulated with 1,000 peers, the copies were only 1.9 of the 46 datagrams a second in that minute, and pings, reads and membership the rest.

## Two bugs that the change exposed

- The takeover of a second recovery always waited 5 s for the newcomers of the first to count as running. The fixture of seven tests passed only if its read missed those seconds, and failed on 3 of 12 seeds.
- A member of an unproven recovery pulled nothing. If it promised after its successor's activation, it kept its membership and records for good. The needless wait had hidden that.
