# Hot keys: aggregators outside the group

## Problem

One key must take 4,000 lookups/s from about 2,000 clients while it is rewritten every second, with p99 at most 2 s
and no loss of freshness. Every read reached about 50 members. Without NAT, 1,000 reads a second overloaded the group.
With the links and colluders of `reference.toml` it was far worse than assumed: 50 a second held (p99 559 ms over all lookups),
but at 150 a second 13% of all lookups timed out, because the anchors forward for 40 members. The top key of
the 50,000-peer run is in that range.

All figures are simulated, with one seed and one run, unless they say otherwise. "Short" runs have a crowd of 10 to
20 s, so their p99 is mostly the onset. Other protocol changes landed between runs, so only pairs named together share a base.

## Roofline

A group has about 20 anchors at 125 kB/s, and a quarter of them can be colluders: 1.9 MB/s.

| Design | Bytes for one read | Work in the group | Verdict |
|---|---|---|---|
| MACs, nonces batched | 43 × 8 to the reader; each member needs each reader's 32-byte ID | Grows with the readers: 7 MB/s and 4,000 key derivations a second for each member, if all readers differ | No |
| Ed25519 over a Merkle root | 2,750 + 250 of path + 1,100 of record about every second time | Constant | **Chosen** |
| BLS aggregate | About 400 + record | Constant | A third of the bytes. But it needs a second key with a proof of possession for each member: 13 kB and 64 pairing checks for each new reader, or a larger configuration for every cold key. Not built |
| Leases | Record only | Constant | Freshness would depend on clocks |

At 3.9 kB, an aggregator with 75% of 1 Mbit/s sends 24 attestations a second. 2,000 clients that share reads among their
`Get` calls ask 3,100 times a second at 4,000 lookups/s, and at most 4,400 times at any rate. That needs 130 to 185 saturated
leaves; 16 groups give about 250 distinct honest ones. They ask roots 700 times a second. A root spends 28 kB/s on the members
and serves 17 requests a second, so 52 honest roots carry 880. Each member signs 180 votes a second, 32 kB/s.

A signature check took 71 µs on the loaded test machine, so 3,100 reads a second are about 9.5 cores, and leaves and roots add 2.7.
That fits 32 cores. Batch verification would save about half, for a dependency and a second verification rule. Not built.

## Attempts

| Attempt | Result |
|---|---|
| Three tiers, with the group's own anchors as roots, because only they reach members behind NAT | Failed at 150 a second: 18% of lookups timed out. The budget had counted 20 anchors. The 15 honest ones needed 112 kB/s each, their queues stood at 500 ms, and hedges fed on that |
| Roots outside the group; members behind NAT open a mapping to them | 150 a second: p99 735 ms, none fails. 4,000 a second, short: p99 6,490 ms |
| Each batch covers all unanswered nonces, instead of hedging each request | 4,000 a second, short: 2,650 ms, and 1,460 after the first 5 s. Attestations fell from 208 to 135 MB |
| A heartbeat after the acknowledgement proves the address, instead of padding | 6 MB of padding gone from that run; 2,410 ms |
| Hints only while the member's queue is below 150 ms | With reference links, a third of the readers got no hint for seconds, and 2.3% of lookups failed |
| Hints at a fixed rate, signed votes count as reads, and a hint releases the `Get` that waits behind the read | The same run: none fails, 2,440 ms. The three were not measured separately |
| Shed at a queue of 120 ms instead of 50 | Worse: 1,530 against 1,400 ms at 150 a second, 1,430 against 1,150 at 80. Not kept |
| Stop asking members once an aggregator is asked | 1,350 against 1,100 ms at 80 a second, no change at 150. Removed |
| One hint waits 600 ms, two wait 250 | No change (1,480 against 1,460 ms at 150). Kept, because one colluder could send many cold reads to the aggregators |
| Space a client's reads once, not before and again inside its nonce queue | 20,000 a second for 90 s: p50 1,140 to 887 ms, p99 2,040 to 1,770 |
| 550 ms between a client's reads instead of 450 | The same run: 922 and 1,750 ms, with 10% fewer bytes. Not kept |

Shedding by rate alone was rejected on paper: a cheap flood would then make a key less available than it had been. A member
sheds only while its uplink is congested.

A review found three faults, none of them a wrong answer. A root could pad its path until readers could not decode the
leaf's reply and blamed the leaf. A peer behind NAT could be used as a root through its relay. And one client could make a member open
428 NAT mappings in 5 minutes. Paths now have a limit for each tier, relayed requests are ignored, and that count is 188.

With NAT at 4,000 a second, a run with a 4 s warm-up and 6 reconfigurations gave 1,590 ms for the key and 1,120 for its group. A later one, after these
fixes and with a 30 s warm-up and 12 reconfigurations, gave 1,680 and 1,770, and one peer reached its upload limit. The manual has the later one.
A 10 s crowd with reference links on that code had 3,400 ms for the group's other keys, from about 90 lookups. `load_surge.toml` held before the
fixes: p99 191 ms from 10 s after the surge.

## What was still slow

This list predates the next section.

- **80 to 150 reads a second** is the worst range for the design. Anchors shed, but 60 roots have almost nothing to
  batch, and a one-time reader has not learned which aggregators withhold. The key's p99 is 1.1 to 1.5 s. It was 735 ms at 150 before reads were
  delegated to one forwarder, which sends 7 kB at once for each.
- **The onset.** All readers first ask the group, and the roots' first requests cross the congested anchors. The first 5 s have a p99 of 2.1 to 2.4 s.
- **20% colluders** are over 40% of the reachable peers. At 4,000 a second with reference links no answer was wrong and 0.02% failed, but p99 was 3,750 ms,
  and 3,260 for other keys.
- **A crash of 8% of the peers** during the crowd caused 24 reconfigurations, whose traffic shares the aggregators' uplinks: 2,630 ms over 40 s.
- **Real processes** ran only once: 256 peers with reference links, 500 a second, on a machine with a load average of 750. No answer was wrong and 0.09% failed, but p99
  was 6.1 s, and 7.0 s for other keys. The simulator gives 1,610 ms for that scenario. The run says nothing about speed.

## The miss on real processes

`hot_key.toml` on five machines of 8 cores had a p99 of 6,360 ms for the key and 7,190 for its group, against 1,320 in simulation.
So the first guess, that a shared machine had caused the earlier miss, was wrong. The machines were 79 to 87% busy in the steady
part, and the first 30 s never caught up. The simulator charges nothing for computation.

| Cause | Change | Measured alone |
|---|---|---|
| Readers and leaves checked 43 signatures one by one, 3,800 times a second | One batch | 2.4 to 1.55 ms in a benchmark on a loaded machine |
| The same 64 public keys were decompressed each time | A cache of expanded keys | 1.55 to 1.07 ms |
| A member shed only at a full upload queue, which one that lacks CPU never has | A share of the upload for hot keys | No |
| Readers went on hedging after hints: 4.4 million queries and 465,000 hints | No query while hints outnumber votes | No |

With all but the cache, on the same layout, the scenario passed: p99 1,460 ms for the popular keys, 286 for the others, 114,000 hints, and
machines at 63% in the median. That run still had 3.5 million votes, because members served 300 ordinary reads a second
beside the signed ones. Signed votes now count against the same share. That was not run on real processes.

### The onset behind NAT

[Named aggregators](storm-tail.md#hints-that-name-aggregators) first made the onset of a crowd worse. The table counts lookups
above 2 s in the first 7 s of 4,000 a second with the NAT types of `reference.toml`, simulated, with one seed. The scenario allows 3,600 in 90 s.

| Variant | Hints that named roots | Lookups above 2 s |
|---|---|---|
| Before: two leaves at once, found by routing | 0 | 1,077 |
| Members name leaves after a burst of 96 shed reads, and roots before | 1,526 to 2,231 | 3,503 to 4,791 |
| A burst of 32 | 805 | 2,707 |
| The same with 250 hints a second instead of 400 | 851 | 2,743 |
| The same with a lower backlog for readers at an aggregator | 893 | 2,764 |
| The same with hints at the highest upload priority; and with two leaves at once too | 1,430 | 4,288; 4,257 |
| A burst of 16, for the hot key too | 428 | 1,021 |
| **That with a rate of 400 a second, held for 3 s, and two refusals for a tier** | 352 | 1,016 |

The guess was that hints waited too long in the anchors' queues. They do wait 300 to 600 ms, behind the roots' relayed first requests,
but sending them sooner made it worse. What mattered was how many readers began with three requests at the roots.

At 20,000 lookups a second the leaves then ran near their limit: p99 was 2,020 ms over 90 s, and 2,000 at 40,000. In 20 s runs, the p99 after the first 5 s was 1,670 ms.
Sending a reader to the last tier once its path shows a crowd gave 1,740, and was removed. With that and 550 ms between a client's reads, requests fell by
a quarter and p99 to 1,590. The interval was kept, although it had gained nothing in the earlier design. Over 90 s it gives 1,920 ms at 20,000 a second
and 1,740 at 4,000; 40,000 was not repeated. On real processes, with 450 ms, `hot_key_nat.toml` had missed with 2,140 ms, and 1,010 for the key's group.

## Shedding at the receiver

On a saturated core, a network stayed down after its load had gone: members served queries that had waited for seconds in
the socket and had long been hedged. The event loop now reads the kernel's receive timestamp, and the transport drops late reads.

Real processes: 192 peers with reference links pinned to one core of a busy machine, and 30 times the load from second 5 to 20.
Two runs of each, with the cores swapped. The table has the share of successful lookups in the second pair.

| Seconds | 5-15 | 15-20 | 20-30 | 30-45 | 45-50 | Whole run, both pairs |
|---|---|---|---|---|---|---|
| Before | Under 2% | 0 | 0 | 38 to 52% | 69% | 6% and 11% |
| **Late reads dropped** | Under 4% | 98% | 100% | 100% | 100% | 22% and 38% |

The load generator shared the core, and issued a different number of lookups in each run. Shedding shortens the recovery, and does not
keep lookups working during such an overload. Writes are not dropped, because a preload relies on slow ones.

## With shared rounds: keys that are not hot

With 25,000 real peers, the top key had about 58 reads a second (computed), which its rounds can serve. Yet signed votes were 0.87 datagrams per peer-second: about 660 for each read that was shed.
A member counted the reads in rounds, so one round with 16 of them made the key hot. Any entry with 50 ms of queue then shed, and 60 roots had almost nothing to batch. Now only the reads that arrive at an entry count.

Simulated: `one_time_readers.toml` with 1,000 peers for 15 s, seed 1. Cells are p50 / p99 in ms, and all datagrams of the network for each read of the key.

| Reads a second | Before | Only the entry's reads count | Never shed |
|--:|--:|--:|--:|
| 70 | 494 / 1,540; 361 | 524 / 1,520; 191 | The same |
| 160 | Not run | 614 / 1,410; 228 (with a burst of 64) | 704 / 3,340; 126 |

So aggregation stays: rounds alone miss the promise at 160 a second. Below about 400 it is still the dearer way, because each root that is in use costs 420 datagrams a second.

| Also tried | Result |
|---|---|
| A shared read counts three times | The key was shed again at 70 a second: 450 / 1,010 ms, and 377 datagrams |
| A burst of 64 instead of 16, and signed votes do not count | The onset of 2,000 reads a second behind NAT got slower: the group's other keys had a p99 of 7.1 s instead of 2.9. Entries with few readers went on serving. Removed |
| Aggregators come from directory rows, instead of searches for the routes of each tier | Kept, as it deletes those searches. With the next row, the first 7 s of that onset have a p99 of 2,490 and 2,320 ms, against 2,550 and 2,640 (two seeds) |
| A congested member sends whole routes again | Kept, as it deletes a special case. At 470 one-time reads a second, p99 was 1,970 ms against 2,040 |
