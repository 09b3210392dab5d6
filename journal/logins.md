# Logins

## Problem

A new peer that reads 250 keys in 250 groups had a p99 of 3.8 s, and opened 708 NAT mappings. Logins are 1.3% of all lookups, so they decide the p99 of a large run.
With the directory and shared rounds it was still 4.3 s.

## The floor

The client's uplink is the limit. A key needs at least one read of 190 bytes and one cookie echo of 76, because an unverified address gets no 4 kB. That is 66 kB, or 0.53 s at the default upload limit.
A quarter of the first entries collude or have left, and two replacements for each add 0.3 s. Referrals take 0.15 s, and the last round 0.35 s.
So about 1.3 s is the floor at 1 Mbit/s. 7% of the modelled uplinks are slower, and at 500 kbit/s the floor is 2.2 s (all computed).

| Option | Why not, computed |
|---|---|
| Download the whole directory first | 1 MB for 40 kB of rows |
| Near peers read on the client's behalf | The upload falls to 9 kB, but a fifth of those peers collude, their own uplinks carry 4 kB a key, and the retries are direct again |
| Pace the reads, so that the upload queue stays empty | The last keys start at 0.8 s instead of 0.5 s, and their retries decide the p99 |
| Two entries for each key from the start | 132 kB, and 500 mappings |

## Steps

Simulated: `scale scenarios/reference.toml --rate 3 --samples 1 --cold-clients 0 --logins 20 --login-keys 250`, seed 1, 5,000 lookups. Each line adds to the one before. Other changes to reads
landed between some of them, and differences in p99 below 150 ms mean little. The model's clients have no gateways, which cap real ones at 500 mappings.

| Change | p50 / p99, ms | Median mappings |
|---|--:|--:|
| Batched referrals and shared rounds | 945 / 4,320 | 513 |
| No padding in route requests and referral requests | 759 / 3,620 | 480 |
| The route request shares the datagram of the read; far referrers get the client's distances | 518 / 2,680 | 441 |
| A replacement gets its route request at once | 525 / 2,560 | 474 |
| No search after one failed entry | 509 / 2,770 | 422 |
| Timeouts run from the departure from the upload queue | 516 / 2,520 | 438 |
| Two replacements at once | 526 / 2,520 | 509 |
| The first timeout allows for the challenge | 523 / 2,200 | 437 |
| One entry from another region, and four in each row | 555 / 2,110 | 429 |
| Timeouts from the first replies of the landmarks, instead of 100 ms | 551 / 1,950 | 474 |
| Up to four replacements | 554 / 1,860 | 469 |
| Five entries in each row (removed) | 537 / 1,960 | 470 |

Our first attempt to share the datagram gained nothing. The uplink has a fair queue for each message type, so the smaller route request left first, and only the read looked for a companion.

A real peer fetched routes under its stored key and read under its ephemeral one, so each entry had to verify two addresses and agree on two keys. `scale` hid that, because its peers had one key. Both are fixed.

What remains in the tail is three failed entries in a row, at about 0.45 s for each wave, and invalid MACs, which cost a further round.

## Slow uplinks

Those 20 logins happened to have no uplink below 1.3 Mbit/s. With 30 logins and seeds 1 to 3, the p99 was 3,990, 5,240 and 3,360 ms. A login sent at the upload limit, because the rate follows
the link only after seconds. The home router dropped half of it, and the replacements and the padded requests of searches made that ten times the necessary bytes.

`burstWindow` now lets 32 first reads wait for their acknowledgement, and more while the time to one does not grow. So we did pace the reads after all, but by the link and not by the upload limit.

| Simulated; p50 / p90 / p99, ms | Without the window | With it |
|---|--:|--:|
| Three logins at 400 kbit/s | 3,310 / 8,930 / timeout | 2,410 / 5,200 / 7,740 |
| Three at 600 kbit/s | 1,660 / 3,500 / 5,190 | 1,490 / 3,340 / 4,750 |
| Three at 850 kbit/s | 1,070 / 2,780 / 3,470 | 960 / 1,780 / 3,450 |
| Nine at 15 Mbit/s | 580 / 1,100 / 1,600 | 610 / 1,080 / 1,760 |
| After searches in a burst lost their padding: 30 drawn links, `--rate 2`, seed 1 | 557 / 1,030 / 1,570 | 567 / 1,070 / 1,850 |
| Seed 2 | 550 / 1,240 / 3,570 | 561 / 1,290 / 2,950 |
| `login.toml` with 1,000 peers for a minute, at four times the churn: p99 of logins | 3,010 | 2,470 |

The window costs fast links about 200 ms at p99, and gains more on slow ones, so it stays. **The target of 1.5 s is missed.** Replacements and searches still bypass the window, and the slowest links still drop datagrams.

With the window, seed 3 gave 588 / 1,190 / 2,310 ms. `login.toml` passes with 2,000 real peers on one 32-core machine: the p99 of its logins is 2,640 ms, where the limit is 3,000, with at most 323 mappings (one run).

## After hedged reads

### The floors

All are computed, for 250 keys in 250 groups.

| Resource | For each key | For the login |
|---|---|---|
| Uplink | 305 bytes if the first entry works. 28% do not, and then cost about 550 more | 115 kB: 0.92 s at the upload limit, and 2.1 s at 430 kbit/s |
| Downlink | 4.3 kB, of which the route is 2.7 | 1.1 MB. The test network does not limit downlinks; 20 Mbit/s would take 0.43 s |
| Processor | 43 key agreements and two signatures: 1.7 ms, or 2.6 ms on a rented core. Eight datagrams cost that machine 2.5 ms more | 0.5 s of a desktop core; 2.6 s of a rented one that is half busy |

With the first referral and the last round, that is 1.45 s on a fast link. Over the drawn links, of which 7% are slower than the limit, the floor of the p99 is about 1.9 s.
**On a one-core machine the processor decides**, and a login of 100 keys cannot take under 1.5 s. Signatures would halve the cryptography, and add as much in datagrams.

### Steps

A temporary build gave 12 of 16 logins an uplink of 15 Mbit/s, and the others 430, 600, 850 and 1,200 kbit/s. The last column weights them like the scenario's links. Simulated, seed 1; a p99 varies by about 200 ms.
The groups have had 2 s of load, so they have not yet learned which leaders forge, which is pessimistic.

| Change | Fast links: upload, kB | Their p50 / p99, ms | p99 at 600 kbit/s | Weighted p99 |
|---|--:|--:|--:|--:|
| Before hedged reads | 164 | 525 / 2,040 | 5,510 | 3,550 |
| Hedged reads. The route and the record are requested after the acknowledgement | 191 | 577 / 2,180 | 3,980 | 3,220 |
| One datagram asks for everything; no padding or disclosure in a burst | 138 | 507 / 3,420 | 4,580 | 3,800 |
| The delay of acknowledgements is the least of eight; two entries for a retry | 136 | 507 / 3,200 | 4,090 | 3,480 |
| **Replies that wait for a challenge stay out of the load signal** | 142 | 488 / 1,670 | 2,500 | 2,470 |
| No fetch of a value that is on its way; one entry while reads wait; the window can halve | 142 | 503 / 1,820 | 2,130 | 2,280 |
| The same, seed 2 | 130 | 494 / 1,540 | 2,150 | 2,460 |

**Two wrong guesses.** We asked for the second row, expecting a dead entry to show one round trip sooner for the same bytes. But the second request repeats the whole read. And when the third row had fewer bytes and a longer tail,
we blamed the estimate of the acknowledgement delay, which one slow colluder could set. The cause was the load signal. An entry's acknowledgement gave the shortest round trip, its route came one challenge later,
and so every entry seemed to have a queue. Timeouts grew by up to 1.4 s, on an idle link.

**The target of 1.5 s is missed**, by up to 0.3 s on fast links and 1 s over all. What remains on fast links is three colluding entries in a row, and leaders that forge. At 430 kbit/s a login still uploads 210 to 220 kB and takes 4.3 s:
its first acknowledgements are late before the window has eight samples, so entries are replaced that work. A login behind NAT also opens up to 640 mappings in this model, which has no gateways.

### What a returning peer could save

| State | Why it does not help, computed |
|---|---|
| Rows | After the usual two hours, a quarter of the best entries have left. That fails 41% of the first entries instead of 28%, and costs more upload than the referrals, which take 5 kB |
| Routes | They are saved already. Half of the members have changed, and the request for the rest is 130 bytes longer. That spares the downlink, which is not the limit |
| Derived keys | The reader's key must be new for each read, because it is the challenge. A stored one would let a copy of the disk forge a quorum |

With the drawn links, 30 logins and `--rate 2`, dcbc7380 has a p50 / p99 of 497 / 2,080, 533 / 2,610 and 512 / 1,830 ms (seeds 1 to 3), against 567 / 1,850, 561 / 2,950 and 588 / 2,310 above.
`login.toml` passes with 256 real peers on four shared cores and tmpfs: 952 / 2,040 ms for its two logins (one run).
