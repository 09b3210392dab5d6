# A directory of entry points

## Problem

A lookup took a referral and a probe before its read reached the group: 339 / 743 ms at p50 / p99 in the production ring, against a floor of 159 / 218. Finger tables and
referrals cost 3.5 datagrams per peer-second. A prototype with a directory from the simulator gave 253 / 514 ms. The real one must stay fresh without the supervisor, although a sixth of the
reachable peers collude, and an entry costs 40 bytes, because the transport needs the peer's key.

All figures are simulated with `reference.toml`, unless marked as computed.

## Who vouches for a row

| Option | Cost, computed | Why not |
|---|---|---|
| The supervisor signs rows | 64 bytes a row; no false row | Goes stale in an outage: 45% of the entries have left after four hours, and 56% with a storm |
| Each group signs its row | 2.7 kB a row, so 5.7 kB/s for each peer | The whole upload budget |
| Every peer keeps all routes | 10 MB, and 3.4 kB/s | The same |
| Rows spread by gossip | Small | A colluder claims the highest epoch, and honest peers spread that |
| No directory: ask a near peer for each lookup | 0.85 datagrams per peer-second, and 25 ms | Three must be asked, and they need a directory too. Kept for misses, and for other sections of a large ring |
| One first-hand source for each page | | A sixth of the pages are false. A peer uses a page every 8 minutes, so it learns that too late |
| The same, but a source may replace only one entry | | A colluder swaps an honest entry for a colluding *member*, which honest sources would keep as valid. All rows drift to colluders |
| **First-hand sources, each one vote** | See below | |

A source is a monitor of a group in the page, and holds the proven routes of its 63 neighbours. It gives its own choice of entries, and never "keep yours". A peer takes its sources from proven routes
and not from rows, because false rows would name each other for ever. A reply that changes much, or leaves a row without a confirmed entry, is followed by another source at once.
So three colluders in a row are needed to spoil a row. With every colluder lying in every reply, and all with the same false rows, 0.3% of the rows begin with three false entries.

## Location

| Option | Why not |
|---|---|
| Vivaldi coordinates | They drift, which changes rows, and a colluder can tell each peer something else |
| Sources measure their round trips to all 1,000 monitors of the page | No claims at all. But near sources disagree about the best six, so votes never settle, and a fair sample of near sources needs probes |
| Learn distances by IP prefix | Unforgeable and free. Our emulator has no such correlation, and adding one would have been an unproven advantage. Worth a test on the Internet |
| **The nearest of 16 bootstrap peers, in the certified contact** | Needs bootstrap peers on each continent. Without them, entries are simply random |

Distances count in steps of 60 ms. Our emulated regions happen to end at 62 ms, so real ones will be less sharp. The nearest honest one of the first three entries is 35 ms away at the median; a random peer is 80 ms away.

## The choice of entries

Each line adds one change, over 9,600 or 12,000 rows. The shares are of the first six entries, which include those that are being voted out.

| Change | Still members, % | Rows with under two honest members, % |
|---|--:|--:|
| Five near monitors in slot order; terms that end within 30 minutes come last among the near ones | 76.4 | 4.3 |
| The longest terms first | 81.1 | 3.7 |
| Terms that end within two lists count as 60 ms farther | 84.9 | 3.0 |
| In a tie of scores, the named entry first (removed) | 84.9 | 3.0 |
| Six entries | 85.1 | 1.9 |
| Four lists instead of two | 88.1 | 1.4 |
| The third entry from another region | 89.2 | 0.7 |

Of the first three entries, 93% are members. Refreshing every 10 minutes instead of 15 gained 1.3 points for half as much traffic again, and was not kept.

**A wrong guess:** we expected rows to be 10 minutes old. They are about 25: the group keeps a dead member for up to 15 minutes, the source's route and the page each have their age, and votes lag.

**The attack that mattered** was the simplest. All colluders claim one location, and so are 45% of that region's monitors. We found it only in traces of logins, a quarter of which were twice as slow as the others.
One distant entry bounds it, whichever locations they claim.

## Results

| Simulated, seeds 1 to 3, `--rate 10 --samples 20 --group-measure 6s` | p50 / p99, ms | First lookup of a new process |
|---|--:|--:|
| Before: referrals and forwarding, [160 groups](whole-load.md) | 332–337 / 701–751 | 472–484 / 897–971 |
| Directory and shared rounds, 1,200 lookups a seed | 209–220 / 433, 855, 474 | 278–288 / 629–699 |
| 32,768 groups, which is 3 million peers; one seed | 259 / 590 | 326 / 1,170 |

The directory was never measured with the old read alone: that sent its query to three entries, and was not tuned for it. The model's history grew from 30 minutes to two hours, in which
colluders, who never leave, rise from 17% to about 21% of the monitors. So the later rows face a stronger attack.

Those clients get rows that `replayRow` produces with the product's votes. `scale --clients 4 --warmup 60m --duration 30m` checks that against clients that send the real requests to 4,096 groups (one seed):

| | Members among the first three entries, % | None of them is one, % | Upkeep of a peer |
|---|--:|--:|--:|
| Replayed rows | 94 to 96 | 0 to 0.4 | |
| Real requests | 95 | 0 of 1,035 | 0.6 datagrams and 0.61 kB a second |
| The half hour from the start of a 20% storm | 84 | 0.8 | 0.96 kB a second |

That counts both directions, and the attack on pages. We had computed 0.17 kB: we forgot that a preference for long terms replaces entries that are still valid, and that each false page is 15 kB.
A monitor also refreshes 63 routes every 10 minutes, about 0.4 datagrams a second (computed). A client's heap is 7.8 MB, of which routes and rows take about 2.5 MB each (computed).

With 3 million peers a peer holds 71 pages instead of 64. Seven of eight lookups first ask three near peers, which costs 5 datagrams and 45 ms. Beyond 4,096 groups, only the number of sections grows.

## The collapse of a large run

When all paths were slow, searches and their fallback to the bootstrap peers sent 5.5 datagrams per peer-second, and helped to keep 500 machines saturated. A budget now pays for requests with timely replies.
In a test with 2 s of delay and 30% loss, a peer sends 0.14 requests a second instead of 12.8; a calm one sends 0.18.

## A ring that has just begun

With 3,200 real peers in 128 groups, measured from 5 s after the preload, the p99 was 1.9 s. Of the 270 lookups over 1.5 s, 244 began in the first 10 s. Nobody had a directory yet, so referrals took up to
three hops, often to the same ignorant peers, and a false one had no true rival. Later, 0.3% were that slow. Routing sent 3.5 datagrams per peer-second while all monitors fetched their neighbours' routes at once.

[Routes by anti-entropy](route-sync.md) has since replaced the monitors' searches, and the rule for settling a page.

## Not done

- A proof still grows by 3 kB for each step during a supervisor outage, and every lookup without a cached route fetches all of it. No run has measured rows through a four-hour outage; a test replaces all groups without a supervisor.
- A process measures its distances once, so a laptop that travels keeps its old location until it restarts.
- Rows are not saved to disk. After the usual two hours offline, half of their entries would have left.
- One string for each row instead of each entry would save about 1 MB.
