# Checking the promises from outside

## Problem

The scenario checker and the campaign were written together with the product, and use its record and client code. One
misunderstanding could pass both. `test/promises` and the review below come from a model that wrote none of that code.

## What was promised

| Source | Promise | Rule in the check |
|---|---|---|
| P1 | Saved only with a majority | No write is saved while 5 peers run and a majority is 6. None is saved below an earlier saved one, or with the same sequence |
| P2 | Saved writes survive | After all faults, restarted daemons read every key, at its last saved version or later. A tenth of the operations write a new key once, so no later write hides a loss |
| P3 | No forgery | The test recomputes each record hash from `docs/records.md`. The content must be that of a write that had started. Some writes have a bad signature |
| P4 | Fresh, or unavailable | No answer, "not found" included, is below a write saved before it began. No answer without a majority |
| P5 | 99% within 2 s | Not checked: it needs a quiet machine and emulated links |
| P6 | No dependence on the supervisor or a handoff | With at most f faulty members, no get with a 30 s timeout fails |
| P7 | Monotonic | Per daemon process, no answer is below an earlier one |
| `protocol.md`, `operations.md` | Groups refill without the supervisor; a power cut heals without it; it restarts from its key | After each fault, both groups must be full and active again, and each hot key saved and read |
| `http.md`, `cli.md` | Status and exit codes | Any other response is a violation |

Splits, recovery and colluders are not covered. SIGKILL keeps the page cache, so a missing fsync
would pass; the campaign's planted bugs cover that. [The second check](#the-second-check) added expiry, blobs and watches.

## Results

Real processes: 20 peers in two groups of 10, pinned to two cores of a shared machine. These are all the runs for version 0.1.0.

| Build | Rounds of 7 faults | Time | Operations | Answered gets | Saved writes | Violations |
|---|---|---|---|---|---|---|
| Working tree after 6aed05b | 1 | 67 s | 2,900 | 1,678 | 529 | 0 |
| Working tree at 6efe220 | 6 | 387 s | 21,224 | 12,633 | 3,400 | 0 |
| 9684122, with the fixes below | 2 | 147 s | 7,938 | 4,722 | 1,434 | 0 |
| 3495125 | 4 | 318 s | 16,967 | 10,080 | 2,780 | 0 |
| Planted bug: the client's quorum is 2 | 1 | 88 s | 3,670 | 2,114 | 622 | 28, all P4 |

Two writes in five have a timeout of 1 or 3 ms, to leave partial writes behind, which explains most unsaved ones. In the
six-round run, 329 others timed out after 1 s or more outside the full outages. P6 allows that; I did not find out how
they divide between paused daemons, handoffs and dead forwarders. `TestCheckerFindsPlantedViolations` plants 14
violations in a valid history, and requires exactly the right promise to be reported for each.

## Review of the protocol code

The black-box runs found nothing. Reading `group`, `ring`, `voter` and the read and write paths found ten defects, none of
which gives a wrong answer. I reproduced only the first; the others are arguments from the code.

| Defect | State at 9684122 |
|---|---|
| A recovery request without predecessors, from anyone, made a member panic | Fixed |
| A stalled lower half had its yielded sibling as arbiter | Fixed; the campaign had found it first |
| Members forgot a plan before its order arrived | Fixed; the campaign had found it first |
| A proposer could grind the configuration hash, stay proposer and evict nobody | Fixed: the proposer follows the epoch |
| One 16 KiB write could use a forwarder's whole capacity | Fixed |
| A late order stopped reads in a configuration whose predecessor was gone | Fixed |
| A recovery of both halves kept the older list time, and so rejected pruned records | Fixed |
| A hidden yield, revealed after a recovery, freezes the lower half | Narrowed; see `docs/guarantees.md` |
| A source can inject any number of its own records | Open; see `docs/guarantees.md` |
| An order that nobody fetched before a slow handoff ended blocks the next epoch's recovery | Fixed after that commit |

## Review of three test changes that followed failures

- **An old disk counts against f from its restart.** Accepted. The lost acknowledgement is real, and a client cannot
  detect it. This is a weaker promise than the first design's, so `docs/guarantees.md` states it. The monitor still checks
  the restarted peer before it excuses anything, and with f colluders the fault occurs only in the last 8 s. The excuse
  is wider than needed, because it also covers later liveness failures; those are listed but do not fail a run.
- **The scripted operator waits until every group is stalled.** Too lenient. `pollen ring recover` does not check whether
  an arbiter is acting, so the race that deadlocked is one that users can cause, and its fix was left almost untested.
  With an operator that orders every request, 500 of 500 seeds passed at 44d1362; 90 left the assumptions. Odd seeds
  now use that operator.
- **A configuration is current until an honest member sees its successor active.** Accepted. It affects only liveness,
  and excuses a run only if such a configuration has less than a majority of honest members, which is P2's own limit.

## Final review, 9684122 to 6116cce

A second model that wrote none of the code read these changes and made the run at 3495125 above, once. It found no wrong
answer and no lost write.

- **Shared reads are fresh.** A `Get` joins a read only while that has no target, and no query is sent without one. Each
  read has its own nonce and tallies, and the version floor is read at the decision. The cost is latency: a `Get` with a
  1 s timeout can join a read that waits up to 4 s for its predecessor, and time out without a query (by reading).
- **Discarding stale reports let colluders stop evictions.** Reproduced on virtual time at 3495125, with one seed. Four
  members of 16 (f = 5) leave. Two colluders announce their exit too, ignore pings and reads, and keep voting. With six
  vacancies every proposer evicts nobody, the suspicions carry over, and each new epoch restarts the stall timer. The
  campaign cannot find this: the transport answers pings below the colluders' decorator. My first three attempts
  missed it for the same reason.

  | Time until the four are replaced | One group | Four groups |
  |---|---|---|
  | 3495125 | Not in 10 minutes and 400 epochs; reads unavailable | 327 s |
  | Without the rule | 13 s | 10 s |
  | Rule skipped if the predecessor has the same member IDs | 13 s | 8 s |

- **Addresses are self-reported.** Since 6116cce, more than n/8 colluders that keep changing theirs can start one epoch
  after another, and each pauses writes. That is 9 of 64, below f. This is an argument from the code.
  Both were fixed after this review: the rule is skipped when the predecessor has the same members, and the n/8 threshold applies
  to the first four epochs only.
- **Test change in 1cd896a: an activation counts only while a running honest member holds it.** Accepted. Knowledge on an
  erased disk helps nobody. The flag feeds no safety check, all peers run again when it excuses a run, and the excuse
  still needs a configuration without an honest majority. It also makes `erased_disk` spare a few more peers. The
  promise is narrower than P2 first read, so `docs/guarantees.md` now requires an honest majority in both configurations
  of a handoff. One leniency predates the change: the excusing configuration need not overlap the range that failed.

## An availability failure, fixed by bb486b4 and 97e20a9

A two-round run at c14ed74, on two cores while the whole test suite ran on others, **failed P6**. From 86 s into the run, at least two daemons got
"unavailable" after their full 30 s timeout while at most f members were faulty. Only the end of the output was kept, so the group and the
fault are unknown, and so is whether it listed other violations. The one-round run of the same commit passed.

We made four more two-round runs to diagnose it, and one failed in the same way, with 17 violations, all P6. Both failures began 83 to 86 s in. In the
second, that was the fault that kills f members with the supervisor down, directly after the pause. The group then had 6 usable votes of 10, with a quorum
of 7, for over 30 s, and healed afterwards. So a fourth member was not voting. An unverified explanation: a handoff that the pause caused was still running, and
its new member could not become ready with only 6 sources left. The cause is not established, and neither the code nor the test was changed.

The cause was found later: see "A late member could not complete the quorum" in [Reconfiguration](reconfiguration.md).
The six rounds of the unmodified product in the second check agree: no get was unavailable. Two of its runs reached the second round, where this had failed.

## The second check

Another model that wrote none of the code compared the check with P1 to P7, the README, the changelog and the pages on
guarantees, hot keys, Go, HTTP and operations. The rules under "What was promised" are unchanged. These promises had no rule:

| Source | Promise | Check |
|---|---|---|
| `go.md`, `http.md` | A watch sends the current state, then newer versions in order | New. Three daemons stream the six hot keys through all faults. Events obey P3 and P4, and each is newer than the last |
| The same | A watch never skips the latest version | New. After the load, each of the three must deliver the last saved versions. Delays during the run are not checked |
| The same | A blob is saved, durable and authentic | New. Blobs obey the rules for records |
| `guarantees.md`, `http.md` | An expired value is not returned, and none expires early | New. Records with a 3 s lifetime are read before and after it. **This failed**; see below |
| `CHANGELOG.md` | The new version starts on the data directories of 0.1.0 | Once, by a script outside the suite |
| `hot-keys.md`, `CHANGELOG.md` | Attestations and shared reads are fresh | Once, by a script outside the suite. The suite's load makes no key hot |

The new load has its own generator and keys, so the earlier operations, faults, timeouts and seeds are the same.

Still not covered from outside: P5 and all other figures; colluders, NAT, loss, partitions, power loss and wrong clocks; splits,
merges, recovery and reopening; quotas; replacement of the supervisor's key; an older value under an expired one; batch lookups,
conditional requests and access control; the Go and JavaScript clients, except as the daemon and the command use the former.

### Runs

These are all the runs, with real processes. They shared their two cores and the disk with scenarios of 2,000 processes.

| Product | Rounds | Load average | Time | Operations | Answered gets | Events | Saved writes | Violations |
|---|---|---|---|---|---|---|---|---|
| 577291d, first expiry rule | 3 | 440 to 2,800 | 313 s | 32,929 | 13,203 | 11,943 | 2,476 | **4, all expiry** |
| 577291d, second expiry rule | 1 | 1,100 to 3,200 | 158 s | 15,499 | 5,586 | 6,718 | 958 | 0; 3 unsaved values after their expiry |
| 238458f with planted bugs: expiry 3 s late, repeated events | 1 | 380 to 790 | 79 s | 8,361 | 2,521 | 4,229 | 750 | 2,155, expiry and watch |
| 431ed84, after the last fixes | 2 | 120 to 600 | 158 s | 15,022 | 6,117 | 5,217 | 1,776 | 0 |

In the first run, most writes timed out for two minutes while the load average rose from 750 to 2,800, and one fault took 80 s to heal. No get
in that period took 3 s. The second run needed 58 s to save each hot key once, while tasks waited for I/O 95% of the time, and had its usual pace
when that ended. Slow fsync is the likely cause of both, but I did not trace it.

### A write that is not saved can outlive its expiry

Four gets returned a value 1 to 2 s after its expiry. All four writes had failed: three timed out and one lost its daemon. A member
votes on the expiry of the version that it holds, and the reader needs more than f such votes. A quorum for "this version or older"
needs only one holder, so a version that few members hold is returned as live. All four were expired in the final audit. By the code,
colluders that deny holding a saved version can cause the same until anti-entropy has spread it; I did not test that.

`lookup.md` described this rule, but `guarantees.md` promised more: "expired when more than f members' clocks say so".

| Option | Verdict |
|---|---|
| Accept "expired" from all holders, however few | One colluder could report a live, concurrent write as expired, and so hide the saved value |
| Use the reader's clock if the holders are few | The same, for a reader whose clock is ahead. A watch would never take that back |
| Wait until more members hold the version | One colluder that keeps a version to itself could make the key unavailable |
| Ask all members whether the expiry time has passed | Correct, but it changes queries, votes and attestations. Not built |

**The product was not fixed. The promise was narrowed, and the new rule was weakened after it had failed.** It now applies only to a write
that was saved before the get began, which is what the rule in `lookup.md` gives, and the output counts other cases as `value_after_expiry`. A model that did not
write the change reviewed and accepted it. The product was [fixed later](expiry.md), and the first rule is back.

### Upgrade from 0.1.0

The programs of v0.1.0 ran 20 peers in two groups and saved values of 0 to 4,096 bytes, overwrites, tombstones, blobs, and records that expired
before, during and long after the stop. The build of 577291d then started on the same directories. Each pass compared status, hash and value.

| Step | Keys | Mismatches |
|---|---|---|
| Peers only, with no supervisor | 271 | 0 |
| With the supervisor, after 140 more puts, deletes and blobs | 311 | 0 |
| After another restart of everything | 311 | 0 |

All 20 peers kept their identities. The new command read and wrote with the old key file, and the old command exited with "unavailable".
The stop was clean, with no handoff in progress; other states of the disk were not tried.

### A hot key

At 577291d, 57 clients of 19 daemons read one key for 30 s while another daemon rewrote it, with an upload limit of 32,000 bytes/s and three peers paused
for 5 s. The peers sent 1.4 MB of attestations. All 7,661 gets were answered, with no violation of P3, P4 or P7. Only 15 writes were made, so this is weak evidence of freshness.

## The third check

A third model that wrote none of the code compared the check with P1 to P7 and all changes to the manual after 1f50d0f. The earlier
rules, operations, faults and seeds are unchanged.

| Source | New promise | Check |
|---|---|---|
| `records.md` | A write that was not saved expires on time | The rule existed, but few expiring writes failed. New load: one key whose writes expire within 2 s or have already expired, two in five with a timeout of 1 or 3 ms |
| `records.md` | A watch delivers no expired value as live, and reports the expiry | New. The three streams include that key. A value that had expired when it was sent must not arrive as live. Other late events are not checked, because a paused daemon may deliver them |
| `records.md` | An expired version stays expired for one client | New, but weak: all processes share one clock |
| `protocol.md` | Writes resume after a restart of the whole group | Existing: each hot key must be saved after all processes were killed. The 20 s are not checked |
| `protocol.md`, `storage.md` | A late member stores writes without acknowledging them; takeovers converge first | Existing: P1, P2 and P4 through replacements. No fault makes a member late on purpose |
| `go.md` | A lookup returns at its deadline while the event loop is busy | Not from outside, because tests make no speed assertions |
| `hot-keys.md`, `lookup.md`, `transport.md`, `admission.md`, `threat-model.md` | Named aggregators, shedding, retired routes, the rules for splits and merges, expiry with colluders or wrong clocks | Not from outside. The load causes no hot key, overload or resize |

### Runs

These are all the runs, with real processes on a shared machine.

| Product | Rounds | Load average | Time | Operations | Answered gets | Events | Saved writes | Violations |
|---|---|---|---|---|---|---|---|---|
| e1f9cbd | 1 | 97 | 72 s | 6,803 | 2,743 | 2,357 | 836 | 0 |
| 1f50d0f, to test the new load | 1 | Not recorded | 96 s | 9,674 | 3,676 | 3,794 | 757 | **24, all expiry**, the known defect of that commit |
| 7ce7966 | 5 | 53 to 250 | 314 s | 31,484 | 13,200 | 10,281 | 3,630 | 0 |
| 1b03613, after further product changes | 5 | 47 to 220 | 305 s | 30,424 | 12,916 | 9,603 | 3,609 | 0 |
| ed469f7, the last product change | 5 | Not recorded | 309 s | 32,834 | 13,899 | 10,614 | 4,027 | 0 |

## The check with full groups

The earlier checks never failed more than f members of a running group, so they never ran a recovery. The production mode has 130
peers, two groups of 64 and the default timing. Two Go clients and two JavaScript clients join the HTTP and command-line ones, and all write the same keys.

| Source | Promise | Rule in the check |
|---|---|---|
| `recovery.md` | A majority heals within 60 s, with or without a neighbour or the supervisor, also at new addresses | Each hot key is saved and read again within that time. Without the supervisor, reads suffice |
| `storage.md` | Restored directories form no stale quorum | P2 and P4, after 24 members return from old copies |
| `writes.md` | A call takes effect at most once | No unique value appears with two versions |
| `writes.md` | A later call outranks a failed one | No answer has a failed write above a later saved write of the same client |
| `writes.md` | An error says whether the write may take effect | No answer has the value of a write whose error ruled that out. Not checked for the command line |
| `watches.md` | Order, the latest version, and "unavailable" | The earlier rules, for all interfaces. Only an interruption allows a repeated state |

All runs, on real processes of a shared machine with 32 cores and a load average of 55 to 250. None had a wrong answer.

| Build | Reads | Time | Operations | Outages that needed a recovery | Result |
|---|---|---|---|---|---|
| 2a97703 | Quorum | 253 s | 24,667 | No write for 120 s | The check was wrong: it demanded writes after a storm without the supervisor |
| About 9c7f75e | Quorum | 399 s | 40,486 | 32, 36, **61** and 39 s | Failed |
| bdb1e52 | Certified | 146 s | 20,282 | | The check was wrong: it demanded 64 members, and 3 may wait for a batch |
| About bdb1e52 | Certified | 443 s | 47,078 | 38, 54, 37 and 44 s | The check was wrong: two gets were cancelled by the exit of their own daemon |
| e427663 | Quorum | 394 s | 40,468 | 32, 40, **69** and 42 s | Failed |
| 91d9543 | Certified | 431 s | 46,454 | 35, 48, 39 and 38 s | Passed |
| 91d9543 | Quorum | 343 s | 37,807 | 33, 35, 38 and 37 s | Passed |

In the first failure, members reported the stall after 21 s, and reads returned after 35 s. Writes then waited for one more epoch, as
they do with an exhausted list. 5841da1 shortens that wait. Detection still takes about a heartbeat, so no recovery came near 15 s.

## After f879092

One round in production mode passed at 133e894 with quorum reads (372 s), and one with certified reads (451 s).

## Revocations, stored writes and restores

Another model that wrote none of the code compared the check with the manual again. The earlier operations and their seeds are unchanged.

| Promise | Rule in the check |
|---|---|
| A revocation outranks every version for ever | Keys are written for 2 s and then revoked, by the daemon or with a record that the test signs, some of them forged. P1 to P4 apply, with the hash recomputed. No write is refused as revoked before a revocation was sent |
| A watch reports a revocation | Two such keys are watched through HTTP, Go and JavaScript, and each stream must deliver their last saved version |
| A blob expires at the time in its address | The rules for expiry, on blobs that live for 3 s |
| A quorum read or a later write sees a stored write | Another daemon reads with `?quorum=true` as soon as `?wait=stored` returns |
| A stored write is saved `Pollen-Saved-In-Ms` later | The write ends at that time for P4, and a default read starts then |
| An operator can restore a whole network | All directories are replaced by copies and accepted, under load. P2 and P4 apply |

Still not checked from outside: P5; colluders, NAT, loss, partitions, power loss and wrong clocks, which the scenarios and the campaign add;
splits, merges, reopening and recovery from fewer than 33; quotas; large values; conditional requests; and revocations or staged writes that
the Go and JavaScript clients make themselves.

All runs in production mode, on a shared machine with 32 cores and a load average of 40 to 90:

| Build | Reads | New rules | Operations | Outages that needed a recovery | Result |
|---|---|---|---|---|---|
| cd34f40 | Quorum | No | 35,650 | 31, 40, 38 and 35 s | Passed |
| cd34f40 | Certified | No | 46,565 | Each under 60 s | Passed |
| df27418 | Certified | Yes | 62,976 | Each under 60 s | Passed |

## The reproductions of the first release's faults

An independent run of the scripts that showed each fault at d1df40b, unchanged, against cd34f40.

| Fault | Result |
|---|---|
| Repeated damage, a deleted directory, full disks, stalled HTTP clients, the write queue | Pass |
| A fast supervisor clock, a slow writer's clock, a copied identity, 22 old disks | Pass |
| The five faults of concurrent and failed writes | Pass |
| Erased values on disk | The script waits 90 s, and the limit is 6 hours: `TestErasedValuesLeaveTheDiskInTime`. With a restart and 11 minutes, it finds no value |
| A majority after turnover, at new addresses, in one group and in all; cold clients | Pass: served again after 26, 12, 27 and 28 s. The target of 15 s is missed wherever a recovery is needed |
| Four colluders among 36 survivors | Pass, simulated: served again about 12 minutes after the loss |
| Empty batches, false queue reports, unsigned writes | Pass, simulated with 500 peers: lookup p99 646, 666 and 529 ms against a baseline of 520, and every write saved |
| False referrals | Pass, simulated in 1,024 groups at 8d78e19: cold p99 840 ms, against 968 in the baseline |
| Filling a range | Ported as `TestGrowthOfExistingKeysNeedsWork` and `TestFullRangeAcceptsWritesThatAddNoBytes` |
| Reads during a recovery; all peers replaced without the supervisor | **Fail**, as expected, with no wrong answer. Reads pause for 26 s. In the second case both ranges are lost once the registered peers have left |

## The reproductions with certified reads as the default

Another independent run of the unchanged scripts, at 3f08999. Those that passed above still pass, as do those of the deployment faults and the tests under Wine.
The script for erased values did not run, nor that for port mapping, whose discovery uses multicast.

| Case | Result |
|---|---|
| A majority after turnover, at new addresses, in one group and in all | Real processes: served again after 33, 14, 29 and 34 s. The last three at 4da61d1: 13, 29 and 35 s |
| Four colluders among 36 survivors | Simulated: served again after about 10 minutes |
| Empty batches, false queue reports, unsigned writes | Simulated, 500 peers: lookup p99 1,030, 1,010 and 529 ms against a baseline of 573, and every write saved. Under 15 reads of each run reached a quorum, which the first two attack |
| False referrals | Simulated in 1,024 groups at 8251bfd: cold p99 831 ms |
| Kernel NAT and IPv6 | Every operation succeeded. Two IPv6 packets exceeded 1,280 bytes, probably by the envelope of a tunnel's gateway |
| Backup, restore and key replacement as an unprivileged user | They work as documented. This was a manual run, and has no test |

**Local timing still has quorum reads**, so most small scripts never meet the default. We repeated those with a lifetime of 3.5 s, and saw no wrong answer, reordered
write or missed deadline. Five needed a longer timeout for their first write, and two a shorter series of saved writes. The write burst and the 1,000 watches cannot pass with a commit wait.
While a peer stored 1 MiB, its presence writes took at most 3.8 s.

### Full stores do not heal within 60 s

Every check above has nearly empty stores. The reference load puts about 12 MB in a range. This is `group_recovery`, simulated with 160 peers in two groups,
records of 4,000 bytes and seed 1. Cells are the seconds from the crash to the start of the last read, and the last write, that failed.

| Build | Range | Supervisor | 24 members lost | 31 lost |
|---|--:|---|---|---|
| 4da61d1 | 3 MB | Up | 35, 35 | 45, 49 |
| 4da61d1 | 12 MB | Up | **93, 97** | **134, 133** |
| 4da61d1 | 12 MB | Down | **100, 97** | **138, 141** |
| 3f08999 | 12 MB | Down | **99, 105** | **138, 140** |

No answer was wrong and no write was lost. We suspected the new waits for returning members, but the earlier build is as slow. The probable cause is that all new members copy the
range at once: 31 copies from 33 survivors take 90 s at the default upload limit, and the 10 that a quorum needs would take 29 s (computed).

With [partial votes](partial-votes.md), the 12 MB cases with the supervisor took 39 and 42 s until the last failed operation began, and 31 losses without it 59 s.

## The last runs with both kinds of read

These are all the completed runs in production mode since certified reads became the default, on real processes. None had a forged, stale or lost record.

| Build | Reads | Cores | Operations | Outages that needed a recovery | Result |
|---|---|--:|--:|---|---|
| 4c5fe46 | Certified | 3 | 82,150 | 39, 51, 37 and 45 s | Passed |
| About 83df618 | Certified | 3 | 76,725 | 39, 46, 41 and 28 s | **Failed**: one put had a lower sequence than a write that another daemon had stored 0.7 s earlier |
| 41e9fb1 | Quorum | 12, shared | 69,237 | 35, 37, 37 and 44 s | Passed |
| 41e9fb1 | Certified | The same 12 | 71,181 | 43, 47, 47 and 44 s | **Failed P6**: one get was unavailable |

6d45f69 allowed the first failure, and 41e9fb1 reverts it. We had expected it to stay hidden, because 200 trials in a calm network never showed it.

**The second failure is open, and the run was not repeated.** 97 s into the run, during the turnover, a get of the key with frequent, expiring and partial writes ended after its 30 s with "39 usable
votes, quorum is 43". No other get failed outside a planned outage, so the group was serving. We did not establish the cause. The turnover now leaves dead members in their slots for longer
(7ad5696), which leaves fewer spare votes when partial writes divide the others.

In both runs of 41e9fb1, the supervisor showed an unavailable range after 28 s.
