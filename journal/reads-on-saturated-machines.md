# Reads on saturated machines

## Problem

A model tester found that most of the slowest lookups of a large run begin on a saturated machine, and that reads grow from 7.4 to 10.6 datagrams per peer-second in the storm.
On idle machines, groups pooled their reads from 20% utilization on, which raised the median of 1,600 real peers from 248 to 304 ms.

Figures are simulated, with `--peers-per-core 50 --rented-cores --stolen-time --cpu-slowdown 1.1` and the first minutes of a storm, unless marked. Each is one run.
**The p99 of two such runs differs by 300 ms or more**, mostly by the timing of handoffs. A temporary patch logged each round with its cause, and those counts are exact.

## Who is overloaded

Heartbeats and votes carry the utilization of the processor. The *reference* of a group is that of its 22nd busiest member. A member's *excess level* rises from 0 to 1 over 8 points, from 75% or from 5 points above the reference.
Such a member is asked last, ignores that share of the first reads, and steps down as a leader. `fanout.ComputeOwnExcessLevel` gives other packages the same verdict.

| Option | Verdict |
|---|---|
| The median, as in the tester's patch | 21 colluders that claim to be idle pull it to the least busy honest members, and most of the others then step back |
| The 90th percentile, for the hold | Not built. Seven colluders could make an idle group hold its reads |
| **The 22nd busiest** | Lies move it between honest values, and at most 21 members exceed it |
| Heartbeats alone | They lag by 20 s. After a sudden general rise, all entries ignored first reads, and a test went from under 900 to 903 ms. Each round now carries the leader's reference, and a member takes the highest. A colluder can thereby switch that member's shedding off, which is the old behaviour |
| Every overloaded leader declines | In the same case, all monitors declined in turn. At most three step down in 30 s |

With 800 peers, the p99 of six minutes fell from 1,720 to 1,410 ms, and the median rose from 611 to 624, at equal datagrams for reads. That run also had 10 instead of 14 reconfigurations.

Processors pool reads from 33% and fully from 40%, by the reference. With 35% to 45%, a group near 50% ran up to 0.7 further rounds a second, because the views of its entries lag by a few points. The uplinks keep their ramp from 20% to 30%. Only a test on virtual time shows that gain; the 1,600 real peers were not run again for it.

## Where the further rounds came from

One leader needs about 3 rounds a second for 13 reads. A group ran 4.6 to 5.6.

| Cause | Remedy |
|---|---|
| 5% of the reads are late by the client's timer, and their further entries chose a second leader. It then held the read too, so it rarely won | No race beside a leader that has led a round within 1.5 s |
| Most entries lead no round, so they allowed 240 ms while the rounds of a busy group took 280 ms, and 600 at p90 | The allowance grows by up to 180 ms with the reference |
| Admission charged 2 kB for each relayed read, so an entry with 2 reads a second passed for a flooder. It was refused at 50 ms of delay, and went to the next candidate. A model developer saw this | A pooled read costs its keys only |
| An overloaded leader returned after 45 s and stepped down again. Each new leader asks all members, and must learn who forges | It stays away while 8 more points would overload it |
| One invalid tag among exactly 43 cost each client of the round a retry | A pooled round waits up to 30 ms for a 44th vote |
| A leader that forged all votes cost a retry of 700 to 1,000 ms (real traces) | An entry verifies its own tag if the result misstates its vote. It then bans the leader for 30 minutes, and takes over all its reads |
| A client that had the votes before the record asked the other 21 members | It waits for the record |
| The pruner's first query for the network time asks the other 20 members, because some clocks are wrong: 0.5 small rounds a second | Not changed here |

| 400 peers, seed 12, rounds a second for each group | Minute 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Before these remedies | 5.6 | 4.9 | 4.6 | 5.1 |
| With them | 4.2 | 4.0 | 3.6 | 3.3 |

They were measured only together; all but the allowance and the admission have a test that counts rounds or retries.

**Wrong guesses.** We took the 0.5 small rounds for clients that lacked the record, and fixed that before a log showed the time queries.
We also expected entries to disagree about accusations. They chose another leader for 1 to 5% of the reads, mostly because the first had a full uplink.

## A longer hold

The hold rises to 700 ms between 85% and 100% utilization. We tried 60% to 95%, with 400 peers and two seeds.

| Ramp | Rounds a second, minutes 2 to 5 | p50, ms | p99, ms |
|---|--:|--:|--:|
| **85% to 100%** | 3.2; 3.8 | 589; 641 | 1,130; 1,350 |
| 60% to 95% | 2.7; 2.7 | 668; not finished | 1,330; not finished, 1,290 to 3,830 in its last half-minutes |

That saves under one datagram of about 16 per peer-second, and every read of the tail pays the whole hold. Saturated machines gain least, because they hardly vote any more. The ramp stays, but now follows the reference instead of the median.

We also tried the opposite for the tail alone: each entry could shorten the hold to 30 ms once in 4 s, for a read that had already taken 400 ms. Without a storm, the p99 of two seeds went from 939 and 883 to 880 and 850 ms,
for 5% more rounds. That is near the noise, and gives colluders a lever, so it was not kept.

## Lost queries in an idle group

The longer heartbeat shifted the test of logins on 384 kbit/s from a p99 of 4,010 to 6,580 ms, beyond its bound. A model developer found that. Its rounds had 16 to 20 of the 22 votes, and waited 3 s:
a leader took many overdue members for dead, and repeated no query to them, or to a member that it had not measured. In an idle group without an outage, a round now repeats each once if nobody else is left.

| Twelve seeds, p99 in ms | Median | Worst |
|---|--:|--:|
| Before | 3,970 | 6,580 |
| Always repeat. Slow members then made entries lead further rounds in a test | 3,040 | 6,140 |
| Only if no reply was late | 3,880 | 5,830 |
| **If at most a quarter were late** | 3,350 | 4,800 |

The rule was chosen on these seeds. It then tripled the datagrams of a read in a half-dead group (`TestUnavailableReadCostsAtMostTwoReads`), so it now also needs replies from most of the queried members.
We did not repeat the twelve seeds after that. The test of logins has a p99 of 4,070 ms.

## Costs and limits

- A round without the overloaded members waits for more distant ones.
- In a busy group, a colluding leader can delay results by 180 ms more without being suspected, and a dead one is noticed that much later.
- A forger that leaves the votes of its entries intact is found only by the client's disclosure, as before.
- Three colluding entries and a colluding leader that withholds only their read cost a takeover instead of a race.
- With 10 dead or faulty members, a quorum needs most of the overloaded ones.
