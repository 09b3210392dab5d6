# Routes by anti-entropy, and complete pages

## Problem

With 25,000 real peers, routing sent 1.2 datagrams per peer-second when calm and 2.2 in the storm. The report had 3.4 million referral requests for 1.6 million lookups,
although every peer should have had a row for every group.

**A wrong guess:** we blamed the searches of failing lookups. A temporary build counted requests by their caller, with 1,500 simulated peers in 128 groups of 22:

| Caller | Requests |
|---|---|
| Lookups whose row was missing or unconfirmed | 1.6 for each lookup in the first minute, and 0.9 after seven |
| Monitors that fetched their 63 neighbours | 14 referrals for each search in the first seconds, and four for each route later |
| Searches for the source of a page | 16 referrals each in the first seconds |
| Referrers that searched for a failed client | Up to 0.2 for each lookup |
| Searches of failing lookups | 0.05 for each lookup |

A page settled as soon as three sources agreed, even on the five rows that a source had in its first seconds. The other rows came a quarter of an hour later, and until then each lookup asked two *bootstrap* peers.
In the large run that would be 200 requests a second for each of 33 peers on one-core machines.

## Changes

| Change | Reason |
|---|---|
| A monitor pulls the list of routes of one random monitor of its page every 45 s, and fetches the newer ones | Routes prove themselves, so they need no first-hand source. One exchange replaces 63 searches |
| The list has the age of each confirmation | Peers would otherwise keep each other's obsolete routes alive |
| A background search ends with any route in a range | The source of a page can be in any of 64 groups |
| A page settles only if every key has a confirmed row | See above |
| It settles after four agreeing sources instead of three | A false page stays for 15 minutes |
| Referrers no longer search for a client that has failed | That multiplied failures, and their routes are now minutes old |
| In a ring with one page, a member pulls from a seed peer or a candidate instead of its own group | A group behind a healed partition otherwise met the others only by chance |

`BenchmarkDirectoryUpkeep` has 1,500 simulated peers that only route, 128 groups of 8 monitors, and no supervisor. A sixth of the peers falsify every page and withhold every route. One seed; lookups are not counted.

| Phase | Datagrams per peer-second: before; after | Running members among four entries, % | Rows without one, % | Rows that need a referral, % |
|---|--:|--:|--:|--:|
| First 3 minutes | 5.25; 1.49 | 84; 96 | 15.4; 3.1 | 69; 13 |
| Until minute 10 | 0.03; 0.09 | 92; 97 | 6.0; 1.7 | 53; 6 |
| Calm, until minute 40 | 0.21; 0.09 | 94; 95 | 1.0; 0.6 | 1.6; 0.5 |
| Storm of 20% in 10 minutes | 0.29; 0.16 | 80; 84 | 3.9; 0.0 | 1.7; 0.0 |
| 20 minutes later | 0.25; 0.11 | 88; 92 | 3.7; 1.0 | 1.7; 0.0 |

The shares are of 100 pages, so one false page is 1%. By itself, the fourth source halved the useless rows when calm (1.6% to 0.6%) for 0.003 to 0.015 datagrams a second. We did not separate the other changes.
`TestDirectoryOutlastsAStormAndFourHoursWithoutSupervisor` runs the same ring with 200 peers for four more hours, in which the colluders, who never leave, gain slots. Over 90% of the entries are then running members, and under 1% of the rows have none.
That took two more changes, after it had failed at 1.2% and 2.4%. We had taken the sources of a page for independent, but a peer without lookups holds one or two routes of it, and some groups have mostly colluding monitors.
A disputed page now takes its sources from four groups, and needs one more after it has settled. A new monitor also dropped its rows before it had the routes. The table predates these. The test's groups sign no steps, so it does not show the growth of proofs in an outage.

## One search

Referrals for entries had a state machine of their own, with hops, hedges and the discovery of bootstrap peers. They are now a search that ends at the first row, and searches share their requests to one referrer.
Logins of 250 keys had a p50 / p99 of 606 / 3,370 ms before and 567 / 2,760 after, and first lookups 370 / 824 and 357 / 829 (simulated, one seed, so no difference is shown).

## Not built

| Option | Why not |
|---|---|
| Members mark dead or accused monitors beside the route | Unsigned marks cannot pass through anti-entropy: colluders would always claim the freshest one. First-hand, they need the 63 requests again |
| Rows that name the common leader first | It saves 1.5 datagrams of a read, and the leader changes sooner than a row |
| Push and pull in one exchange | It would spread a route in about four rounds instead of five (computed), but a request would cause requests to an unverified address |
| All routes at every peer up to 256 groups | It would remove four datagrams from each lookup of our largest run, and none in the production ring |
| Shorter refresh of pages in a storm | A dead entry costs one replacement. A row that fails altogether brings its page's refresh forward |
