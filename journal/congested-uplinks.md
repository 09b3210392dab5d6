# Congested uplinks

## Problem

`congested_uplinks.toml` adds 650 ms to 30% of the uplinks and leaves them 7% of their rate. It
failed on 500 and 2,000 real processes (reported in bc0a614); [the report](certified-against-quorum.md#congested_uplinks) has the current state. We traced each slow operation with a temporary build.

| Symptom | What the traces show |
|---|---|
| Slow lookups of unaffected clients | Nearly all met refusals. With 2,000 peers at 150-300 s, 631 of a sample of 697 were for one hot key |
| That key's group | No certificate from 63 to 500 s, nor after 661 s. Its median failed round had 1 to 3 signers. The cause is not established |
| Lookups in a group with a certificate | The five servers of a read can all be colluders or saturated. Refusals during a lapse lower the rank of the honest ones |
| Failed lookups of affected clients | Most were at peers with 3 to 7 kB/s left. A request's 1.1 kB of padding is about their whole queue (computed), and the pacer stops at 8 kB/s |
| Failed writes | Frozen members, or busy forwarders in the read for the sequence number. The commit wait leaves 5.2 s for both steps |

A lapse in a hot group turns 120 lookups a second into quorum reads. With 500 peers a hot key has a quarter of that rate, so such
runs understate the problem.

## Relays (kept)

Members behind NAT reach each other through monitors, and each pair found out by itself that a relay is saturated or drops datagrams. A
relay is now avoided for all destinations once a later attempt on another path has overtaken it. We rejected timing the relayed
calls on paper: a slow or dead destination would discredit good relays.

Simulated with 400 peers, 8 records each, 40% hourly churn and only the saturation, for 200 s; seeds 1, 2 and 3:

| Variant | Freeze p50, s | Freeze p99, s | Writes saved, % |
|---|---|---|---|
| Relays in rotation | 7.7, 8.8, 14.1 | 10.8, 14.6, 18.3 | 94.7, 93.4, 88.1 |
| **Overtaken relays last** | 6.4, 5.4, 8.2 | 9.3, 8.1, 10.0 | 91.8, 95.2, 93.2 |
| Also the relay in use, and a slow answer does not restore a rank | 13.4, 2.6, 16.2 | 19.2, 2.8, 16.6 | 94.1, 96.6, 91.8 |

A run has few handoffs, and the last row suggests that the noise is as large as the gain. No row keeps freezes under 8 s.

## Choice of servers (not merged)

An experimental reader went on past silent servers, and gave up after five refusals, which it spaced by 300 ms. It lowered the rank of a refusing
server only if another one answered. Simulated with 500 peers, 8 records each, the events compressed into 260 s and one hot key at its
rate for 2,000 peers; seed 1 only:

| Build | Unaffected p99, s | Reads that fell back |
|---|--:|--:|
| Before | 2.75 | 2,830 |
| That reader | 7.1 | 2,891 |
| Also a delta for each signer, and a priority for certification | Under 2 | 1,762 |

So it showed no gain by itself. We took the last row as a sign that 2,000 processes would nearly pass, which was wrong.

## The reader multiplied the load

We expected lapses, but with their fixes a real run of 2,000 peers (cd34f40, the events compressed into 250 s) had almost none during the congestion. Yet only 86.5% of the lookups succeeded,
and 59% after the resume. The monitors' uplinks were full, and each reaction of a slow read added to that:

| Reaction | Effect | Change |
|---|---|---|
| A quorum read raced after 600 ms | It needs the same monitors, and held the range's read window | Only a cold client races |
| A busy server answered as if it had no certificate | Five refusals started a quorum read | `Busy`, and then another certified read |
| A hot key had 300 caches | At 120 reads a second, each read was a miss. Two caches were asked at once, and fetched from random monitors | The caches of one group come first. They fetch as a reader does, and further caches fetch from them |
| A hedge after 1.25 round trips and 25 ms | That is less than the upload of a few replies, so reads were served up to three times | 100 ms more, and one server at a time under load |
| Each reply had the keys of up to 21 absent signers | Up to half of its bytes, and a square root for each key | A reader keeps them for a group that it reads again |

The table is simulated: 500 peers, both hot keys at their rate for 2,000, and 70 s of the flood. Cells have seeds 1 and 3. Other commits arrived between the
blocks, and each changes which peers are saturated, so a factor of two in p99 is noise.

| Build | Unaffected p99, ms | Certified replies, MB |
|---|--:|--:|
| The first three changes, without the leaves' fetch from the roots; two servers for each hedge | 2,180 (seed 1) | 256 |
| The same, 100 ms later | 2,540 (seed 1) | 221 |
| **The same, and one server for each hedge** | 1,920, 881 | 187, 188 |
| Later: no quorum read under overload | 1,260, 1,050 | |
| **Also known keys omitted** | 778, 759 | |
| Later: leaves fetch from the roots | 1,280 (seed 1) | |
| **Also a monitor answers a reader whose cache has failed** | 1,070 (seed 1) | |

We did not measure the first three changes separately. The login of 15% of the peers needed the rule against quorum reads: 78% of its window's lookups succeeded before (one seed), and 90, 99.9 and 95%
after it in a shorter test, where the failures came with a group that could not finish its handoff.

A second real run of 2,000 peers (bb051fd) still failed, with 85% for affected clients. One hot group had a handoff as the crowd began. The overflow of the first caches then reached the
others, whose misses tripled the requests at the monitors. That led to the last two rows, whose gain no simulation shows: with 45% of the uplinks saturated, p99 was 1.8 and 1.6 s before them,
and 3.6 and 4.4 s after them and after changes to the pacer and to the share of writes. A first version that referred readers above 4 reads a second left the monitors idle.

Under overload, monitors behind a router now serve readers too. One group had only three other monitors that were honest and not saturated.

## Background traffic and processor time

In the real run with 500 peers, heartbeats, pings, pongs, acknowledgements and address validation were 1.5 of a peer's 29.8 datagrams a
second. Time checks were 4.8, copies 3.5, and quorum queries with their votes 6.7. Fewer keep-alives cannot reach 10.

`BenchmarkCall` takes 9 µs for both ends of a call, of which encryption is a fifth and allocation another fifth. We left it as it is.

## 2,000 real processes with certified reads as the default

Seed 1, on six 8-core machines and one core for the supervisor. No run gave a wrong answer or lost a write.

| Expectation | Limit | 3f08999 | 3cdc998 |
|---|--:|--:|--:|
| Unaffected clients' p99 at 60-480 s, ms | 2,000 | 1,460 | 1,710 |
| Affected clients' successful lookups, % | 98 | 99.1 | 99.4 |
| Successful lookups at 690-780 s, % | 98 | **90.4** | **96.6** |
| p99 at 720-780 s, ms | 2,000 | **8,540** | 1,040 |
| Write freeze p99, s | | 38.7 | 2.5 |
| Mean upload at 660-720 s, kB/s | | 38 | 27 |

So congestion and the flood are solved, and the resume is what remains. At 3f08999, the suspended members were evicted after 45 s, and the copies to their successors met their logins.
3cdc998 keeps them. Its failures had another cause: one machine needed three times the processor time of the others, and was 91% busy during the logins.
From 680 s on, it had 1,089 failed lookups and each of the others about 50. In the whole run, 1,108 reads were ended early because the processor was busy.

41e9fb1 held every window, on eight such machines: 1,400 ms, 99.1%, 98.4% and 897 ms in the first four rows. The busiest machine used 58% of its processor time.
The build and the number of cores both changed, so we cannot say which mattered, and the margin after the resume is small.

## With shared rounds

Certified reads are gone, so each read needs 43 timely votes. With 30% congested and 5% colluders, about half of the groups need a congested vote, and their rounds take 680 ms. That is the floor, and it leaves
time for one failover within 2 s, but not for two.

The unchanged scenario with 400 simulated peers, seed 1, had a p99 over all clients of 3.7 to 7.5 s from the congestion on, and under the flood 5% of the operations failed. We stopped it at 360 s, because its simulated disks took 15 GB.
The figures below are from a shorter version: 256 peers with 20 records each, congestion from 0 s, one hot key with 120 lookups a second from 40 s, and the flood from 80 s to 120 s. A temporary build logged each round, relay and slow lookup.

| What the traces showed | Change |
|---|---|
| Congested peers led 10 to 22% of the rounds. Those took 1,360 ms at the median, besides 650 ms for the result, and the pacer of such a leader fell to 15 kB/s | A peer knows that its link is congested after six replies above 400 ms and no faster one. It tells the other monitors by accusing itself, which harms nobody else if it lies |
| Clients gave up after about 930 ms, just before the result, and each retry started rounds of its own | An entry names the duration of its rounds |
| Monitors with 6 kB/s left spent it on acknowledgements and results, and their own lookups failed | A congested entry ignores reads that have other entries, and declines to lead, while five other monitors are fast |
| A congested client took its constant delay for an overload, and asked one or two entries | It keeps its entries while the delay is below 1 s |
| Entries referred the hot key to aggregators above 7 reads a second each, and those needed 2 s or more | A pooled read counts as 1 kB instead of 8. `hot_key.toml` with 512 peers and a crowd of 20 s has a p99 of 1,360 ms, against 1,320 |

The cells are the p99 of unaffected clients in ms, for seeds 2 and 3. The limit is 2,000, and the report names only values above it.

| Build | Congestion | With the hot key | With the flood | Affected clients' worst share of successes |
|---|--:|--:|--:|--:|
| Before | 2,230; 2,590 | 3,540; 3,010 | 6,380; 4,480 | 93.1%; passes |
| The first two changes | Both pass | 2,490; 2,170 | 4,580; 4,190 | 97.0%; 96.3% |
| All five, and a shorter result timeout for congested clients | Both pass | 2,490; 2,270 | 3,840; 3,420 | Both pass |
| **All five, with the decline, and without that timeout** | Passes; 2,500 | 2,850; 2,620 | 3,870; 5,040 | Both pass |
| Also a third entry that relays, round times from relayed results, and hot reads shed from 200 ms of queue instead of 50 | Passes; 2,620 | 2,980; 2,990 | 4,270; 3,650 | Both pass |

Other commits arrived between the rows, and each changes which peers are congested, so the last three rows may differ only by noise. We did not measure the changes within a row separately. The last row was dropped as no better.
The suspension of 15% of the peers passes both of its windows by itself (seed 1).

**Wrong guesses.** The shorter timeout tripled the datagrams of a read when all members were slow, because a new client cannot tell that from its own link. Without a test of the local processor, saturated peers took themselves for congested, and
the successful lookups of `TestKnownBugOverloadWithChurnServesFewLookups` fell from 6.0% to 4.9%. The excess over earlier round trips is no use as the signal: it was near zero for a tenth of the congested leaders.

**The target is missed.** Under the flood the p99 is twice the limit and six times the floor, and nothing here ran on real processes. The slow lookups that remain, by their traces:

- The hot key still moves to aggregators when an entry's queue is briefly long. They have no notion of congestion, and their timeouts assume a round of 350 ms.
- Colluders and silent congested peers are together 44% of the entries, so some first attempts have no working one.
- One invalid MAC costs a second round of 700 ms, because a result has no spare votes. A leader could wait for two more in a round that is slow anyway.

## A hot key beside congested members

With hedged reads, the congestion alone passes: the p99 of unaffected clients was 1,430 and 1,720 ms in the short version above (seeds 2 and 3). With the hot key it was 7,520 and 3,460 ms.
Entries had just stopped shedding [below 100 reads a second](hot-keys.md#with-shared-rounds-keys-that-are-not-hot), and a group whose rounds take 700 ms does not serve that many.

Simulated: 600 peers, congestion from 0 s, and one key with 120 reads a second from 15 s to 45 s, which are 70% of all lookups. Cells are the p99 of unaffected clients in ms, in the first 10 s of the crowd and afterwards.

| Build | Seed 2 | Seed 3 |
|---|--:|--:|
| Shed from 100 reads a second at an entry | 2,810; 2,260 | 8,160; 6,210 |
| From 29 | 3,740; 2,050 | 3,490; 3,760 |
| From 100. Aggregators name their delay, roots wait for their measured time, congested ones stay silent, and inner leaves use half of the roots | The same; nothing was shed | 5,540; 7,220 |
| Those changes, and from 10 | 2,030; 2,250 | 2,650; 2,240 |
| **Those changes, and from 12 only while the entry's rounds exceed 500 ms on a processor that is not busy** | 2,390; 2,060 | 2,520; 2,290 |
| Also more readers at the roots instead of leaves (removed) | 2,360; 2,300 | 2,910; 2,220 |

We did not measure the four changes to aggregators separately. A low threshold for all groups would double the datagrams of a popular key on saturated machines, hence the condition.
Through two tiers and a congested round, the floor is 1.4 to 1.75 s (computed), which leaves no time for a failed aggregator; 44% of them collude or are congested. **So the window with the hot key still misses 2 s here.**

## Real processes

The scenario with 1,000 real peers on 32 cores, cut to 36 s after a warm-up of 5 s: congestion from 0 s, two keys with 120 reads a second each from 12 s, and the flood from 24 s. The builds ran alternately, on tmpfs.
Cells have three runs; in the third pair the host withheld most of the processors.

| Build | p99 of unaffected clients, s: congestion | With the hot keys | With the flood | Successes of affected clients, % |
|---|--:|--:|--:|--:|
| f3dd496c | 5.1; 2.1; 3.5 | 5.7; 6.7; timeout | Timeout in all | 96.2; 93.1; 64.0 |
| dcbc7380 | 3.2; 2.8; 5.0 | 3.7; 2.7; timeout | Timeout in all | 95.0; 96.5; 85.2 |

**No window passes.** Each is only the first 12 s of its fault, before peers know who is congested, so it is harder than the scenario's window of 420 s. We did not trace the flood, and the whole scenario has not run on this build.
The third run of f3dd496c also left five operations without a result.
