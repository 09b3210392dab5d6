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

## Safety review of the changes after 1f50d0f

The question and the method were those above, without mutations. **No wrong answer, lost write or biased sample was found.
Four cheap denials of service were** (1, 2, 8 and 9), all caused by load shedding.

| Change | Why it holds |
|---|---|
| Expiry deadlines | Both answers need more than f votes of one proven configuration. The deadline is in the digest, the MAC and the signature, and each check has its own nonce. A vote counts only if its deadline implies the answer |
| Named aggregators, routes from them, batch verification | They choose only whom to ask. The attestation still needs the reader's nonce and a quorum, and a read takes no further callers once that nonce exists. Hints delay the members' turn by at most 2.5 s |
| `Busy` and shed levels | They carry no vote |
| Retired routes | The client's clock and the epoch gap choose only the target. Tallies stay separate |
| Writes wait after a restart | `CaughtUp` affects only when writes resume, for at most one scaled heartbeat. A vote still needs the catch-up from a quorum |
| A late member stores writes | It acknowledges none, and anti-entropy could bring the same records |
| Repairs from random pairs, and a late takeover that stops the regular one | A source still counts only after its own digest or session. The thresholds are unchanged |
| A lower half leaves a superseded merge out of its plan | `superseded.pml` assumes that the merge has the lower half's members, and `deriveResize` gives that. The floor is written before the promise, to the same log |
| Deferred lists, and the parent's list that ends no term | Candidates still come from a signed list in its order. Only the supervisor's push is deferred, and a member asks again after 1.5 list intervals |
| Twice the terms before an overdue split; no merge in a storm | The supervisor decides both. Candidates remain a uniform sample, with at most f replacements in an epoch |
| New maps and queues | All are bounded: 8 suggestions, 8 avoided aggregators, 128 cached signers, one deferred list |

### Findings

The floods come from clients that are no members, one unless stated, against one group of 64 on virtual time.

| # | Finding | Evidence | Status |
|---|---|---|---|
| 1 | A flood of requests for a 4 kB value keeps the queue of values above the limit of every honest level. A sender that poses as a forwarder has no level at all | At 120 to 430 kB/s, 20 of 20 reads failed if the sender posed as a forwarder. With level 0, 18 did, or 2 behind NAT. At 1f50d0f none failed, with a median of 0.7 to 1.2 s | Fixed: values have no level. No read fails, also with 16 senders |
| 2 | A flood of writes to forward at level 0 does the same to the writes of a group behind NAT | At 240 kB/s the first write failed after 60 s. At 1f50d0f the median was 2.9 s | Fixed: one limit for all levels. The median is 0.9 s |
| 3 | A flood of reads to forward at level 0 competes with honest delegations, which give up after a fixed number of refusals | At 72 kB/s from 4 addresses, 2 of 10 reads failed, and none at 1f50d0f. From one address none failed | Narrowed by more attempts: none fails, and the slowest takes 7.2 s |
| 4 | Any member can add 400 ms to the timeouts of a direct read with `Busy` | Median 649 ms with the 10 nearest members doing so; an honest group takes 148 ms | Fixed: only a forwarder can |
| 5 | `Get` with no deadline still waited for a late event loop | Reading | Fixed |
| 6 | With 11 vacant slots, which colluders can cause by leaving, a group is stalled after 5 or 10 s instead of 40 s. Recoveries, which tolerate fewer colluders, are thus easier to cause | Reading; not tested | Open. It is within the documented assumption Recovery |
| 7 | An expiry check ignores hints, and keeps its random key. If that shares its last byte with a hot key, members can shed the check until the timeout | Reading; 1 in 255 checks for each hot key | Open |
| 8 | The flood of 3, with three writes a second, makes the anchors refuse all writes as in an overload | At about 110 kB/s from 4 addresses, the first write to a group behind NAT failed after 60 s. At 1f50d0f, or from one address, the median was 0.3 s | Narrowed; see 9. The rule keeps an overloaded group from losing its records |
| 9 | Once a long queue of values counted as an overload, the flood of 1 stopped all writes | At 117 kB/s from one client to 24 members, the first write failed after 60 s, with and without NAT | Narrowed by 1b03613: the write takes 0.3 s. Honest readers' addresses still count, so with 20 and 40 of their reads a second it takes 1.2 and 2.1 s without NAT. By the code, over 20 addresses can still stop writes, with one burst every 15 s |

Levels make members drop the same calls. That matters only for a step that needs a quorum; any one member can supply a value or forward a write.

One suspicion was wrong: that colluding anchors could use up a delegation's attempts with `Busy`. With the 10 nearest of 20 doing so,
none of 60 reads failed, and the slowest took 1.55 s, against 1.51 s if they were silent.

### Tests that were changed

No existing scenario file, seed or campaign rule was changed.

| Change | Verdict |
|---|---|
| Test processes read through `Daemon.Get` | **The first version was weaker**: an event loop that is stuck for ever became "unavailable". It now fails the run after 60 s. A read that the lookup layer never completes is caught only by the simulator, which calls that layer directly. A loop that is late by less is no longer "unanswered", so **a report must state the count of "context deadline exceeded"**. It still counts as infinite latency |
| `max_missing_machines`, `max_paused_machines` | As strict at their default of 0. Above it, operations during a pause are checked but not scored, and keys of a lost machine are checked only against known puts, so **a report must state `unverified` and `unmatched_answers`** |
| Forgery is excused only for keys of a missing writer; an unchecked partition fails the run | Stricter. Before, all keys were excused, and the partition was a note |
| The audit samples keys on their owner's machine | As strict: the same share of the same keys |
| The barrier test moved to `gather` | Stricter: it adds a late arrival |
| Two tests moved to `stale_route_test.go` | Same assertions |
| `isRefused` checks the type of the last reply | As strict. Only a refusal sends a batch at once |
| `TestLateReadsAreShedBeforeOtherRequests`, and the shares in `uplink_test.go` | They follow the new limits, with the same tolerance. The bound on each queue's bytes became one on its delay, which is tighter |
| `TestOnlyCongestedMemberShedsOnlyHotKey` was replaced | A changed promise, which `hot-keys.md` states: a member with a free uplink now sheds too. The old assertion remains for fallback reads |
| A first read asks three aggregators instead of two | Follows the design, with exact counts |
| The test of tiers uses 25 reads a second instead of 50 for the roots | Follows a limit that fell from 80 to 35 |
| Two tests of the overload became `TestWritesPauseAfterAnOverloadByManyAddresses` | Follows the new rule. Both causes must now end in refused writes, and one address must not. It no longer asserts that reads behind queued values are admitted; `TestFloodOfValueRequestsDoesNotDisplaceReads` does |
| `derive_test.go` gives its list the group's prefix | Same assertions; a new test covers the parent's list |
| `test/promises` lost its excuse for unsaved values | Stricter |

## Safety review of the changes after d1df40b

A model that wrote none of them read checkpoints and pruning, `statesync`, the recovery rules, restored directories, expiry and the
write rules, at 2a97703. It did not read certified reads. Each finding was reproduced.

### Findings

| | Finding | Evidence | State |
|---|---|---|---|
| 1 | **Wrong answer.** A restored peer became an original once it had caught up in the groups that it knew. It then promised in a group whose slot its copy predated, and the recovery lost saved writes | Simulated, group of 7: 2 restored, 2 that missed the writes, 3 down. A get returned the old value | Fixed: joining a configuration that may predate the restore makes the store restored again. Lists date the restore, so the gap remains if all of the peer's known groups are over four lists behind |
| 2 | **A range that never heals.** With at most f restored members, a catch-up needs a quorum of others, and each recovery kept the restored members | Simulated, group of 16, time to a saved write. 5 restored and 1 crashed: 79 s, or 280 s with no spare peer. With a silent source too: none in 20 minutes | Fixed: such members accuse themselves after a heartbeat. All cases take at most 48 s. A lower threshold for the catch-up would also have healed them, but would tolerate fewer colluders |
| 3 | **Data loss.** Pruning deleted the records that a survivor kept from before a reopening | Simulated | Fixed. Blobs have no era, so a reopened range prunes none from its stores: a handoff with 200 such records at each member takes 37 s instead of under 15 s |
| 4 | A bare majority took 61 and 69 s to save a write | [Real processes](promise-check.md#the-check-with-full-groups) | 38 and 39 s after 5841da1 |
| 5 | A merge that lacks one record waits 2 s for each round of sources that withhold it | Simulated, 21 of 64: 10.3 s instead of 0.3 s | Fixed by 925c840 |
| 6 | Four concurrent `Publish` calls of 32 records time out in a calm group of 7 | Real processes, 200 records: 21, 57 and 66 s, against 4.5 s at d1df40b | 2.6 s at f312f47, in one run |

Wrong suspicions: pruning cannot delete a write of the current era, because only caught-up members refute a key, and a member that
is ready in a later configuration discards nothing. An empty Bloom filter does not reach the code. "Superseded" is voted only after fsync.

By reading only: `chown -R` or `chmod -R` by an installer makes every peer restored at once, and home peers have no operator to accept
that. A blob counts as a record of era 0, so peers keep released copies of a reopened range until their size limit.

### Do the tests notice a missing fix?

I disabled 22 rules, one at a time, and ran the tests that concern each. Four of these mutations passed and now have tests: the guard of pruning,
the reserved generation of a recovery, a member's own fast clock, and the lowest state of a source within a comparison. Restoring the
arbiter's old sample also passed, although `TestArbiterDoesNotTakePastDeparturesForAPartition` fails at d1df40b; I did not find which other change suffices.

### Tests that were changed

| Change | Verdict |
|---|---|
| `reconcile`: invalid batches and summaries, invented trees, fuzzing, loss, full and corrupt disks, cancellation, saved writes, colluders' records, the limited rate | As strict in `statesync`, with the same sizes. "No request for equal digests" and the convergence of sources became the datagram bounds of `checkpoint` |
| `TestSourceChangesDuringTheSession` | **Was weaker**: it lost the assertion on the source's state. Restored as `TestComparisonReportsTheLowestStateOfItsSource` |
| `TestStallingSourcesDoNotBlockAnotherSession` | **Was weaker**: 10 s instead of 3 s extra, and no case with one missing record. That hid finding 5. `TestStallingSourcesHardlyDelayAMerge` restores the old limits |
| `TestMergeRefutesEachKeySeparately` | Weaker by design: a checkpoint may take some rare records, which `guarantees.md` states |
| `TestMergeSessionContinuesAfterATimeout`, `TestLargeDifferenceNeedsMoreThanFaultLimitSources` | Their mechanisms are gone. No test replaces them |
| `TestRingFollowsPopulation`: the median of five seeds in 3 minutes, each in 5 | Accepted. The old limit was no property of the system: with 24 seeds, d1df40b exceeds it once (119 to 183 s) and 2a97703 four times (122 to 210 s). A general slowdown is still found; a longer tail less so |
| The operator's tests | Stricter: the old case must heal with no operator, and the operator's has fewer survivors and invalid counts |
| Lost and reopened ranges crash 7 of 10 instead of 5; `group_majority_loss` 44 instead of 40 | They follow the new threshold with the same assertions, and a longer wait. `TestOperatorRecoversFromTheFewestPromises` keeps the case of no automatic recovery above f |
| The outdated order for a parent | The rule is reversed on purpose. Its three replacements require healing and saved writes, where it checked only requests |
| `max_upload_ratio` in `storm_gradual` | Correct: 6,676 and 5,482 bytes/s are twice the figures in the two reports of d1df40b. Same absolute limit, but now a product target |
| `groups_full_by_s` accepts 3 vacancies of 64; two epoch tests crash 4 members instead of 1 | **Weaker**, by the documented batching. `TestFailuresShareAnEpoch` bounds the wait of a single failure |
| `rejoinColluder` counts a colluder that stays | **Was weaker**: a driver that never rejoins would pass. `TestColludersOutsideTheTargetGroupRejoin` restores that |
| `false_queue` | The queue report is gone from the protocol, and the tactic is milder. `TestClaimsOfForwardersCostNoMoreThanSilence` covers the old messages, and is stricter |
| `lookup` | As strict: literals equal the former constants, and three tests moved. Forwarder, monotonic read and false notification tests are stricter. Concurrent puts need no distinct sequences now, but must sign once and keep their order. A watch's renewal is no longer required to avoid a quorum read |
| `TestNewListWaitsForTheReplacementsOfTheCurrentOne` withholds announcements | It still fails without the deferral |
| `registrationload` | **Weaker**: it ignores late lists, and no longer requires zero failed challenges. It now runs a real process |
| `transport`, `replica`, `store`, the task queue, the checker and the reports | They follow the new designs with equal or tighter bounds, except for 4 to 11 more bytes for each datagram |
| After 2a97703, up to 91d9543: the scripts of agreement, the browser test, admission | As strict. The scripts follow a new rule, that a locked member always prevotes its value |
| In the same period: equal stores may cost 700 bytes instead of 500 (400 at d1df40b); `TestSupervisorTurnsCertifiedReadsOffAndOn` ends with longer epochs | **Weaker**, in cost and timing only |
| A broadcast counts less towards the actions from which each proposal tactic is required | Weaker, but the old rule was wrong: five proposals made all three tactics mandatory. Each strategy must still act |
| The roster test allows three fetches; `adversary/certified_reads.toml` has no latency limit | Both are new since d1df40b. The first follows a new retry. The second has 19% colluders, beyond P5, so it shows nothing about latency |
| `test/promises` | Stricter: an answer must have exactly the version of its write, and the write rules are new. An "unavailable" event is now valid, but only near an outage |

## Review of the changes after 91d9543

A model that wrote none of them read every changed or deleted line of the tests, the checker and the campaign.

### Tests that were changed

| Change | Verdict |
|---|---|
| bc03d01: the campaign excuses an ordered successor without an honest majority | **Weaker, and P2 is narrower than "any majority".** It was too wide at first: a recovery plan also rotated members, so the product chose the successor whose loss was then excused. Since fe0bdcd a plan keeps every member that is not vacant. What remains needs members that were evicted as missing and then return, and `ordered_successor.pml` shows that no rule heals that safely. Accepted in that form |
| bfb9c55: a restored member is no survivor until it has caught up | Accepted: the fault is new, and spares members that a majority needs. The campaign asks the product whether the member has caught up, so only `TestRestoredMembersThatCannotCatchUpAreReplaced` would notice one that never does |
| The checker's rules for revocations | Stricter, but for one necessary exception: a client cannot outrank its own failed revocation. No scenario or campaign seed writes a revocation, so only unit tests reach these rules. `test/promises` now has its own |
| f323323: flood writes name their key | Accepted. The monitor had recorded them under the zero key; it now checks them under their own |
| The shares in `TestOverloadedUplinkKeepsItsLimitAndShares` | As strict: the bulk class went from 1 of 20 to 4 of 23 on purpose, and the tolerance, the total and the delays are unchanged |
| 7367f0a: colluders keep the certified answer from before each write | Stricter: `old_certificate` acts more often, with the answer that has the longest remaining lifetime |
| `groups_full_by_s` accepts 3 vacancies of 64 | **Weaker** than its name, as the last review says. It accepts exactly what the product leaves for the next batch, and no vacancy in groups below 32 |
| `max_upload_ratio` in both `storm_gradual` scenarios | Replaced as agreed: `max_upload_mean_bytes_s` of 6,676 and 5,482 in the same window, as a `product` target. The key no longer exists |
| `TestBurstOfWritesIsCertified` writes 100 records instead of 3 × `MaxStateChanges` | As strict: that was 96. It also passes with the 384 that the expression gives now |
| `peak_and_storm` allows 20 missing and 20 paused machines | Weaker only on several machines. A report must state `unverified` and `unmatched_answers` |
| The benchmark's timeout grows by the commit wait, for certified reads only | Accepted |
| cc389d2: the campaign's test runs further seeds until every tactic has acted | As strict: the further seeds are checked too. `pruned_answer` acted 0 times in 200 seeds, and 55 times once it was always selected where it can act |
| 4c6d390: a freeze starts when a member stops acknowledging | Follows the design, but it is **another quantity** than in earlier reports. It omits the time in which members are joint but fewer than a quorum of them answer, so quote the latency of stored writes beside it |
| `TestDeadlineBelongsToTheOriginsKnownAtTheWrite` uses an older origin | Stricter: the old claim was refused for another reason |
| `TestCachesServeAHotKeyAndFollowItsWrites` lists the dead cache second | Weaker by itself, but `TestMonitorAnswersTheReaderOfAFailedCache` is new and bounds that case |
| The share of writes in `TestOverloadedUplinkKeepsItsLimitAndShares` is 3 of 25 | As strict; it follows the new weight |
| `open_network_no_supervisor` lasts 20 minutes instead of 5, with the same limits in each 5 | Made by this reviewer. It requires one change of members, but a group now waits up to 15 minutes for a batch of failures: 2,000 simulated peers made none in 5 minutes |
| 7ef0814: `overload.toml`, `machines.toml` and the two-hop test of `scale` pin quorum reads | They run as before, but **no longer test the default, and `overload.toml` fails with it**. That is an open failure of the product, not a wrong test |
| 7ef0814: `reference` limits stored writes to 1 s and saved ones to 5 s | Follows the commit wait; the old limit holds for the same step of a write |
| `nat`, `coordinator`, `tunnel`, `process`, `supervisor` | The same assertions, with more cases |

### Gaps in the tests

- **The test of delayed duplicates missed the request types of certified reads**, and handlers that are function literals: it
  searched one directory level, in a network without certificates. A second test now replays them. No duplicate changed anything.
- **No colluder cast a joint acknowledgement.** `discarded_joint_write` now does, with true or false continuing slots. It acted
  4,163 times in 200 seeds and broke no invariant. By reading, the rule holds through recoveries (a promised member serves its store,
  not its snapshot), restarts, restores, pruning and commit waits.
- **The campaign does not guard that rule.** With joint and ordinary votes added up, 254 seeds passed; with jointly acknowledged keys
  discarded, 203 did; with joint votes after the successor's freeze, 299 did. The scripted tests find them, which `make test-mutation` now requires.

## Review of the tests that changed with the certified default

A model that wrote no product code read cb64f36, 7ef0814, and every changed or deleted line of the tests after 3f08999.

| Change | Verdict |
|---|---|
| cb64f36: `open_network_no_supervisor` lasts 20 minutes | Accepted. The first 5 minutes keep their limits, and three more intervals get them. Only `min_reconfigurations` is easier, and it checks the scenario, not the product |
| 7ef0814: the two-hop test of `scale` pins quorum reads | Accepted. With certified reads it fails only its demand for more datagrams than members |
| 7ef0814: the write limits of `reference` | Accepted. Both were set before the choice of the default |
| 7ef0814: the production promise check replaces the lifetime | It used 3.8 s, so **it did not test the default**. It now uses 3.5 s, and requires that a new network has that |
| 0114c99: `overload.toml` is no longer pinned | Stricter: the same limits and seeds now apply to both kinds of read, each with its own mutation |
| 4da61d1: `machines.toml` pins quorum reads again | Accepted: it tests the runner. With certified reads, no colluder could roll back in 5 of 20 simulated seeds. One of 20 still gives them no occasion |
| 190e9a9: the simulation of all strategies pins quorum reads | Accepted. It runs as before 7ef0814, and a new case has certified reads. No test requires a parallel run with certified reads to be reproducible |
| 56e4f12: the old build of the rolling upgrade | As strict: it still neither advertises nor starts certification |
| 4de6878: the health probe tests start with a learned ring | The same assertions, for a **narrower promise**: after a restart, an outage of an unconfirmed configuration shows as unknown for about 5 minutes. Two new tests cover restarts |
| a0e6b7d: copies take 15 s instead of 3 s in `TestManyMembersThatReturnBeforeAnyCopyEndsKeepTheirSlots` | Accepted. Slow copies are the test's premise, it gained a longer outage, and it is new since 3f08999 |
| The tests of lost machines and of the supervisor's load | The same assertions, with more cases |
| `TestManyMembersThatReturnBeforeAnyCopyEndsKeepTheirSlots` makes the processors busy in its case without a quorum; the test of the order of copies crashes 5 members instead of 6 | **Weaker**, by design: an idle group without a quorum is now recovered without waiting for copies, so members that return after 50 s can lose their slots |
| 4792534: the tests of a read's early end | They follow a wider margin: a starved client may give up after a third of its timeout. The pause grew from 2 to 4.5 s, which is **weaker**. The rule turns unanswered reads into unavailable ones, so quote the share of successes beside `max_unanswered` |
| The campaign's monitor counts a stale quorum only with more than f complete votes, and rejects a rival of any proven recovery | The first follows the new read rule; the second is stricter |
| `spec/check` searches all of the output for a violated assertion | As strict |
| 916fce8: `TestFaultyProposalsPauseTheTurnsForALimitedTime` lost a failing assertion | Its bound on the attack is stricter, 5 s instead of 10, and the old code fails it. But it is **weaker** on the pause itself: with the pause disabled, all tests of `internal/certified` pass |
| 41e9fb1: `TestPutOutranksAStoredWriteOfAnotherClient` | **It passed without its fix.** It now also requires that the writer makes no certified read, and then fails without it |
| The preload gives its loaders more processor time, and collects garbage less often | No measured process has the priority. Peers release memory once before the warm-up, so memory figures may be lower than in earlier reports |

Three requirements had no test, and now have one: the single deadline of a batch (40 s without it), the log entry for a new owner key, and a semicolon in a watched address.

### Two protocol changes

| Change | Verdict |
|---|---|
| [Partial votes](partial-votes.md) | No fault found by reading. The flag is authenticated, reads, attestations and writes share one rule, and certificates and retention ignore partial members. The monitor compared only active successors, although a proven recovery now saves writes; 8277ec9 corrects that. 1,100 further campaign seeds passed, 500 of them with that check |
| 0c86bc6: a frozen member signs without what it has only fetched | No fault found by reading. The honest signer in a write's quorum acknowledged it before its freeze, or jointly |
