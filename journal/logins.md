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
