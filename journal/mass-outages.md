# Members that fall silent together

## Problem

In `one_core.toml`, 30% of 256 peers on one core are suspended from 60 to 100 s. Each range holds about 6 MB. The groups evicted those members, or were recovered,
20 to 35 s into the outage. The members then returned with all their data, and had no vote, while about 80 learners copied for another minute or two.
The 45 s wait did not apply, because over half of the slack was gone.

A new member is worth no more than a silent one until it has copied the range. So an early eviction gains little, and gives up the chance of a return.

## Design

The members invite the candidates at once, but report the failures only when half of the copies have ended, or after a timeout that grows with the range.
The copies stop when the members return. Ranges under 2 MB do not wait. No evicted member retakes a slot, so colluders get no new choice.

## Real processes

One run for each row, cumulative, on a busy shared host. Changes to the reader and the certifier landed between the rows, so no row is the gain of one change.
A star marks a run that we stopped early; five had debug logs. The limits are no unanswered lookup, and a p99 of 2 s until 60 s and from 130 s on.

| Change | Unanswered | Slow lookups after the preload end at | After the return |
|---|--:|--:|--:|
| 3f08999 | 1,337 | About 30 s | About 240 s |
| The agreement and the recovery wait; copies are revoked * | 572 | 40 s | 170 s |
| Copies pause on a busy processor; a resumed member sends heartbeats to all * | 483 | 20 s | 130 s |
| Redundant requests wait; anti-entropy repeats after its fetch * | 1,214 | 50 s | Over 130 s |
| Anti-entropy fetches without a limit what three partners hold * | 470 | Before 0 s | 140 s |
| Reads end early while the retry delay exceeds the time left * | 123 | Before 0 s | 150 s |
| The reports wait, instead of the agreement * | 90 | Before 0 s | 130 s |
| The same * | 0 | Before 0 s | 120 s |

Later runs of the unchanged reproduction. At 3f08999, 64% of all lookups succeeded.

| Reads end early by | Unanswered | Lookups succeed | Verdict |
|---|--:|--:|---|
| The retry delay and late timers, in the last third | 0 | 79% | Passes |
| The same, 3cdc998 * | 197 | | **Fails** |
| The longest recent wait, after the first third | 0 | 79% | Passes |
| The same, with partial votes | 0 | 78% | Passes |
| The same only from a wait of 300 ms, or 800 ms while answers arrive * | 0 | | **Fails**: 89 lookups failed at about 150 s |
| The same, with partial votes: 1c2a073 | 0 | 73% | **Fails** the p99 from 130 s: slow until 150 s, with no recovery |

**The reproduction does not pass reliably.** In the last run, calm load took 70% of the core and the preload 168 s instead of about 60.
Over 90% of the returning peers' 3,500 login lookups fail in every run. In one that we traced, three groups certified nothing for 12 s after the return. That is the next thing to fix.

**Ending reads early costs answers.** It turns a late result into a timely failure, and also fails reads that would have succeeded. One real run for each cell, with 15% of the peers suspended:

| Setup | With it | Without |
|---|---|---|
| 150 peers on three cores | 100% succeed | |
| 160 peers on one core | 78% succeed, none unanswered | 94% succeed, none unanswered |

`marginFactor = 0` in `internal/lookup/deadline.go` turns it off.

## Simulation

| Case | 3f08999 | The wait | Also urgent copies first |
|---|---|---|---|
| `one_core.toml`, seed 1 | Fails; 2 recoveries | Passes; no recovery | |
| The same peers do not return: lookups fail for, seeds 1 and 2 | 150, 120 s | 160, 110 s | 140, 70 s |
| 24 members of a 12 MB range crash: lookups fail for | 99 s | 100 s | 70 s |
| 31 members crash | 138 s | 138 s | About 138 s |

These runs predate [partial votes](partial-votes.md), which shorten the wait of a group without a quorum. In them the wait costs no availability in a real loss, although the recovery is ordered after 67 to 77 s instead of 26 to 45 s. A full range missed the 60 s.
The survivors' upload is the limit, and after the order all newcomers copy at once. The wait also has a risk that we did not measure: a group that loses more members meanwhile needs a recovery instead of a handoff.

With 15% suspended for 90 s, a 45 s wait still evicted in two of four groups, for seeds 1 and 2. With 120 s for groups that have a safe quorum, no epoch preceded the return.

## Reads no longer end early

The mechanism is removed; 41e9fb1 has it. It did not make the reproduction pass reliably, and it failed the simulated `overload.toml` test. Fewer lookups succeeded with it
in each of ten seeds: 76 to 99% against 86 to 100%. Two seeds fell below the limit of 80% with it, and one missed the final p99 without it.
The reproduction was not repeated, and will probably have unanswered lookups again.

## Early recoveries

With over f/2 vacancies, a handoff counted as stalled after 5 s. With 43 to 45 honest members it takes 6 to 11 s, and one of four seeds was recovered: 33% of its lookups succeeded in the next 30 s.
Such a member now makes a certified read of its own range, and keeps the 40 s timeout while that succeeds. No seed was recovered, and each interval had 99.6% or more.

## Wrong guesses

- **The outage was the only problem.** The first minute failed too. After the preload, a tenth of the sessions found over 400 missing records, and each fetched 128.
  No state was certified, and quorum reads saturated the core. Faster sessions halved the lapse in simulation, and did nothing on real processes.
- **Only the decision had to wait.** The reports and their withdrawal were 3,000 to 8,000 messages in 10 s, each with signatures, until 150 s.
- **Late results came from a late start of the timeout.** The deadline is absolute. A process that has used a few milliseconds can wait a second for its next turn, and the average wait soon forgets that.

Choosing fast suppliers for a copy was not tried.
