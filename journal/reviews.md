# Reviews

Independent reviews, each by a model that wrote none of the code under review. Figures are simulated.

## Safety review of the changes after 16fe696

The question was whether f colluders, crashes, old disks or reordering can cause a forged, stale or falsely absent
answer, lose a saved write, or block a range for good. The method was reading, mutation, and a test for each suspicion
that could have one. **No wrong answer and no lost write was found.**

| Change | Why it holds |
|---|---|
| Late takeover from f+1 ready members (bb486b4) | One source is honest, and its `ready` is in the same log as the predecessors' records, so an old disk has both or neither. The path sets only `ready`. A vote still needs a new store, a predecessor that was current in this process, or a catch-up from a quorum |
| Transfer quota (da9e783) | A source counts only when each record that it advertised is stored, or a quorum of running sources lacks it. That quorum shares an honest member with the write's quorum, and with the ready quorum for records of earlier epochs. Confirmation is by key, and each source still supplies its own version |
| Pushed digests | Sent after the fsync of the freeze, bound to sender, source and successor, and compared with the whole local digest. An old one equals a delayed reply. Recoveries and catch-ups do not use them |
| Signed votes (300f5e2) | They cover a domain string, the network, the key, the configuration and a root that needs the reader's nonce as a preimage. A read takes no further callers once its nonce exists. A cached record is returned only with new votes, except a blob |
| Delegated reads and referrals (db68c61) | Referrals choose only whom to ask. Early replies are checked after the route is proven, and an early query also closes the read to further callers |
| Collectors and batches (6bdbfd4, 75c7132) | Collectors forward signed statements only. Single and batch verification both use ZIP 215, which accepts all that `crypto/ed25519` does, so stored records stay valid. A failed batch caches nothing |
| Prevote without the proposer (ee9ca8a) | It is for the member's own lock, once per round, which the old rule allowed too |
| Repeated calls in a merge (ca38b5b), and the flag for translated addresses (99ba0d0) | A repeated call has the same handler, so no subtree is skipped. An address without the flag keeps its encoding, so stored configurations keep their hashes |
| Hole punching | A probe is one datagram to an address in scope, at most 64 at once and then one in 5 s |

### Findings

| # | Finding | Evidence | Status |
|---|---|---|---|
| 1 | A root aggregator pads a valid path to 32 hashes. The leaf keeps using that root, and its readers cannot decode the extended path | Test: 2 of 3 readers got "length over limit" | Fixed: 7 hashes per tier |
| 2 | Any peer acts as a root aggregator for anyone, also behind NAT, with no limit per sender | Test: 80 requests for distinct keys (10.5 kB) caused 5,131 sign requests | Relayed requests are now ignored, and the amplification is documented. A NAT peer can still be asked after a hole punch |
| 3 | Relayed sign requests can open 428 NAT mappings in 5 minutes, and punching 124 more; the target is 500 | Computed from the rates | Fixed: 188 |
| 4 | Forced fetches have a rate but no total. While a merge lacks a quorum of honest sources, each colluder injects 256 records a second, past the range's cap | `TestIndispensableSourceSuppliesAtALimitedRate` shows the mechanism | Open, and documented |
| 5 | A digest from any peer makes a running merge scan its unconfirmed records | Reading | Fixed |
| 6 | Yield confirmations exclude a recovery only with at most 11 colluders (43 + 33 − 64 − 1), the limit of recovery itself. With more, the lower half can still freeze | Counting; `yield.pml` has 1 colluder of 7 | Open, and documented |
| 7 | A relay tells any verified peer the address of any peer that it has a link with | Reading | Open. A peer reveals its address to any sustained sender anyway |
| 8 | With a heartbeat of 4 s or less, a sweep lasts until the next may start. Three colluders that raise alarms and answer late could then postpone every agreement. The default of 20 s leaves a gap of 12.5 s | Reading; not tested | Open |

One suspicion was wrong: that a UDP-blocked peer, which after 099552a sends each puzzle request only once, might never
register again. After a 15-minute supervisor outage all 11 such peers of 32 did within 280 s, and the others within 190 s.

### Does the campaign still find bugs?

| Mutation | First failing seed |
|---|---|
| The six planted bugs | 1, 2, 3, 16, 124 and 153 |
| A pushed digest is not compared | 3 |
| Unconfirmed records never block a source | 3 |
| A late member trusts f sources | **None in 400** |
| A restarted late member skips the catch-up | **None in 400** |
| A member serves and pushes before its freeze is durable | **None in 400** |

The last three now fail tests in `internal/node/handoff_test.go`.

Collectors weaken `mirrored_vote`, because a colluder that is no collector sees first-round votes only after they form
a quorum. With all groups at size 10 and the lock ignored, 12 of 200 seeds fail, against 17 at 16fe696. Only one
campaign seed in six has groups large enough for collectors. The hooks for hot keys act only under congestion, and share
their action counters with older tactics, so no counter shows that they ran; `TestReaderRejectsFaultyAttestations` covers them.

## Tests that were changed

| Change | Verdict |
|---|---|
| `world_test.go`: 15+2 colluders became 2 seeded and 15 others | As strict. The scenario's storm removes half of all colluders and returns half of those, so the survival of the seeded two was a property of the seed. Both counts are still exact |
| `maxAuditWait` | As strict. The same keys have the same deadline and retries; only the concurrency can grow |
| Clock error of 100 ms | Unchanged on one machine. Between machines, a stale read within 100 ms of the write is only counted, as `within_clock_error`, so **a report must state that count**. Unverified lookups occur only with a missing machine, which fails the run |
| `matchStatement` and `mirrorVotes` for batches | The withholding tactics now also suppress a collector's batches, which is stronger. Mirroring is weaker but works; see above |
| `TestMinorityCannotChooseTheAddress` | As strict. It skips a new random postponement, and the assertion is the same |
| b46f610, timeouts of first requests | Stricter for success, because the product gets less time. A slow start is now "unavailable" instead of "unanswered", and still counts as infinite latency |
| 65cee7e, the demo seeds 3 colluders | Stricter. But it allowed up to 5 colluders besides 3 crashes, beyond f, so the demo could fail by chance. It now seeds its 2 colluders and samples none, which is the original fault count; 24 of 24 simulated seeds pass |
| ad710df, the demo has 2 seeded colluders and no others (second reviewer) | As strict for what the demo claims. The load, storm, seed and all expectations are unchanged, and each of the six strategies must still act. The original 2 colluders now always start with slots, and 2 + 3 crashes is exactly f. The attack is weaker than in 65cee7e: 2 colluders instead of 3 to 5, and none in the second group at the start. So the demo is no test of safety at f colluders. One simulated run meets 13 of 13 expectations |
| `TestForwardingIsLimitedPerSource`, one query fewer | Stricter. The old count let the last query exceed the limit |
| Campaign: a liveness failure is excused only in the range that lost its majority | Stricter |
| Planted `lock_ignored` also disables the new prevote | The same bug; found at seed 2 |
| `handoff.pml`: a late member needs one honest source | Matches the new rule, and the weakened variant remains |
| `TestDatagramIsDelayedAndSurvivesItsSender` allows 2 ms less | Matches rounding to the nearest 4 ms tick, which keeps the mean delay |
| `TestLargeBurstSurvivesCancelledReads` cancels the last read | As strict: still 96 reads, one running and one waiting |
| Report quantiles from histograms | As strict, because buckets round up |
| `request_flood.toml` | Stricter: more load and one more limit |
| The first yield test no longer asserts that the lower half absorbs | As strict: the upper half votes to yield only after that commitment |
| Tests of scope and transitions that moved | Same assertions |
| Lookup harness: all members send heartbeats. `BenchmarkCall` warms its anchors, and its colluders withhold instead of voting "absent" | Closer to production, but the benchmark's old and new figures are not comparable |
