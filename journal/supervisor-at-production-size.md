# The supervisor at 600,000 peers

**Problem.** A real supervisor hung at 8,192 groups, and stopped its lists after an outage and a storm. The load test ran on virtual time, where
nothing queues, and had shown neither. It now drives a real process. Every figure below is from a single run on a heavily shared machine, so the gain of each
change is known only from profiles.

| Finding | Evidence | Change |
|---|---|---|
| The resize review was quadratic | 428 ms for each tick of 1 s | Binary search; no search for merges unless one is prepared |
| A window on challenges shrank to 128, and departed peers filled it | 607 of 2,048 lists in 2.3 list intervals (150,000 peers, intervals divided by 4) | A rate that follows the size of the ring |
| Sampling seed peers missed the cache about 50 times for each renewal | 31% of the event loop | A large registry reuses each sample briefly |
| Lists copied their contacts | 425 MiB with 4,096 groups | They share those of the registry |
| Each status counted everything | 140 ms | Figures are refreshed in the background |

System calls moved to two goroutines; they take about a quarter of the CPU time. Sharing one challenged sample among several lists would cut
most of the load. It was not built, because after a long outage those groups would converge on the same peers.

## Wrong guesses

- **Shed puzzle requests first.** After a restart, almost nobody registered for 90 s: the supervisor derived each sender's keys and then refused it, and the
  peers retried after 1, 2 and 4 s. With slow retries, and unknown senders dropped before the derivation, 173,000 had registered by then, against 5,000.
- **Allow 512 builds at once.** Each further round of a build waited behind up to 240,000 challenges: 66 lists in the first 90 s. With a short queue there
  were 1,300, though on a less busy machine.
- **Trust the generator.** When it lagged, it timed out calls whose replies it had not read, and collapsed by itself. It also cannot solve the puzzles of more
  than about 4,000 registrations a second, so real peers would return faster than in this test.

## With certified reads

The load test then got time polls, header requests and rotation, and a virtual machine with 8 cores to itself. The supervisor failed it.

| 600,000 peers, one run each | Before | After |
|---|---|---|
| All lists after a start from the key | 1,243 s | 769 s |
| Lists after a restart in a storm | 2,770 of 8,192 in 1,356 s | All in 901 s |
| Event loop, ninth minute of the first phase | 93% busy | 73%, with lists on schedule |

In the failing run, the supervisor twice took its own overload for a partition, because most challenges of a list failed, and paused all lists for five minutes.

| Change | Gain, from the profiles |
|---|---|
| BLS keys are verified on other threads, with three times the budget | 13% of the loop; 39% of a core in the storm. By calculation, the first headers of 1,024 groups take 133 s instead of 400 |
| So are proofs | 4%; 12% in the storm |
| A new route no longer scans the table | 4% |
| A challenge behind NAT returns a token instead of answering a second ping | 4 datagrams instead of 6; not isolated |
| Resizes are reviewed less often in a large ring, and the group table holds its keys | Up to 5%; not isolated |

The emulated members also began to answer health probes between the two runs, so the first had more of those than a real network.

**A million peers fail.** After 1,843 s, 11,364 of 16,384 groups had a list, and the supervisor had paused three times for failed challenges. That run used a scratch build, with cached
keys in the generator and easier puzzles, because 8 cores cannot emulate that many peers otherwise. We did not establish whether the supervisor or the generator stalled. Next steps: judge a partition by
several lists, put the time poll into the renewal, and replace the LRU list of the links, whose cache misses take 12% of the loop.

## The pass did not repeat

The same test on another virtual machine with 8 cores **failed** at cd34f40: 132 of 8,192 groups had a list 15 minutes after the restart. Twice, one sample with mostly failed
challenges had paused all lists for five minutes. The generator shared the cores, and its lag fails challenges too.

| Run | Changes | Outcome |
|---|---|---|
| 2 | A failed sample is discarded, and starts a refill only once such samples have excluded a sixteenth of the registry. No reflection in a renewal (5.6% of the loop), one MAC state (2%). The supervisor has priority over the generator | No pause. The generator lagged by up to 32 s, and the first phase took over 1,176 s. Stopped |
| 3, at 0cc0e38 | The generator caches its pair keys, which took 45% of its shards' time. Transparent huge pages are on. `rmem_max` is 4 MiB again | **Passed**: all lists after 761 and 824 s, a longest gap of 882 s, 2.2 cores on average and 2.9 at most, 4.2 GB |

[The report](../reports/registration.json) is that of run 3. Its generator was a scratch build, and still lagged by up to 8 s; the supervisor was the product. The gains of the
changes are not isolated. The peak datagram rate of the second phase includes the datagrams of the outage, and is wrong.

Run 2 gave the supervisor the default Linux receive buffer of 212,992 bytes. It lost under 0.2% of 25,000 to 67,000 datagrams a second while the generator kept up, and up to 13% of its bursts afterwards.

What this does not show:

- The test crashes the supervisor when no list is older than 8 minutes. A restart delays the lists by about 6 minutes, so a list that is due just then is overdue by design.
- A million peers were not tried again. With 600,000, the event loop was at least 70% busy while lists caught up.
- During a refill, the supervisor logged outages of healthy emulated ranges, apparently because their members behind NAT can be reached only through registered relays. We did not confirm that.

## False outages, and the scratch generator

The guess about registered relays was wrong. The supervisor reaches an unregistered member through the monitors of its group, which know it from its heartbeats, and the generator
emulated none. A member now contacts a monitor when that must relay to it. With the same supervisor, 16,000 peers and intervals divided by 10, there were no outages instead of 27. The load test now fails on any.

Reading that code showed a real case too. A restarted supervisor probes the configurations that it had stored, and took the answers of former members for an outage. For half a lease, such a range is now
"unknown", unless a probe has confirmed its configuration. The price: a range that is down to 21 voters or fewer at the restart shows as unavailable only after those five minutes.

The generator in the project now caches its pair keys with the supervisor. **It has not run with 600,000 peers**, and does not set the priorities or huge pages of runs 2 and 3. One run had the rates of 300,000: 30,000 peers
with intervals divided by 10, and a receive buffer of 212,992 bytes. It passed on two cores, of which the generator took 0.85 and the supervisor 0.6. The kernel dropped 122 and 1,690 datagrams in the two phases of 81 and 85 s, and 1,163
in the worst second. In a shorter test it dropped 242 with the supervisor's own receive queue, and 3,101 without. The supervisor now warns about a small `rmem_max`.

[Tombstones](tombstones.md) have their own entry.
