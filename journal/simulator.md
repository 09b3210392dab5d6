# Finding protocol bugs by simulation

## Problem

Wrong answers need a coincidence: f colluders, a write saved by a bare quorum, and a fault in a window of a few round
trips. Scenarios with groups of 64 and 5% colluders almost never produce one, so passing them says little about safety.
All figures below are from simulation, on a shared machine under other load.

## Decisions

- **Check state, not only answers.** After each saved write the monitor asks whether any configuration has a quorum
  that would vote below it. Five of the six planted bugs were first reported by that check, before any client saw a
  stale value.
- **Colluders decorate an honest node.** A second implementation of the protocol would go stale, and a colluder that
  falls behind only looks like a crash. The cost: tactics can use only what the honest node knows.
- **A scripted supervisor in the campaign.** Fair samples give a group of 4 anything from zero to several colluders.
  Reserving the first f slots for colluders keeps each configuration at the limit. Admission is left to scenarios.
- **Faults wait for protocol steps, and the scheduler sees messages.** It sits above the transport, because datagrams
  are encrypted.
- **Runs outside the assumptions continue.** About 15% of seeds leave them (130 of 851), and 2 of those then broke an
  invariant. Both were worth reading: see the merge deadlock below.

## What went wrong

- The first campaign missed an ignored lock in 298 seeds. Its fault hid all precommits, so a second value could not be
  decided until the first became known too, and honest proposers had no second value anyway. Hiding only the first
  round and issuing a new list found it at seed 9. The planted bug changed at the same time, to cover proposers as well
  as voters, so the gain of each change alone is unknown.
- With all strategies at once, `selective_response` took every client request, and five other strategies never acted.
  The action counters showed it.
- Seeds took 2.8 core-seconds on average, and the first profile was flat, so I suspected the machine. A profile of more
  seeds had 74% of its time in proof of work: one colluder could make a client compute 2^24 hashes per write. That was a
  bug in the client. With such demands ignored, a seed took 0.67 s.
- I assumed that an old disk is harmless if it catches up from running members. It is not: it can acknowledge a write,
  lose it, and catch up while the write is still in flight to the others. The client then counts the lost
  acknowledgement. The monitor now counts an old disk against f from its restart.

## Deadlocks found in the first 851 seeds

1. An arbiter's order arrived 30 s late. The survivors had signed more than four other plans by then and forgotten the
   ordered one, and no other plan could follow it.
2. The upper half of a merge had yielded, and the lower half then stalled. Its arbiter was the frozen upper half.
3. The operator and the arbiter ordered different successors of one generation, and the promises split. The campaign's
   operator had acted on an outdated poll. It no longer does; in odd seeds it now races with the arbiter on purpose
   (see [the promise check](promise-check.md)).

All three were fixed in the group protocol. Seeds 1 to 936 then passed. Two of them left the assumptions and did not
converge; in both, a configuration was left with less than a majority of honest members.

## A handoff that only colluders completed

Seed 751 at commit 9684122 did not converge. The old configuration had 3 honest members left of 7, below a majority. Its two
colluders withheld their retirements, so they alone saw the successor become active. The campaign excuses a lost majority only in
a current configuration, and took the colluders' view of which one was current. No rule can recover that case safely: honest
members cannot tell three honest retirements from one honest and two false ones. The monitor now counts a configuration as replaced
once an honest member holds the activation of its successor. A first version accepted any honest member that had ever seen it;
seed 3552 at e7d3b90 showed the same loss of a majority where that one member had then lost its disk. Safety checks are unchanged.
