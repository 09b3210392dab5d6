# The order of writes

## Problem

The promises order versions, not calls. With several devices, a study on real processes found:

- A put that signed again after a conflict brought a deleted value back in 66 of 3,000 trials.
- A timed-out put outranked the same client's later deletion in up to 19 of 20 trials: Go used the clock, JavaScript a counter.
- A watcher that was pushed a failed write missed later saved ones, and then could not read the key.

## Signing once

| Option, all but the last on paper | Why not |
|---|---|
| Sign again only after a quorum says "superseded" | One member can serve the first record before the others hear of it, so the conflict may be its own deletion |
| Report a conflict as success | Loses the update if another device's clock is ahead |
| Members report the age of the conflicting version | A concurrent write is younger than the round trip, so exactly those cases stay undecided |
| **Read first, as in ABD** | Chosen. It costs a quorum read for each put |

## Ties and restarts

My first version let members order equal sequences by hash, so that one of two tied writers always succeeded. Then both can
be reported as saved, which the checker rejects and which loses the updates of applications that publish at "read + 1". Members
keep the first record of a sequence again, and the random step has 18 bits instead of 8, so that puts almost never tie.

I also tried a rule without state for a writer that restarts while the stored sequence is ahead of its clock: a step that
grows as the lead shrinks. It passed its test, but has no random bits. Both together need steps of about 2^28, which
exhaust an era after 8 million writes. A file for each such failed write is simpler.

## Watches

A client must never return an older version than before, and must not miss a saved one. Both hold only if it never delivers a
version that a later writer can overlook. Writing the pushed version back would make everyone agree, but on the failed write.
So the watch delivers a version once the members without it are no quorum, or once its writer has [confirmed it](watches.md).

Ranking the holder of an unconfirmed version last did not work: as the nearest member it stayed the source of the value, and
the watch delivered nothing. The third read now ignores that version.

## Queue

Dropping writes by their running time alone saved 0 writes a second at 100 offered (simulated, 10 members, 4 KiB values,
4 s commit wait): each started just too late for its wait. With the wait in the estimate it saves 12.5.

## Latency

In `bench/` (real time, 256 nodes on 3 cores of a busy machine), the read raises a calm put from 230 / 362 ms at p50 / p99, as
published before, to about 365 / 475 ms. Right after 20% of the nodes die, p99 was 2.7, 3.8 and 4.5 s for three seeds; the target
was 1.3 s. In a traced run, writes before the handoff took at most 1.7 s, and the slower ones all met its pause.

A paused write probed the members that it had asked least, which are the dead ones. Preferring those that answered cut the longest
delay after the pause from 2.3 to 1.1 s (simulated, 20 writers). Halving the backoff as well gained nothing.
