# One leader for each round of a write

**Problem.** A put took 354 datagrams where two rounds need about 200, and 887 with commits of 600 ms. Its median was 570 ms, where two reads take 420.

**Decision.** The writer sends each round to one monitor ([rules](../docs/lookups.md#delivery)). No quorum rule changed, so the models did not.

Figures are simulated unless marked. `BenchmarkPut` makes 720 first puts of 325 to 975 bytes in 12 groups of the reference scenario, with colluders and without membership traffic.

## Where the datagrams went

| For one put | Eight forwarders | One leader | Cause |
|---|--:|--:|---|
| Copies | 147 | 122 | A promise went to all 64, and forwarders retransmitted to dead members for 5 s |
| Votes | 120 | 110 | The slowest 15 members now get a small record one-way |
| Batches of votes | 46 | 13 | 16 forwarders sent three each |
| Announcements to watchers' members | 10 | 3 | A vote now says whether the key is watched there |
| Address validation | 10 | 1 | Each one-way announcement drew a challenge |
| MTU tests and pings | 12 | 3 | A slow commit looked like a lost large datagram |
| Relays | 9 | 3 | Retransmissions rotate through the relays |

| Seeds 0 to 2 | Datagrams | p50, ms | p99, ms | Running members without the record |
|---|--:|--:|--:|--:|
| Eight forwarders | 352–358 | 568–580 | 822–931 | 2.2–2.8 |
| **One leader** | 252–262 | 470–475 | 913–976 | 0.03–0.06 |
| Commits of 300 to 1,200 ms, seed 0: eight forwarders | 887 | 2,486 | 4,493 | 4.5 |
| The same: one leader | 338 | 2,583 | 5,560 | 0.09 |
| 10 dead members and commits of 50 to 200 ms, seed 0: eight forwarders | 638 | 1,326 | 3,140 | 1.8 |
| The same: one leader | 290 | 884 | 2,096 | 0.03 |

The tail is no better, and on slow disks worse: eight shares tolerate two faulty forwarders without a timeout, and one leader none. The copies that those two dropped are not counted, and cost anti-entropy later.
With 400 complete peers in the shortened `reference` (one seed, about 370 writes, and the other changes of that day), p50 and p99 fell from 555 and 1,220 ms to 434 and 1,050.

**The floor.** A round is the round trip to the leader (43 ms at the median), and the leader's to the 43rd member (164 ms with jitter, loss and colluders). That gives 414 ms. A record takes 30 ms more than a promise, for its helpers or the leader's upload.
A writer that knows no round-trip time has a random leader at 108 ms, and a median of 560 ms. A record that reaches all members needs 193 datagrams without any spare.

## Options

One seed each, against 449 ms and 259 datagrams at that time.

| Option | p50, ms | Datagrams | Result |
|---|--:|--:|---|
| Helpers from 45 kB of copies; from 22 kB | 466; 449 | 264; 263 | The upload limit delays the last copies. It is now 32 kB |
| Shares of 12 kB; of 25 kB | 476; 442 | 270; 258 | 25 kB is one burst of the upload limit |
| 4 spares; 7 | 452; 449 | 257; 261 | Flat |
| Two direct probes instead of four | 450 | 256 | Flat on fast disks |
| Helpers wait 80 ms between batches | 450 | 258 | p99 rose from 820 to 950 ms |
| Members reply to the leader, not to their helper | | | Not built. It saves a leg, but such votes would bypass the tactics of colluders and the campaign's checks |
| A fixed first retransmission after 1.5 s | | | Not built. It would delay the repair of every loss on fast disks |

## Overload: the first version collapsed

`BenchmarkWriteGoodput` offers puts of 900 bytes from 500 writers to one group, whose 20 monitors can upload about 25 a second. I had expected admission at one leader to be better than at eight. Instead, a leader's batches
waited behind its own copies, the writer asked a second leader, and that repeated all the work.

| Saved a second, each row with those above | 10 offered | 20 | 40 | 200 |
|---|--:|--:|--:|--:|
| Eight forwarders | 10 | 19.4 | 20.0 | 16.8 |
| One leader | 6.8 | 7.2 | 6.6 | 0.7 |
| Votes bypass copies; a second leader has the lowest priority; refusals back off | 10 | 16.1 | 18.1 | |
| Leaders refuse at short queues, and wait longer for a helper with progress | | 20.2 | 22.8 | |
| **No direct probes after the first round** | | | 24.5 | 22.6 |

Probes in each round had stored refused promises on up to 20 monitors, which gave them the priority of begun writes.

On saturated processors, members drop queries silently. A writer then waited through four leaders, so its round never ended and its window never shrank.

| `TestSaturatedGroupKeepsSavingWrites` | Blobs saved | Puts saved |
|---|--:|--:|
| Neither | 0.8% | 12% |
| One leader in each round while the load signal is raised | 0.7% | 13% |
| Blobs wait for a read, as prepares do | 6.7% | 12% |
| **Both** | 20% | 13% |

A failed read alone no longer holds a blob back: `TestBlobWithALifetimeAsksAnotherRangeForTheTime` expects it to be sent then. With that, and the other changes of that day, the two shares are 11% and 17%.

## Open

- A leader on a slow uplink does not know that until it is busy, and then causes most of the slow record rounds.
- Leaders rank members and helpers from writes alone, about one a minute. The ranking of the shared reads would be better.
- A helper can omit a quarter of its share unnoticed. It [can no longer forge votes](attacks-on-rounds.md#forged-shares).
