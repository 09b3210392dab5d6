# Reads under a general overload

## Problem

With [25,000 real peers](where-the-time-goes.md#after-hedged-reads-and-background-copies), reads grew from 8.6 to 12.4 datagrams per peer-second as the machines got busy, although [shared rounds](shared-rounds.md) should make them fall.
Rounds took 47 datagrams for each lookup, where 10 reads a second and the full hold allow about 24. We logged every simulated round with the reason for its first read, and found three causes.

All figures are simulated unless marked.

## Any one read ended the hold

A read's hold was shortened by half of its claimed delay, down to 60 ms, and the shortest hold starts the round of all. A fifth of the relays came from colluders that claim the longest delay.
Honest claims were too long as well: after one overload, clients still believed round trips of 0.9 to 1.8 s minutes later, and their median claim was 420 ms. A round served 2.6 reads instead of 4.

`scale scenarios/reference.toml --rate 10 --logins 0 --cold-clients 0 --peers 300000 --peers-per-core 50 --background 14 --samples 8 --group-warmup 50s --group-measure 40s`, with cores about 65% busy:

| Shortest hold | p50, ms; seeds 1 to 3 | p99, ms | Datagrams for each lookup |
|---|--:|--:|--:|
| 60 ms | 457, 462, 473 | 717, 679, 715 | 63.5, 49.9, 51.4 |
| 180 ms | 495, 479 | 734, 701 | 54.4, 49.6 |
| 200 ms | 502, 481, 483 | 770, 683, 740 | 53.1, 48.5, 49.2 |
| 260 ms | 523, 486 | 794, 679 | 51.1, 47.7 |
| 200 ms at 55% utilization, rising to 360 at 85% | 513, 494, 498 | 817, 739, 759 | 51.1, 47.3, 48.3 |
| **The same, but only within 1 s of the leader's last round** (ef94356b) | 521, 485, 494 | 776, 709, 730 | 51.5, 46.7, 46.2 |

The last condition keeps a late read from waiting at a second leader, where nothing shares its round. **This trades latency for capacity.** In two calm minutes of a storm with 400 peers (two seeds), reads fell from 7.8–11.5 to 6.3–7.2 datagrams per peer-second,
and the median rose by 70 to 100 ms. The p99 of the storm's worst minute did not improve: 4.9 and 7.5 s, against 3.8 and 4.7. On 1,000 real peers, the queries of rounds fell only from 22.9 to 21.1 for each lookup (one run each, on different machines).

## The reactions to a late result fed each other

A ring on evenly loaded cores does not show this, so a temporary build made each of 8 rented cores 1.7 times as slow in a random 15% of its periods of 6 s. It ran `simulated_storm.toml` for 120 s with 400 peers in 4 groups, 20 records a peer,
twice the churn, no events, and a slowdown of 1.75 to 1.8. The cores are about 55% busy between those periods.

Such a period could saturate all eight within 12 s. Leaders stepped down for any excess over a median that lagged by seconds: 38 monitors in 6 s, each for 45 s. Colluders never step down, so they then led.
Entries raced second leaders and took over rounds, four fifths of them on processors over 80% busy. Rounds rose from 50 to 175 in 3 s, with up to 60 leaders instead of 9.

| Failed lookups, %; seeds 1 to 7 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 0 | 9.2 | 4.2 | 16.8 | 1.9 | 0.06 | 0.7 |
| Stepping down needs the whole margin, and stops at three monitors | 0.5 | 1.1 | 1.0 | 8.1 | 0.06 | 0.2 | 0.8 |
| An overloaded entry neither races nor takes over | 0 | 7.4 | 4.5 | | | | |
| Both | 0 | 0.2 | 3.9 | 2.8 | 1.0 | 0 | 0.06 |
| **Both, but it takes over after four failures** (44f489ea) | 0 | 0.4 | 2.7 | 3.6 | 0.2 | 0.03 | 0.06 |
| Its p99, s | 1.7 | 6.8 | Timeout | Timeout | 5.8 | 3.8 | 4.6 |
| The p99 before, s | 1.0 | Timeout | Timeout | Timeout | Timeout | 3.2 | 7.7 |

Without the four failures, a faulty leader could withhold every result for as long as all entries are overloaded. The runs are chaotic, so only the sum over the seeds means anything. **The promise of 2 s still fails in six of them.**

These runs had the detector's reaction to an overdue probe switched off. With it, the members sent 7,750 pings in 6 s, and 20% of the lookups failed in two of three seeds at a slowdown of 1.65, before this change.
Eight machines exaggerate that, because each holds an eighth of every group.

## A client paused for too long

In a production promise check on real processes, two clients could not read a healthy range for 50 s. Their successes came at intervals that shrank by a fifth each time, which is the pause of the [read window](pauses-by-outcome.md).
From the code, each of several rounds that fail together doubled it. They now double it once, and a success within 800 ms halves it. A range without a quorum also shrank the window of all ranges, which now takes failures in two (5c49a0a1).
In the heaviest overload test, that costs a tenth of the lookups: 22 to 23% succeed instead of 24 to 26% (three seeds).

## Result

**With 25,000 real peers** ([report](../reports/full-size/25000-cc31611c.json), one run on other machines), rounds took 34 datagrams for each lookup instead of 47, and reads 7.4 to 10.6 per peer-second instead of 8.6 to 12.4.
That build had the hold and the pauses, but not 44f489ea, and also changes to handoffs. **Its p99 was 1,720 ms when calm and 3,090 in the storm,** against 1,650 and 3,670 before, and targets of 800 and 1,200. Reads still grow by 40% with the load.

The production ring at 6992b452, with seeds 1 to 3. The first four cases have the options of [the earlier table](read-tail.md#result), whose figures are in parentheses. The [reports](../reports/scale) are named `CASE-seed-N.json`.

| Case | p50, ms | p99, ms | Datagrams | kB | Target | Floor, computed |
|---|--:|--:|--:|--:|---|---|
| `idle` | **204–229** (204–229) | **412–539** (430–479) | 119–133 (117–125) | 17.4–19.1 | 200 / 370; 20 kB | 159 / 218 |
| `busy-45` | 447–469 (440–452) | **628–684** (616–668) | **52–55** (53–57) | **11.9–12.8** | p99 650; 50; 12 kB | 220 / 381 without a hold; 41 datagrams with the full one |
| `busy-70` | 503–528 (456–475) | **710–791** (675–714) | **46–50.4** (51–56) | **11.5–12.2** | The same | The same |
| `rate-100` | 428–442 (400–415) | 683–830 (654–924) | **48–51** (50–57) | 12.2–13.1 | 40 datagrams | 30, with 11 reads in a round |
| `logins`: `--rate 2 --samples 1 --cold-clients 0 --logins 30 --login-keys 250` | 485–527 | **1,620–3,160** (1,830–2,610) | | | p99 1,500 | [1,900 over these links](logins.md#the-floors) |
| `first`: `--rate 10 --samples 8 --logins 0 --cold-clients 500 --group-warmup 60s --group-measure 1s` | 274–304 | 597–729 | | | p99 800 | |

Just before these changes, the idle p99 was 472, 446 and 538 ms with 127, 122 and 120 datagrams, and after them 539, 412 and 518 with 133, 126 and 119.
300 idle watches cost 11.85 datagrams a second, against a target of 12, and 1,000 have their first states after 1.93 s, against 2 (one seed).

## What failed

| Idea | Result |
|---|---|
| A leader ranks members that are busier than the median up to 150 or 300 ms lower | The busiest cores stayed as busy, and the median rose by 5 to 28 ms. The reply time already excludes a saturated member |
| No race above 70% utilization | Within the noise (two seeds), because the utilization lags by 5 s |
| The same with a utilization that lags by 2 s | 0.1, 1.5 and 3.8% failed with seeds 1 to 3, and the p99 of seed 1 rose to 3.6 s |
| No takeovers at all, or no stepping down | With the pings on, worse in one of two seeds and about equal in the other. Some leaders are on a saturated machine |
| If no leader has spare upload, only the first entry leads | 90, 90 and 82% of the lookups of a shortened `load_surge_home` with 256 peers succeed, against 90, 88 and 79%. Not kept |

**A wrong guess:** we suspected the race first. By itself its removal gains little; the leaders that step down matter more.

## Limits

- Three colluding monitors that accuse themselves keep an honest leader on a busy machine from stepping down. Its entries can still accuse it.
- Under overload, a leader that withholds results is replaced only after four timeouts.
- A client on a saturated machine needs 3 to 4 s for a lookup in a ring that is otherwise 58% busy. It crosses its machine's queue four to six times, and nothing here changes that.
- Logins did not change. With 80 keys on cores that are 57% busy, they take 671 / 1,440 ms (one seed, without the time for cryptography). Their tail is colluding entries in a row, and invalid votes.
