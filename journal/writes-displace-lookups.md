# Prepares displaced the lookups of a saturated group

**Problem.** With [promises](promises.md#open-lookups-in-a-saturated-group), `saturated_uplinks.toml` served 0 to 2% of its lookups in the worst 20 s, against 11 to 20% before.
On one seed of eight, the group also lost its majority. All figures here are simulated.

## Where the upload went

The 16 members, in kB for each 10 s, from 20 to 30 s into the surge of seed 1. Together they can send about 2,400.

| Traffic | With writes | Without writes |
|---|--:|--:|
| Votes and values for reads | 740 | 1,910 |
| Forwarded copies of prepares and records | 220 | |
| The members' own writes | 360 | |
| Votes and refusals for writes | 150 | |
| Anti-entropy | 340 | 1 |

Three causes added up:

- A put used to begin with a read, which three quarters of the puts did not pass. A prepare is repeated every 400 ms, and hedges and probes reach members directly, who never refuse those. One stored promise gave the write the priority of a begun one.
- A member that writes is its own forwarder, with no admission.
- Goodput is about (upload for reads - 740 kB) / 2.3 kB, so half the upload served a fifth of the lookups. Most of the 740 kB were values for reads that never got a quorum.

Anti-entropy was a third of the cost of the writes, and not the main cause that we had guessed.

## Decision

1. **A probe before the prepare.** If a read of the range has failed within 5 s, a quorum must answer a read without a value first. Writes then pass no more often than reads, and a refused one stores nothing.
2. **The value after the quorum.** A read that probes requests the value once it has its votes, from one member at a time. That costs it one round trip.

| Seeds 1 to 8 | All lookups, % | Worst 20 s, % | Writes saved, % |
|---|--:|--:|--:|
| Before promises | 17–27 | 11–20 | 4.0–7.9 |
| With promises | 2–7 | 0–2 | 1.3–3.8 |
| Only the probe | 5–14 | 2–8 | 2.1–5.3 |
| Only the late value | 6–18 | 0–14 | 1.4–4.1 |
| **Both** | 13–23 | 6–16 | 2.6–4.4 |

These rows precede the [correction below](#a-saturated-processor-hid-the-failed-reads). With 36 puts and 6 lookups a second on one saturated core (seeds 1 to 3):

| | Lookups, % | Puts saved, % |
|---|--:|--:|
| Before promises | 12–14 | 0.8–1.0 |
| With promises | 6–8 | 1.6–2.2 |
| Only the probe | 13–17 | 2.1–3.3 |
| Only the late value | 4–6 | 1.5–2.1 |
| **Both** | 12–20 | 2.7–3.1 |

That meets the target of 1.5%, so the test is no expected failure any more.

No rule of a quorum, of anti-entropy or of a handoff has changed, so the models are unchanged.

## A saturated processor hid the failed reads

A model reviewer found that `saturated_storm.toml` lost its majority on 4 of 12 seeds with promises, and on none before. The changes above left 2 of 12. Without any writes it was none, with three or four handoffs instead of one or two.
Its writes are 4% of the calls, but 38% of them were saved, and only 3.5% of the lookups. In three traces the load signal stayed at 300 to 500 ms, and the first agreement round began about 60 s into the storm.

The probe hardly ran: a client pauses its reads of a saturated range for up to 8 s, so it rarely had a failed round within 5 s. The probe now also runs while the members report saturation, and waits in the read window behind all reads.

| Probe | Seeds that lose the majority | Storm: lookups; writes, % | 36 puts a second: lookups; puts, % |
|---|---|--:|--:|
| After a failed read, in the write window | 2 of 12 | 2–5; 22–45 | 12–20; 2.7–3.1 |
| The same, in the read window | 6 of 12 | 2–5; 20–47 | 1–3; 2.1–2.4 |
| The first row, and members refuse new prepares above a wait of 75 ms | 6 of 12 | 3–8; 13–27 | |
| Also under saturation, in the write window | 2 of 8 | 3–10; 8–17 | 31–33; 2.0–2.4 |
| The same, in the read window | 3 of 24 | 9–14; 4–18 | 11–15; 5.3–6.5 |
| **The same, behind the waiting reads** | 1 of 24 | 9–15; 4–16 | 12–14; 5.5–6.0 |

The samples do not separate the last two rows. The last also does better on saturated uplinks: seeds 1 to 8 serve 19 to 33% of all lookups and 10 to 28% in the worst 20 s, and save 2.4 to 6.6% of the writes.
A group with one reachable member serves 86% of its lookups instead of 54 to 58%.

**Cost.** A client whose own reads keep the window of a failing range full saves no write there until they end.

**Open.** One seed in 24 is about the rate [before promises](probe-timeout-at-a-load-peak.md). Giving membership work priority over lookups was not built.

## What failed

Seeds 1 to 4, each without the two changes above unless stated. These were uncommitted switches.

| Change | All lookups, % | Worst 20 s, % |
|---|--:|--:|
| Members admit a direct prepare like a forwarded one | 3–7 | 0–4 |
| A busy member refuses its own writes | 3–6 | 0–3 |
| A refused prepare backs off for 2 s | 3–6 | 0–3 |
| All three | 5–9 | 0–6 |
| Those, and no accelerated repair | 5–8 | 0–6 |
| Those three, and a backoff of twice the age of the call | 5–10 | 0–7 |
| Members refuse new writes while reads queue for over 100 ms | 9–13 | 0–3 |
| The probe is a read of the highest version, with its value | 10–16 | 2–11 |
| Both changes, with two sources for the value | 12–20 | 6–12 |
| Both changes, and probes never get the lowest quarter of the levels | 14–24 | 2–20 |

- A probe that waited in the read window from its start did as well on the uplinks (7–16% in the worst 20 s), but left 1 to 3% of the lookups on the saturated core: the puts of a client filled that window.
- Postponing every value would stall a bare quorum with a newer version at a minority. Those votes count as useless, so the call asks nobody else. Such a record is requested at once.
- It would also make a blob need a quorum. A vote does not tell a blob from a named record with sequence 1, so the caller does.
- Not built: anti-entropy without promises. They would stay in the Merkle trees, so each session would list the same differences again until the next handoff.
