# Reactions that outlast a partition

**Problem.** After a 50/50 partition of 45 s, one-core machines stayed saturated for 40 s, and the p99 of lookups exceeded 2 s. This entry covers the transport and the rounds of reads.
All figures are simulated: 200 peers, two groups, 50 peers on each rented core, 1.25 times slower. They precede the changes that cut the membership traffic of a partition.

We counted datagrams by calling function. After the heal, rounds were the largest part, at over twice their calm cost.

| Change | Cause |
|---|---|
| **Scores.** A round in which over 21 members fail rates none of them as failed | Leaders took the far half for unreliable, and then asked all 64 members for 20 rounds |
| **Leader.** No monitor steps down for its processor while the median member is over 85% busy | Half of them exceed the median, and each new leader adds rounds |
| Paths (e3ea3933, not kept). A peer that is silent on all paths gets only each third request through a relay, with a direct copy instead of a challenge | After 30 s each request took a relay. The challenges used up their backoff, so the relay stayed in use after the heal |
| Timeouts (not kept). The slack of a read includes the load extension, and silence does not raise it | A first timeout of 4 to 5 s counts one queue twice |

| Percent of the lookups over 2 s, 15 to 30 / 30 to 45 s after the heal | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Before | 56 / 2 | 92 / 84 | 4 / 48 |
| Timeouts | 54 / 1 | | |
| Scores | 56 / 2 | 91 / 97 | |
| Leader | 35 / 8 | 99 / 82 | |
| Scores and leader | 26 / 0 | 99 / 67 | 5 / 4 |
| Those and timeouts | | 99 / 70 | |
| Those and paths, without timeouts | | 3 / 0 | |
| All four | 24 / 4 | 93 / 23 | 1 / 5 |

Each cell is one run of a metastable system, and the last two rows of seed 2 show how large the noise is. The paths of this table sent no direct copy.

**Wrong guesses.**

- That the long first timeouts delay the recovery. Shorter ones gained nothing in two runs, so they stay.
- That a silent peer needs neither a challenge nor a copy. After failures, a call may have time for one attempt, and that could take a dead relay.
  A test of the supervisor's health probe showed it. It had failed on 2 of 9 seeds before these changes, and passed on 21 of 21 with the copy.

The paths were removed again. The copy made a watcher that is cut off send more than a connected one, and with the rarer relays a reset missed one member for over a second on 1 of 20 seeds, against none.
We did not find the cause of that. The product is therefore the row "Scores and leader".

**Later.** [Further changes](partition-without-an-epoch.md) removed the rounds that asked all silent members, and the epochs after a partition.
