# Serving before the copies end

All figures are simulated. The change has not run with real processes.

## Problem

A range with 33 survivors must heal within 60 s. With 12 MB it [took up to 140 s](promise-check.md#full-stores-do-not-heal-within-60-s), because a newcomer voted
only after its copy, and the survivors' upload limits the copies.

## Partial votes

A quorum does two jobs. It meets every other quorum of its configuration, which takes 43 members but no old record. And it knows the writes of earlier
configurations, which takes one honest member that has taken the range over. So a newcomer now votes from what it has, and marks the vote as partial. A read or
write needs 43 supporting votes, of which 22 are complete. `spec/partial.pml` has counterexamples for 21, and for counting complete votes that oppose the result.

- **Only after a recovery.** Its proof shows that no predecessor has a quorum, so its members may acknowledge before 43 are ready. An ordinary successor keeps 43 members anyway, but [later got them too](slow-new-member.md).
- **Agreement and certificates still need 43 ready members.** Reads use quorums until then, and the supervisor reports the range as unavailable although it serves.
- **A newcomer that restarts or was restored gives no partial vote**, since it may have lost acknowledgements. One that restarted before its invitation does.
  Otherwise few real peers would qualify. Invitations can come from members that have missed the recovery; an old disk image then counts against f, as elsewhere.
- **A partial voter takes no subscription**, and a retry discards partial votes while the complete ones are too few.

## Result

`group_recovery` with 160 peers, 12 MB in a range and the supervisor down. Cells are the seconds from the crash to the first successful read; no later read failed in the new build.

| Members lost | 3cdc998, seed 1 | New, seeds 1 to 4 | Failed writes from 50 to 140 s, in both ranges |
|---|---|---|---|
| 24 | 51, with failures until 68 | 44, 44, 46, 40 | 3 of 484 |
| 31 | 146 | 45, 46, 49, 42 | 15 of 451 |

**Some writes still miss their deadline while the copies run**, probably because the survivors' upload is full. The target of 15 s is not met.

## The wait for returning members

Partial votes alone were not enough, because members that fall silent together had 45 s to return. With 256 peers and 10 MB, and 24 or 31 lost:

| Wait without a quorum | First successful read, s |
|---|---|
| 45 s | 65, 73 |
| 20 s | 60, 49 |
| 10 s | 37, 37, 41 |
| None | 28, 27 |

The rows have different seeds. We kept 15 s, which is how long the copies take to show that they overload the processor. The wait then stays at 45 s, for the sake of
[one-core machines](one-core-machines.md). The price is that a group with idle processors may now be recovered although its members would have returned within 45 s.
Two node tests assumed the long wait without a quorum: one now has busy processors, and the other a bare quorum.

## The campaign

The monitor applies the new rule, and demands that a proven recovery has no rival. 2,000 seeds passed, half of them with that second check. So did 1,000 of a build
in which every other member delays its takeover after a recovery.

**That is weak evidence for the rule itself.** With that delay and votes that were never marked as partial, 200 seeds with 32 recoveries also passed. Probably newcomers and colluders
are hardly ever a quorum by themselves. The model and the scripted tests in `internal/quorum` cover that case.
