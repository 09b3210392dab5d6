# A partition that ends without an epoch

**Problem.** [`machine_faults`](ladder.md#faults-of-machines) failed because the machines stayed saturated for 40 s after a 50/50 partition. The aim was that a group without a quorum sends less than a calm one.
**That aim is missed:** it sends 2.4 to 2.7 times as much, down from about 4. But the traffic now returns to its calm level about 20 s after the heal, because the epochs and recoveries of that time are gone.

**Method.** All figures are simulated, except where noted: the network and load of `machine_faults.toml` with 260 peers in two regions, one of which is cut off for 45 s, and
`--groups 4 --seed-records --peers-per-core 52 --rented-cores --cpu-slowdown 1.15`. A core then carries about 30 datagrams per peer-second. A temporary patch counted datagrams by calling function and by second,
and logged each report, due agreement and decision. The log found more than the counts did.

## Causes

| Cause | Change |
|---|---|
| Each entry led its own rounds, and each round asked all silent members | **Reads.** With over 24 silent members, all reads are pooled, and a leader starts one round a second. It probes one silent member a second, and asks all once one answers |
| Reports went to the other side. After the heal, that side's accusations made each member probe its own side | **Reports.** Neither happens |
| Members without a quorum started an agreement. It decided an empty epoch 15 s after the heal, in which every last suspect was reported, so a second epoch followed | **Epochs.** An isolated member starts none. Once it has at most 10 suspects again, it withdraws its whole report, and the group waits one to two minutes |
| Each member of an arbiter probed up to 96 peers every 5 s for a request that it could not order | **Arbiter.** It takes no sample and keeps no request while it is isolated, and for 10 s afterwards |
| Once the epochs were gone, the supervisor ordered a recovery 3 s *after* the heal, in two of five seeds. Its first probe found the members back, but the next ended after 500 ms with 10 to 16 answers | **Supervisor.** It remembers their return for 15 s |
| Under load, an unanswered probe of a suspect blocked the next for up to 35 s | Its timeout is no longer extended |
| Each failing lookup searched for a newer route on 12 paths | Four paths, if an honest member has voted. The search's requests fell from 1.4–1.7 to 0.8–1.0 per peer-second |

Datagrams per peer-second for seeds 1; 2; 3. The rows are cumulative, and calm is 10 to 11.5.

| Product | Last 30 s of the partition | 0 to 10 s after | 20 to 30 s | 30 to 45 s | Configurations within a minute |
|---|--:|--:|--:|--:|--:|
| Before | 40; 43; 42 | 45; 47; 46 | 27; 34; 30 | 21; 25; 22 | 1; 4; 3 |
| Reads | 28; 37 | 46; 48 | 29; 34 | 23; 29 | 2; 5 |
| Reports | 28; 36 | 44; 46 | 24; 29 | 22; 23 | 2; 4 |
| Epochs, and no samples | 27; 33; 27 | 44; 49; 44 | 15; **38**; 15 | 14; **38**; 13 | 0; a recovery; not recorded |
| All (5b8bd245) | 25; 31; 27 | 43; 45; 43 | 13; 16; 12 | 13; 11; 12 | 0; 0; 0 |

The last row includes other changes of that time to reads. From 20 to 30 s after the heal, 0.8, 7.8 and 3.1% of the lookups took over 2 s before, and 0, 0.3 and 0% now.

## What did not improve

- **Groups that really lack members.** If a tenth of the peers crash 15 s before the partition, some groups have over 10 suspects, and replace them 20 s after the heal. From 30 to 45 s after it, 9, 0 and 0% of the lookups took over 2 s before, and 1, 13 and 3% with nearly the final code (seeds 1, 2 and 4).
  The configurations fell from 8, 8 and 5 to 0, 2 and 5.
- **The first 15 s of a partition** still cost 40 to 44 datagrams, a third of them probes. We left those, because crashes need the same detection.
- **The first 10 s after it** are saturated too: paths through NAT must be opened again, each suspect must answer a ping, and the lookups of 10 s retry.
- After 31 members of one group crash, it serves again after 18.8 s with seeds 1 and 3, against 18.6 and 19.0 s (`group_recovery.toml`, 400 peers). 181 and 212 lookups failed, against 152 and 162.
  Neither the pooling nor the narrow search explains that: without the first, 189 and 209 failed, and without the second, 290 and 173. Seed 2 took 64 to 65 s with both products, and we did not trace it.

## Wrong guesses

- **That cheaper reads would shorten the aftermath.** They were the largest part of the partition's traffic, and removing them changed nothing after it. No backlog outlasts the partition; decisions do.
- **That one backoff for each silent destination would do.** We did not build it. A peer sends about one datagram in 2 s to each, so the backoff would have to be longer than that, and would delay the healing.
- **That waiting for the whole probe fixes the supervisor.** It only moved the order to the next probe, which reused the ring's sample and ended early.
- **That the empty epoch had no use.** It reset the arbiter's wait of a minute. A test with real processes lost five of 13 members as a one-way partition healed, and the range served again after 67 s instead of 10 to 24 s.
  With the wait of 10 s it took 23 s, in one run.
- **That searches for failures sustain an overload without a partition.** Not counting a member as overdue while its other datagrams arrive gained nothing with three seeds.
