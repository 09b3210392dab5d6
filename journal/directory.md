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
