# Promises order writes

**Problem.** Clocks ordered writes, and ballots, reserved sequences, tie notices and a time query patched the cases where they did not. The README listed 13 faults of these, six of
which lost a write or gave a wrong result. `popular_key.toml` saved 75% of its writes.

**Decision.** A write first has a quorum of its own group store a promise ([rules](../docs/lookups.md#writes)). Members only merge three max-registers, so the membership code did not change.

## Options

| Option | Result |
|---|---|
| Piggyback the next prepare on each write, for one round trip | Each ending fails in the model: a lost put, a second effect, or an unknown outcome without an overlap |
| A second owner signature as the promise | Needs every external signer to change |
| A Schnorr proof with its own verification equation | 98 µs in a prototype. It would repeat the rules of ZIP 215 |
| **The proof as an Ed25519 signature under `R + hA`** | 158 µs on a loaded machine, with the library's verifier, batches and cache. Tested with all 14 encodings of small-order points in both `R` and `A` |
| A promise as a new type and store frame | Every transfer would need a second path. It is a `Record` with a role instead, which `Verify` refuses |
| All three versions in each vote | Votes would differ, and not compress at forwarders. A vote has one standing, and a version only with a rival |
| A random step of 2^20, so that equal conditional records are rare | Two signers of a counter with the next number still sign equal records, every time. Fences have a salt instead, and the step is about 8,000 |

## What the model and the tests changed

- A coalesced put's unsent record counts as saved, and a conditional write could get a sequence between it and the sent one. Puts now use multiples of 1,024, and other writes the numbers just above.
- Publishing the current record again cannot succeed below a higher promise: the model then breaks the order. So an abandoned write refuses it until the name is written again.
- Backing off once after the read hardly protects a running write, whose record arrives one round trip after its fence. Members therefore store a fence only if nothing has arrived since that read.
- The campaign found a panic: a round can now have a quorum and still wait for a clock, and the solver of work indexed the missing votes.
- We guessed that the send could ignore disputed clocks. A paused writer then reported an expired value as saved.

## Cost

Simulated: 128 peers on home links, 1,000-byte values, about 460 puts for each of three seeds, less an idle run.

| | Datagrams | kB | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| Put in fa62737 | 402–419 | 121–127 | 445–458 | 639–691 |
| Put with a promise | 367 | 125–126 | 433–460 | 628–680 |

`popular_key.toml` saves all writes and passes on seeds 1 to 3, with a write p50 of 716 to 782 ms. One run of an earlier build, before the changes below, missed the lookup limit with 2,070 ms.

## Overload

`Publish` had one round, so an overloaded group saves fewer. `TestOverloadedGroupFinishesTheWritesThatItBegins` offers 800:

| Admission | Saved | Failed, but on a member |
|---|--:|--:|
| fa62737 | 198 | 45 |
| Both rounds as new writes | 31 | 55 |
| Records precede prepares | 93 | 107 |
| The same, and no prepare ever gains priority | 60 | 73 |
| Records precede, and a prepare counts as 1 kB more | 116 | 61 |
| **Records precede, and a prepare waits like the largest record** | 121 | 41 |

The fair queue delays small requests least, so forwarders admitted prepares several times faster than their records could follow.
Probes of 200 writes to a silent range filled the client's uplink, and 32 of 201 writes to another range timed out. They now back off with the wait for the uplink, and none does.

## Open: lookups in a saturated group

In `saturated_uplinks.toml`, the worst 20 s served 11 to 20% of the lookups before promises, and serve 0 to 2% with them (simulated, five seeds each). A put used to begin with a read, so few got as far as a
broadcast. Now every put starts one, and the promises that reach only some members multiply the traffic of anti-entropy by 6 to 11. None of these restored it, on seeds 1 and 2:

| Change | Lookups in the worst 20 s | Writes saved |
|---|--:|--:|
| Before promises | 11%, 18% | 6%, 4% |
| None | 1.9%, 0.3% | 3%, 2% |
| Forwarders admit prepares in the class of reads | 0%, 0% | 6%, 5% |
| No prepare gains priority, and each waits for the queue of reads | 4.8%, 0.4% | 3%, 3% |
| No accelerated repair | 2.6%, 0.1% | 4%, 2% |
| Prepares go directly to a reachable quorum, with the admission and backoff of reads | 4.2%, 1.9% | 9%, 8% |
| The same, at the level that is refused first | 17%, 0.1% | 0%, 0% |
| Direct prepares, and no accelerated repair | 6.2%, 8.2% | 11%, 11% |

The second seed collapses even if no write is saved, so scattered promises probably also delay the handoff that replaces dead members. That was not traced. [A later change](writes-displace-lookups.md) restored most of the lookups.
