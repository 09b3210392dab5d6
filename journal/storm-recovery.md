# Recovery time after an instant loss

## Problem

`storm_instant` missed its p99 with 2,330 ms in a run where one group needed a recovery. A repeat of the same code on
separate machines passed, because no group needed one. By calculation, a 20% loss leaves 4% of the groups with fewer than 43
honest members, and one unavailable group of 32 uses up the 1% of a minute in 20 s. So the result depended on the draw.

To make such groups common, we killed 28% or 31% of 512 simulated peers and logged each step. Times are seconds after the loss.

## Where the time went

| Step | Cause | Change | Own gain, simulated |
|---|---|---|---|
| Decision at 23 to 27 s | Dead candidates cost a second 5 s timeout after the members' | Candidates are invited during the sweep, and reports wait for its end | Seed 1: median decision of 8 groups from 24.8 to 20.2 s |
| Request at 37 s, for a plan signed at 19 s | Reports about members and candidates had used up the burst | The first stall report starts a new burst; with fewer dead candidates in it, the plan also changes less | Seed 3: request at 21.5 s |
| 4 s from the first promise to the proof | Everybody fetched the order, an estimated 15 kB, from the first member that promised | They ask the arbiter | Seed 3: 0.4 s |
| 2 to 3 s from the order to its first fetch | The ticks of a long transition are up to 5 s apart | They are fast again once a request exists | Seed 3: under 1 s |
| Recovery at 70 s | 44 survivors decided, but the colluders among them were no sources, and a handoff could last 40 s | With more than f/2 vacancies, 5 s for a member's own takeover and 10 s for an agreement | Not measured alone. A test with 13 members is active again about 30 s after the loss |
| Newcomers ready at 40 to 50 s | One silent supplier cost a copy 15 s | The copy moves to other members; see [Growth](growth.md) | |

The table gives the share of lookups that failed or took over 2 s, from 30 s after a 28% loss. Seeds 1 to 3 of the old build ran to
90 s after the loss and the others to 70 s. The same seed kills other peers in another build, so only the columns compare.

| | Seeds 1 to 6 | Last failing 5 s interval ends at |
|---|---|---|
| Before | 0.9, 4.0, 3.5, 7.8, 15.2, 7.5% | 35, 40, 50, 45, over 70, 65 s |
| After | 3.0, 0, 0.9, 4.2, 1.8, 6.2% | 45, 30, 35, 45, 35, 45 s |

What is left at 28% is mostly an arbiter that has a bare quorum itself, or needs its own recovery first. With the scenario's 20% and
1,024 simulated peers, six seeds gave 0% five times, and 0.13% in the one with a recovery. With 2,000 real processes and 26% killed, one
group was recovered, no lookup failed from 30 s on, p99 was 391 ms, and all groups were full 100 s after the loss (one run).

## Not done

- The 5 s for which a quorum must be missing, and the 5 s for which a recovery waits for more sources, are unchanged. The first keeps
  short pauses from causing recoveries, and the second adds to their safety.
- Wrong guess: we took the agreement for the slow part of the common case. It was the copy: a group with 19 dead members and 3 colluders
  decides without trouble, but has no read quorum until a newcomer is ready.

## False suspects in a slow network

`TestRepliesSlowerThanTheProbeTimeoutEvictNobody` failed after these changes. We first blamed the early invitations. In fact the old code failed it too, in
4 of 8 other seeds. The slowdown expired after a minute, because an overloaded member probes little, and the next sweep found suspects. Those stayed
suspects, because each further probe timed out as well.

| Build | Seeds of 8 that pass |
|---|---|
| Before | 4 |
| An overloaded member keeps probing a sample | 6 |
| It also clears a suspicion on any datagram | 7 |

We did not analyse the last seed.

## Alarms with a short heartbeat

Agreement waits 4 s or more for a sweep, and sweeps could start once per heartbeat. With a 3 s heartbeat, three slow members that sent alarms kept a
crashed member in its slot for the whole minute of a test. With 1 s and 2 s the same attack failed, probably because the probes fell out of step. Sweeps now start at
most once in two sweep durations.
