# The tail of one read

## Problem

[Shared rounds](shared-rounds.md) left a loaded read at a p99 of 1,140 to 1,270 ms against a target of 650, and 25,000 real peers [at 2,600 in a storm](where-the-time-goes.md).
We logged every message of each simulated read, and read the slowest 2%. Figures are simulated, with one or two seeds for a step, so differences in p99 below 50 ms mean little.

**A third of that p99 was the simulator's.** It sent all heartbeats at one instant, which stalled every core for half a second. With a phase for each member, the same product had 845 to 966 ms.
The cost model changed at the same time, so the baseline below was measured again.

## Result

`scale scenarios/reference.toml --logins 0 --cold-clients 0`, seeds 1 to 3, at 9ca9624f. "Before" is the parent of 8b858ac8, with two seeds where marked, and other groups for the same seed.

| Case | Before: p50 / p99; datagrams | p50, ms | p99, ms | Datagrams | kB | Target |
|---|---|--:|--:|--:|--:|---|
| Idle | 201–215 / 418–548; 135–150 | **204–229** | **430–479** | 117–125 | 17.2–18.2 | 200 / 370; 20 kB |
| Cores 45% busy | 441–445 / 842–859; 56–59 (two) | 440–452 | **616–668** | **53–57** | **12.1–12.9** | p99 650; 50; 12 kB |
| Cores 70% busy | 478–496 / 962–1,030; 49–52 | 456–475 | **675–714** | **51–56** | **11.9–12.6** | The same |
| Ten times the load | 437–452 / 725–738; 49–53 (two) | 400–415 | 654–924 | **50–57** | 12.3–13.8 | 40 datagrams |

| Case | Options |
|---|---|
| Idle | `--rate 10 --samples 8 --group-warmup 180s --group-measure 60s` |
| 45% busy | `--rate 10 --peers 300000 --peers-per-core 50 --background 5 --samples 16 --group-warmup 70s --group-measure 30s` |
| 70% busy | The same with `--background 15 --group-warmup 90s` |
| Ten times | `--rate 100 --samples 4 --group-warmup 20s --group-measure 8s` |

The median loaded read spends 65 ms on the way to its leader, 140 ms in the hold, and 230 to 250 ms in the round and on the way back. Its rounds cost 28 to 32 datagrams, the entries and the route 21, and probes of the new client 2.
Without the hold, the floor for a common leader is 220 / 381 ms. **50 datagrams and 650 ms are about one point of the same curve**: colluders that only delay results give 49 to 50 datagrams at 619 to 632 ms.

## Causes, and what each remedy gained

| Cause in the traces | Remedy | Effect |
|---|---|---|
| The result had arrived, but colluders withheld the route in turn. The commonest cause | The client requests the route from every entry that delivers a result | With the next two: p99 from 850 to 780 ms at equal datagrams |
| A false row, in 0.4% of the reads | A referral after 250 ms without an answer | Those reads: from 1.4–2.2 s to 0.5–1.0 s |
| One altered result started a retry | It waits 150 ms for the other entries | |
| Distant clients waited as long as near ones | The hold shrinks by half of the read's round trip to the leader | A fixed hold: 779 ms and 59 datagrams. Less the whole trip: 751 and 56. Less half: 727 and 55 |
| A new leader counted on crashed members for 6 s | One overdue reply, or missed heartbeats, takes a member out of the count | With a new candidate for each overdue reply, and no penalty for busy members: 727 to 685 ms |
| Members retired during a round, and its votes named two configurations | The leader starts a second round in the next one | No retry in the test. Not measured by itself |
| A dead, saturated or colluding leader cost 1.4 to 1.9 s | A late read goes to two more entries, which choose the second candidate | 1.6 s to under 1 s in the test |
| Each of a dozen near leaders had to learn who forges tags | Entries keep what a disclosure shows, for up to 7 members | Not measured by itself |
| An entry kept the time of one slow round for good, and excused any leader | It expires after 20 s, and is that of the 43rd answer | A tester had used it to hold a group at 2.9 s |

## Agreeing on a leader

Entries that disagree cause a round at each of their leaders. We tried four rules, in a storm of 500 simulated peers on rented cores.

| Rule | What happened |
|---|---|
| One accusation for each monitor, beside its private suspicions | An idle read took 1.4 rounds |
| All suspects in one message, a weight of 1 for each accuser, and exact sums (8b858ac8) | 1.2 rounds. But after a storm every monitor had some weight, each message reordered them, and a second leader led half as many rounds as the first. One colluder that accused all others came first |
| Plain counts of up to 7 suspects, two needed | Stable. But six colluders put three accusations on every honest monitor, and one of them led an idle group for minutes |
| **Full weight for three suspects, less for more, and one and a half accusers needed** | 1.1 rounds |

Suspicions of 20 minutes used up the honest monitors in a storm. With one minute, the colluders came back in turn. So a leader that has answered late is suspected for a minute, and one that has not for 30.

## What failed

| Idea | Result |
|---|---|
| A monitor above 85% utilization refuses to be an entry | Only the colluders went on answering: p99 of 1.4 to 3.5 s, partly because one of them could inflate a new client's load signal |
| Each monitor above 85% says so | Under a general load all honest ones did, at 2.6 datagrams a read. Now only a leader does, if it is well above the median member |
| A leader asks busy members last | The 43rd of fewer members is farther away: a round took 48 ms longer. The measured reply time already ranks them |
| The race with the second leader at the p90 | A third more rounds. It now starts 100 ms later, and the entry checks the read's age, because colluders claim short times |
| An idle read asks all entries for the route after one failure | 444 and 436 ms against 479 and 430. Removed |
| The leader first in each row (computed) | Saves 1.5 datagrams. The first candidate colludes as often as any entry |
| Entries only name the leader (computed) | Saves 5 datagrams, but no entry could then see a leader that drops the clients' reads |
| Four entries without acknowledgements (computed) | The same cost as three with them, and 3% of the reads fail in a storm |

**A wrong guess:** we expected to halve the 22 datagrams of the entries. A path costs five, and three paths are needed while a fifth of the monitors collude. One reply for the route and the record would save one more, and was not built.

## Direct reads stay

A client asks the members itself if 52 are public. That takes about 60 lines, because writes need the same queries. In `make bench` it gave 156 / 220 ms. Without it, the median was 238 ms in the warm-up,
and 451 / 596 once other work on those cores made the groups pool (one run each).

## Limits

- A colluding leader that stays within the allowance can add about 400 ms to each read of its group (computed), until the race ends the read. The emulated ones add 80 ms. Three colluders can displace six honest leaders.
- At 100 reads a second, a group with seven colluding monitors is at the capacity of its honest uplinks. It collapsed to a p99 of 4 s with two earlier builds, and had 0.9 s with the last.
- **A storm still exceeds 2 s once the median core is about 70% busy.** With 500 simulated peers, 8% crashed in 20 s and 8% more in 200 s. At a2daffaf, the worst minute of four seeds had a p99 of 960 and 1,060 ms at 64% and 54%,
  and of 3,460 and 3,500 ms at 71% and 73%. Reads then rose from 7 to 10 datagrams per peer-second, so races and takeovers add to that load. With an earlier build, a group with about ten colluders and a bare quorum stayed at 7 s for two minutes.
- An idle read has no hold to hide a failed supplier, and its tail has mostly two or three colluders among its four entries.
- The product code did not shrink: it has 8 lines more. The entries' own rounds after a timeout overlap with the race, and are the next mechanism to try deleting.
