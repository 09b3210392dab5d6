# One overload policy

## Problem

The transport had seven overload mechanisms with no common definition of overload. It decoded reads and writes to shed
them, a read flood from 20 addresses made it refuse all writes, its queues knew neither sources nor deadlines, and only
copies adapted to a slow uplink. [Overload](../docs/lookups.md#overload) describes what replaced them.

Unless stated, figures are single simulated runs with 200 peers. Other changes landed between the groups of rows.

## Class weights

| Scenario | Variant | Lookups succeed | Writes saved |
|---|---|--:|--:|
| `load_surge_home`, cut to 50 s | Read 7, write 8 | 95.1% | 97.1% |
| | The same without rate decreases | 94.2% | 93.3% |
| | The same without source budgets | 92.2% | 88.3% |
| | Read 20, write 10 | 100% | 98.7% |
| The same, seeds 1 and 2 | Old transport | 100%; p99 2.7, 1.3 s | 87.2, 99.8% |
| | Read 12, write 6, bulk 12 | 100%; p99 4.3, 2.0 s | 98.8, 100% |
| 22% of the peers resume, the 30 s after | Old transport | 72% | |
| | Read 12, write 6, bulk 12 | 48% | |
| | Read 18, write 6, bulk 6 | 74% | |
| | The same with a read limit of 250 instead of 400 ms | 66% | |
| | Read 3, write 1, bulk 1, and local traffic as separate classes (chosen) | 84% | |

Wrong guess: "repair first" means a large weight for copies. A copy draws on 64 members and reads on about 20 forwarders,
so the weight costs reads much and gains the copy little. The first queue also gave a local flow a quantum as large as all
other flows together. A burst of statements then delayed pongs by over a second.

The price of saved writes is the read tail during a surge, as the second group shows.

## Congestion probe

Replies are not acknowledged, so a busy member gets no feedback. One-way timestamps in every datagram, as in LEDBAT, were
rejected on paper: most clients send one request and never return the echo. Pings to three references need no new field.
`TestTrafficAdaptsToTheAvailableUplink` has the cases. The figure is the p99 that a copy adds on a 384 kbit/s uplink.

| Variant | Result |
|---|---|
| Base = minimum of the last 4 samples; steps grow by 1% each | 200 ms: the base crept up with the queue |
| The base moves only after 4 late pings; 40 steps of 1% | 54 to 134 ms, but 1.6 s behind a 5 s buffer |
| Two confirming pings at once; copies pause until the queue drains | 53 to 61 ms, and 130 ms. A constant delay of 650 ms cut the copy to 64 kB/s |
| Two equal late samples count as a constant delay | 106 kB/s there, but 200 ms: a full drop-tail queue is constant too |
| Three equal samples without loss, and the rate is restored | Kept. Without the loss condition, a 100 kbit/s uplink jumped to the limit every 28 s |
| The ping leaves before the burst | It escaped the loss of a short queue: 75 to 84% of lookups answered, against 94 to 98% |
| Bulk bursts of 20 instead of 30 ms, tolerance 35 instead of 40 ms | 82 to 118 ms fell to 43 to 72 ms. Kept |

The random-fault campaign then found two false positives that held the rate at its minimum. Jitter: a local queue delays
simultaneous pings alike, so the change of their gap now widens the tolerance, and 250 ms of jitter leaves 111 kB/s. Random loss of
10%: one seed of three copied at 19 kB/s with a threshold of 3 in 8 pings, and at 86 kB/s with 5 in 8.

## Load signal

The first signal was the median plus a multiple of its distance to the lower quartile. Behind a saturated uplink, a third of
the links have a minimum that already includes the queue, so it reported 1.5 s for a constant 650 ms. It now takes the smaller
of the distances to both quartiles.

On a saturated simulated core, 32 times the signal added 9 s to the 40 s stall timeout. A slow handoff became a recovery, and no
lookup succeeded at 160 s. With 512 times the signal there was no recovery, and 50 to 67% succeeded from 100 s on.
That was a wrong guess from one run, and we reverted it. With it, 256 real processes completed no epoch in 7 minutes and the audit missed 5 writes, and
a simulated group that had lost its quorum under overload was not recovered before the end of the audit.

## Result

| Simulated, seeds 1 and 2 | Lookups succeed, % | Lookup p99, s | Writes saved, % | Verdict |
|---|---|---|---|---|
| `request_flood`, 200 peers, half the duration | 100, 100 | 0.22, 0.21 | 100, 100 | Passes |
| `load_surge_home`, 200 peers | 100, 100 | 2.1, 2.4 | 100, 100 | Misses the p99 of the surge |
| `congested_uplinks`, 200 peers, a third of the duration | 99.1, 99.1 | 9.0, 8.8 | 91, 98 | Misses the resume window; seed 1 also the unaffected clients' |
| `peak_and_storm`, 128 peers | 100, 99.9 | 0.66, 0.94 | 100, 98.0 | Misses upload and tail targets; seed 2 also success targets |

With the old transport and an earlier read path, seed 1 of that `congested_uplinks` had 98.2% and 59%.

`sustained_overload` with 200 peers, 1,000 lookups a second and a storm twice as fast (40% in 140 s) **loses its quorum**. A recovery
restored it about 110 s after the load ended, without a lost write. Repair traffic was hardly dropped; the time went into timeouts. The signal
of 200 ms came from the queues of reads, in which repair does not wait, and still added 6 s to each of its steps. A signal that
leaves those queues out of the repair timeouts is the next thing to try.

**The unchanged `sustained_overload` fails** (simulated with `--parallel`, 2,000 peers, seed 1, f10c327). The successor was decided at about 170 s.
None of 46 checkpoint merges ended, and no learner finished its copy. Lookups failed from 210 s on. A recovery was ordered at 290 s and did not
finish, even without load, so the audit could not read 8,133 saved writes. Summaries took 465 MB. The cause is not established. 3,949 writes
failed after they were sent, and [such writes lost the group before](load-shedding.md), which is why the old transport paused all writes.

Attempts on the unchanged scenario, one run each. Real runs had 2,000 processes on five machines with 8 cores. ed469f7 kept the group on real processes.

| Build | Run | Outcome |
|---|---|---|
| Frequent writes pause during an overload; a copy takes any version of a missing key | Simulated, seed 1 | 8,201 writes unreadable |
| The same | Real, seed 1 | Kept by a recovery; p99 missed after the load |
| Also probes, reports and invitations with `Reply` instead of `Fallback` waits | Real, seed 1 | Froze about 70 s sooner, then a recovery that did not end; 8,155 unreadable. Not kept |
| First row, and a copy stays parallel with slow sources (f879092) | Real, seeds 1 and 2 | No reconfiguration at all; 8,231 and 8,119 unreadable |

**It is not fixed, and the one run that kept its group may have been luck.** The last change takes a copy from 24 slow sources from 272 s to under 37 s in its
test, but showed no gain here. The logs of the first three runs show three further delays, none of them tried alone:

- In simulation the first learners start 85 s into the storm, and the group then waits 60 s for them.
- With over f/2 vacancies, a handoff counts as stalled after 5 s plus the load extension (`lacksSources`). Stall reports came 10 to 30 s after the freeze, while proposers were still working.
- The recovery then needs its new members' copies for a quorum, and merges pairwise.

## Finishing begun writes

The three delays above were not the cause. We logged the size of each anti-entropy difference: **with the write pause, two stores still differed by about 400
records**, and the checkpoint could not hand that many over under load ([checkpoint](checkpoint.md#large-differences)). A write has eight forwarders, each
of which decided alone, and the later probes of a refused write were small enough to pass any admission.

Now a new write has the highest level and a begun one level 0, a refused one retries with one full share instead of probes, and a member stores
a copy that has arrived. The pause is deleted. Copies have weight 4 instead of 1.

| 1,200 writes at four times the capacity, simulated | Saved | Failed, but on a member |
|---|--:|--:|
| Random levels, no pause | 175 | 663 |
| Begun writes first | 306 | 71 |
| Also no new write for 1 s after any refusal. Rejected: a real preload lost 13% of its writes | 277 | 39 |

| `sustained_overload`, one run each | Difference of two stores | Outcome |
|---|--:|---|
| Weight 4 alone; 400 real processes on 8 saturated cores, same total load | 400 | No handoff ends |
| Begun writes first as well | Up to 210 | Keeps the group |
| The same, unchanged scenario, simulated, seeds 1 and 2 | Up to 240 | Keeps the group; freezes of up to 72 s |
| With the checkpoint changes and the pacer fix; 2,000 real processes, seed 1 | Up to 120 | Keeps the group; freezes of up to 28 s |

The price is lookups. Quorum reads fell from about 60% to between 7 and 16% of the offered load in the worst minute: writes and copies now take their
shares, and with 15 members gone a read needs nearly all others.

## A storm is not a shared outage

With certified reads, the unchanged `sustained_overload` lost its group again (simulated, 3f08999). We guessed that the load signal slowed the repair, but at a quarter
of the scale most members' signal was zero during the failed agreement. The first report came 70 to 115 s into the storm, because several suspicions
were always recent, so each [waited 45 s for a return](machines.md). Now only suspicions that began within 30 s of each other wait. Without the surge, the first epoch
came one or two 30 s samples sooner in each of six seeds (300 peers).

| Simulated, 2,000 peers | Seed | First learner, s into the storm | Outcome |
|---|--:|--:|---|
| 3f08999 | 1 | | A recovery, and no lookup succeeds; stopped there |
| 901cf47 | 1 | 106 | The first handoff ends 143 s into the storm; stopped there |
| The same with the change, but 25 s | 1 | 62 | It ends at 118 s. No recovery or lost write. **Fails:** 18.5% in the worst minute, and a p99 of 2.4 s from 10 to 20 s after the load |
| The change as merged | 2 | 52 | No recovery or lost write. **Fails:** 5.3% in the worst minute, and a p99 of 2.5 s |

Only 2 to 3% of the writes are saved in time. Nearly all reads are diverted to a quorum, which is slow with a dozen members gone. Without the diversion, 15 to 19% of the lookups succeeded in the first minutes at a quarter of the scale, against 28 to 42%.

## One saturated core (real processes)

30% of 256 peers on one core are suspended from 60 s to 100 s. These runs failed; [later ones](mass-outages.md) sometimes pass. Calm load takes 85 to 100% of the core on a busy
host, so copies of about 400 MB find little spare capacity. Each row is one run, and other changes landed between them.

| Build | Lookups succeed, 120 to 330 s | Back at 100% | Lookups without a result in time |
|---|---|---|--:|
| New transport | 15 to 59% | 97% after 420 s | 995 |
| With the long stall timeout | 18 to 62% | Never | 2,040 |
| Without it; hedged members are asked again | 60 to 100% | From 300 s; p99 under 2 s from 330 s | 1,733 |

The first and the last run lost no saved write. Pacing the copies by the load signal was not tried.
