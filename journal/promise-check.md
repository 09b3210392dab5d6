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

Expiry, blobs, watches, splits, recovery and colluders are not covered. SIGKILL keeps the page cache, so a missing fsync
would pass; the campaign's planted bugs cover that.

## Results

Real processes: 20 peers in two groups of 10, pinned to two cores of a shared machine. These are all the runs.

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

## An open availability failure

A two-round run at c14ed74, on two cores while the whole test suite ran on others, **failed P6**. From 86 s into the run, at least two daemons got
"unavailable" after their full 30 s timeout while at most f members were faulty. Only the end of the output was kept, so the group and the
fault are unknown, and so is whether it listed other violations. The one-round run of the same commit passed.

We made four more two-round runs to diagnose it, and one failed in the same way, with 17 violations, all P6. Both failures began 83 to 86 s in. In the
second, that was the fault that kills f members with the supervisor down, directly after the pause. The group then had 6 usable votes of 10, with a quorum
of 7, for over 30 s, and healed afterwards. So a fourth member was not voting. An unverified explanation: a handoff that the pause caused was still running, and
its new member could not become ready with only 6 sources left. The cause is not established, and neither the code nor the test was changed.

The cause was found later: see "A late member could not complete the quorum" in [Reconfiguration](reconfiguration.md).
