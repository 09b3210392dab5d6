# Starting from retired routes

## Problem

Saved routes carried no age. What can the members of a long-retired configuration do to a client that starts from one?

**No wrong answer**, by argument. A successor becomes active only after 43 durable retirements, of which 22 are honest, so at most 42 members vote
again. After a recovery, a majority has promised not to. An age would add nothing against 43 leaked keys either, because anybody can present the old proof.

**But one of them could make a key unavailable.** It votes in the next retired configuration, and supplies that proof. Any newer route ended the
call's only search and counted as confirmed. The next read started from there, and was fed the next one. The scenarios' colluders hand out old proofs, but never in order.

## Measurements

Simulated. The client's route is 1,000 epochs old, its honest members are gone, and the colluders are the fastest peers. Cells are the range of 8 clients, in seconds.
"No age" is a route that seems current, as after a walk that ended at a colluder, or with a clock that is far behind.

| Colluders | Saved, before | Saved, after | No age, before | No age, after |
|---|---|---|---|---|
| None | 0.7 to 1.0 | 0.5 to 0.8 | 1.4 to 1.7 | 1.4 to 1.7 |
| 3 vote in the old route | 0.8 to 5.4 | 0.5 to 1.2 | 1.6 to 5.4 | 1.4 to 2.8 |
| 21 vote | 3.6 to 4.1 | 0.7 to 1.0 | 3.6 to 4.5 | 1.8 to 4.1 |
| 1 feeds routes | 3 clients failed three reads in a row | 0.5 to 0.9 | All failed | 2.5 to 2.9 |
| 21 feed routes | All failed | 0.7 to 0.9 | All failed | 2.5 to 2.8 |

## Changes

The first four were measured together, and give the "saved" column.

1. A saved route has the age of its list number, which is the supervisor's time. The file format is unchanged.
2. Only a walk's own result ends a walk that replaces a route.
3. A call with at most f votes moves to any route that is two epochs newer.
4. Such a call walks again every 2 s, starting only where colluders cannot have led it.
5. With no age, 21 feeders still cost 6.5 to 9.7 s: the queries to each fed route had drained the retry budget. Exempting the first walk
   from the budget did not help by itself (8 s, and one timeout). A refund when a walk finds a much newer route gave 2.5 to 2.8 s.

Change 4 first applied to every call with few votes. That raised the cost of an unavailable read above its tested limit, to 253 datagrams against 236.
It now needs a vote or a second route.

`pollen-testnet scale` with 1,024 groups and 200 new clients with saved routes gave a p50 / p99 of 333 / 646 ms and 126 datagrams before, and 341 / 637 ms and 132 after.
The two runs drew different samples.
