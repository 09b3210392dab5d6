# Certified reads

## Problem

A quorum read costs over 100 datagrams and waits for the slowest of 43 home uplinks. Tuning cannot change either.
Certified reads let one peer answer, and make writers wait instead.

Figures are simulated unless they say otherwise, on `peak_and_storm` with 20 records per peer. Small rings have warm links and routes, so they
understate the cost of first contacts. Simulated time includes no signature work.

## L = 0 against L = 3.8 s

The whole scenario with 256 peers in 4 groups, at f626a4b, which asked 8 witnesses. Each cell has seeds 1 and 2. No run gave a wrong answer or failed a lookup.

| | L = 0 | L = 3.8 s |
|---|--:|--:|
| Lookup p50, ms | 230, 208 | 170, 161 |
| Lookup p99, ms | 890, 528 | 845, **1,470** |
| The same without logins | 810, 495 | 470, 524 |
| The same for logins alone | 1,572, 812 | **2,260, 2,462** |
| Fallbacks, % | | 0.1, 0.8 |
| Write p50, ms | 619, 489 | 4,390, 4,290 |
| All datagrams per lookup | 313, 179 | 227, 116 |
| All kB per lookup | 113, 55 | 109, 52 |
| Of those, certification: datagrams; kB | | 16, 14; 3.5, 3.1 |

The colluders' writes and the repairs that they cause make up most of those bytes. Logins are 1 to 2% of the lookups, and so decide the p99.
In seed 2, one new peer's login took at least 1.8 s for every key. Logins after a resume are faster with certificates: 234 / 922 ms against 745 / 1,943
(calm as below, 12 logins). So the comparison is not won yet, and the default stays L = 0.

With 100 real processes for the first 90 s, p50 / p99 was 145 / 380 ms, nothing fell back, and the write p99 was 4.8 s.

## What each choice gains by itself

*Calm* is the first 150 s with 256 peers in 2 groups, without writes and without the `forge` and `corrupt_transfer` strategies, seed 1.
Costs are those of read, clock, relay, tunnel and routing messages. Latencies leave out logins.

| Calm | Datagrams per lookup | kB per lookup | p50 / p99, ms |
|---|--:|--:|--:|
| Quorum reads | 116 | 21.2 | 213 / 723 |
| Certified, hedging to more servers during the time check | 32.0 | 9.1 | 162 / 379 |
| No hedge once a lasting answer has arrived; 8 witnesses | 26.8 | 5.5 | 160 / 399 |
| 7 witnesses | 24.5 | 5.1 | 181 / 509 |
| **10 witnesses** | **32.0** | **6.2** | **141 / 349** |

The witnesses decide the latency, and take three quarters of the datagrams. The next table adds writes and saturates 30% of the uplinks. Each
cell is one run, and repeated runs on nearby commits differed by up to a factor of two.

| Period, with L = 3.8 s | 1.0 s | **1.5 s** | 2.2 s |
|---|--:|--:|--:|
| Certification, kB per lookup | 1.7 | 1.3 | 1.1 |
| Fallbacks with 8 witnesses, % | 1.6 | 0.7 | 1.7 |
| p50 / p99 with 8 witnesses, ms | 489 / 3,940 | 336 / 3,380 | 675 / 3,990 |
| p50 / p99 with **10 witnesses**, ms | 306 / 2,600 | 234 / 2,870 | 272 / 3,720 |

Ten witnesses miss the target of 28 datagrams, but were faster in every run, and latency is the main number. The periods differ by less than the noise, so it stays at 1.5 s.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Spread a burst over the servers | Calm, p50 of two logins, ms | 948 | 839 |
| 256 reads in flight instead of 128 | The same | 839 | 689 |
| No padding in a burst | The same | 689 | 598 |
| Ask a route's source without waiting for the route | Calm, p50 of cold clients, ms | 321 | 326 |
| Limit the load signal's share of the hedge timeout to 600 ms | 30% of the uplinks saturated, p99, ms | 4,810 | 2,370 |
| No load signal in the witnesses' timeouts, and a lower rank for late servers | The same | 2,370 | 2,350 |
| A lower rank for late servers alone (removed) | The same | 2,370 | 2,740 |

The p99 of those logins rose from 1.5 to 1.8 s over the first three changes. A new client needs a route, a survey and a time check
before its first answer, which is also why asking the source gains nothing in a small ring.

## Keys outside the configuration

The first design put BLS keys into registrations, candidate lists and configurations. That adds 6 kB to a route of 2.4 kB, and
changes three stored formats. Headers need no agreement, because any header with only authentic keys is safe. So collectors gather the keys,
and the supervisor or the previous signers check only the changed slots. Continuing members can also sign under the old header, so a new epoch
waits for nothing. The price is that a colluder who has just left still counts against f.

Nonces travel in an exchange of their own, not in renewals. A member can then ask for a new origin without a puzzle,
and a new ring has certificates after about 10 s. It adds one exchange to the supervisor's two for each renewal.

CIRCL marks BLS12-381 as deprecated, because it is not post-quantum. Neither is Ed25519, but a later release may drop the package.

## Writes that reach only some members

Colluders keep hundreds of records at different members, and a root must cover 43 stores. Three guesses were wrong.

1. *Members verify each version that they lack.* At 2.4 such records a second, the collector would upload about 100 kB/s (computed). Readers verify the
   record anyway, so members now take versions on trust and monitors audit them.
2. *Standbys with a fixed timeout suffice.* Once rounds took longer than that timeout, four collectors ran at once.
3. *A member that cannot follow a proposal asks the collector.* All 63 did so together, timed out together, and the group never certified again.

The hardest test has 128 peers in one group, 30% saturated uplinks, partial writes, a request flood and a handoff.

| Version | Seeds | Time without any certificate |
|---|--:|---|
| Turns that grow while certification fails | 2 | 0 and about 60 s |
| Also proposals that catch up in steps, and members that keep the last certified state | 4 | 0 in one; three never recovered |
| Also comparisons that spread from holder to holder, two for each | 4 | Under 20 s in two; about 30 and 60 s |

In the last version, 0.3, 6, 18 and 28% of the lookups fell back, and p99 was 2.4, 5.0, 7.4 and 7.0 s. With L = 0 it was 3.7 s (a slightly earlier build; seed 1, where certified
reads had 7.4 s), and 99% of the writes succeeded against 66%. **Certified reads lose this test in the tail**, although their p50 is half as long.
In the run that was inspected, the outage began at the handoff. One run of `clock_faults` with 100 peers had no wrong answer, but neither group certified for about 100 s,
and 6% of the lookups failed. Two shorter runs on a later commit did not repeat that, and its cause is unknown.

A monitor at first waived its turn when it could not reconstruct a certified state. A colluding collector could then omit all monitors from its
proposals, and 75 to 97% of the reads fell back. A monitor now ignores such a certificate: 0.4 to 6% fall back, with a p99 of 0.3 to 4.8 s (12 colluders in the group, three seeds).

## Lapses

The test is simulated: 90 peers, one group, L = 3.8 s, 80% hourly churn, the colluders and saturated uplinks of `congested_uplinks`, and its
flood for the last 120 of 180 s. Each row adds to the one before, but other commits arrived between the rows too.

| Change | Seconds without a certificate, by seed | Fallbacks of about 2,300 lookups |
|---|--:|--:|
| None | 3, 13 | 26, 147 |
| A delta for each member that lacks the base; passes outlast the certificate; turns of at most 3.2 s | 0, 45 | 1, 348 |
| A turn of 0.8 s for every monitor; no pass behind unanswered proposals | 8, 8 | 68, 63 |
| Weight 16 for all membership traffic (removed) | 1, 47 | 5, 506 |
| Repairs survive the next pass; up to 32 whole entries instead of 10 | 4, 3, 3 | 22, 38, 35 |
| An upload class for proposals and certificates | 0, 0, 0 | 4, 16, 8 |

Two loops seem to have sustained a lapse. Fallback reads filled the collectors' uplinks. And a quorum needs some congested members, whose
round trips take 0.9 s, so each new pass restarted their repair. Naming entries by short tags was a wrong guess for small deltas, because
it adds such a round trip. In the last row, lookup p99 is still 1.9 to 2.9 s, and only 87 to 98% of the writes are saved in time.

## The default

Certified reads were to become the default if they won overall, with a steady write p99 of at most 5 s. They lost the first twelve real runs (an unmerged build, reported in 9937691).
On `peak_and_storm` they lowered the median from 250 to 180 ms, but the storm's p99 was 1.2 to 3.2 s against 0.9 to 1.4 s. On `congested_uplinks`,
74 to 78% of their lookups succeeded against 85 to 90%.

After the lapse fixes above and [the work on the reader](congested-uplinks.md#the-reader-multiplied-the-load), they won
[the same runs](certified-against-quorum.md), with a steady write p99 of 4.6 to 4.7 s. So new networks have L = 3.5 s. The storm's p99 and a cold client's are ties.
Networks on one machine keep L = 0.

The aggregators stay. A group stops certifying after 75 minutes without the supervisor, and its quorum reads serve only about 100 a second of one key.

## Processor overload

`cmd/pollen-testnet/testdata/overload.toml` puts 40 peers on one simulated core, and raises the load 2.5 times while 10% crash. The table has the
successful lookups in %, for seeds 1 to 3.

| | `--cpu-slowdown 20` | 25.9 |
|---|--:|--:|
| L = 0 | 98, 100, 100 | 93, 89, 64 |
| L = 3.5 s | 93, 44, 79 | 0, 0, 34 |
| **With a backoff for each group** (seeds unordered) | 91, 94, 80 | 18, 28, 24 |
| Also refusing as late as for quorum reads (not merged) | 77, 88, 66 | 30, 29, 16 |
| Instead ten times the load's share of the hedge timeout (not merged) | 99, 94, 63 | 26, 45, 33 |
| Both, the load signal for witnesses, and only three busy servers (not merged) | 85, 85, 76 | 34, 46, 39 |

At 0%, the group never recovered, and the audit could not read its records. Every request waited too long and was dropped, so no reply raised the load signal, and each
read went through all monitors and witnesses with retransmissions. Now a read has at most 7 requests pending, avoids a group for half the length of its lapse, and after a
failure starts the time check only when it has an answer. That ends the permanent collapse, but not the loss: rounds take over 2 s on a full core, so certificates lapse
just when the fallback is least affordable. The [retry delay](retry-delay.md) ended that.

## Witnesses in a failed group

In `group_majority_loss` (256 peers, seed 1), a fifth of the clients took 2.7 s to read healthy groups. They had an answer but no time check, and a warm client does not race.
A quorum read now starts when an answer has waited 1 s and the load extension for its witnesses. The p99 of the other groups fell from 2,760 to 1,290 ms.
In a short `congested_uplinks`, the unaffected clients' p99 went from 1,240 and 1,540 ms to 1,370 and 1,880 ms (two seeds, with other commits between).

## Lapses in a handoff

With 7 colluders and 9 suspended members, one group of `clock_faults` (200 peers, seed 1, bb051fd) had no certificate for 90 s, and the run failed. Seed 2 passed, as did
`supervisor_outage_2h`. Such a group needs nearly every live member, while the handoff fills the monitors' uplinks. Honest collectors often ended a round with their last proposals unanswered,
and after a takeover they sent up to 61 members a delta of their own. [Long lapses](long-lapses.md) has the causes.

A shorter period did not help. With 38% of the uplinks saturated, eight groups lacked a certificate for 8, 8 and 2 s in all at 1.4 s, and for 3, 15 and 8 s at 1.05 s.

## Caches and tokens

`hot_key_nat`, simulated with 500 peers and 20 s of load, seed 1, L = 3.5 s: p50 / p99 falls from 907 / 3,600 ms to 161 / 497 ms, and fallbacks from 46% to 0.6%.
The second build also has address tokens and the client's read window. The gain of tokens by themselves is not measured.
With the two tiers of caches, the same load for 90 s has 153 / 490 ms and no fallback. Four times that load on the same 500 peers fails.
