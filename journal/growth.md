# Growth to 2,000 peers and back

`growth.toml` takes 100 peers to 2,000 in 5 minutes, waits 3, and shrinks to 500 in 7. Lists come every 30 s, so a term is 8 minutes. The shrink
is linear: 11% of the peers leave in its first minute, and 43% in its last. A group then loses a member every 2 s, and has about 15 to spare.

## The first whole run

Commit 577291d, real processes, on 32 cores that a second network of 2,000 shared. None of the 3,635 audited keys was readable.

| Time | Peers | Groups | Successful lookups | p50 / p99, ms | Reconfigurations |
|---|--:|--:|--:|--:|--:|
| 4:00 | 1,462 | 12 | 100% | 164 / 465 | 23 |
| 5:30 | 2,000 | 13 | 97.9% | 2,490 / timeout | 29 |
| 8:00 | 2,000 | 14 | 99.97% | 342 / 3,960 | 33 |
| 9:00 | 1,875 | 14 | 3.3% | timeout | 45 |
| 11:30 | 1,339 | 14, none with a quorum | 0 | timeout | 46 |

A repeat with debug logs reached 27 groups, and then made 8 reconfigurations in 2 minutes while 430 peers left. We stopped it there.

## Causes

1. **Splits outran rotation.** A split keeps its members and could follow the previous one after 10 s. Each slot costs its holder 3 to 4 kB/s of
   statements at this rate of epochs, so the first 100 peers ran out of upload. Lookups alone would have taken about 20 kB/s of their 125 (computed).
2. **Rotation waited for copies from those peers.** A copy of 1.4 MB took 40 to 60 s. After a split both halves also invited the candidates of the
   parent's list, and dropped them 5 s later for their own: 8 learners for 4 slots.
3. **A takeover is quadratic when stores differ.** A saturated member misses writes, its digest matches nobody's, and it descends into each
   difference with each of 64 sources. That was the 2 GB of summaries and their requests. It saturates more members.
4. **Replacement shared the same uplinks.** In the repeat, agreements took up to 8 rounds or never ended, and stall reports added to the load.
5. **The end of the shrink is a separate problem.** It shows without any saturated peer: late reports and new lists used up the slack.

## Changes

"Shrink" is 250 peers in 4 groups, of which half leave in 140 s. "Overload" is one group with a 50 kB/s limit and 25 times the lookups, while 55% of
the peers leave in 240 s. Both are simulated, as is every figure in this table.

| Change | Its own gain |
|---|---|
| A split waits until the members hold few other slots | Worst p99 up to 1,850 peers: 538 ms, one run. The real run of the old build had 1,730 ms by then |
| The limit grows with how overdue the split is | In a model of slots only, no quarter of the ring is left unsplit after 5 minutes instead of 8 |
| The list of the parent ends no term | 4 to 6 learners after a split instead of 6 to 10 |
| A copy that slows down changes its sources | Slowest copy in the first epochs of shrink: 13 s instead of 35 s |
| Sessions share 128 calls | 4 to 14% fewer bytes in the takeovers of the next table |
| Repairs before a takeover compares each source | See the next table |
| Agreement is urgent at f/3 vacancies, not f/2; replacements precede a resize after round 2 | None that we could measure in 3 seeds. Kept for the slack |
| Reports that retract nothing do not back off; a suspected proposer gets no time | Shrink seeds with 30 s at a p99 above 8 s: 1 of 6 instead of 4 of 6 |
| A new list waits for the pending replacements | The same: 0 of 11 |
| Calls of a merge last 30 s and are retransmitted | Overload: 47 ready members instead of 42 and 44, which is within the noise |
| Takeovers get 30% of the uplink instead of 13%, and copies 10% instead of 20% | Overload: 55 ready members instead of 46 |
| A late member stores writes without acknowledging them | Overload: the second handoff took 23 s instead of 46 s |
| A repair that gets replies extends its wait | Overload: the last member was ready after 38 s instead of 46 s |
| A late takeover ends the regular one | 8 groups on 150 saturated peers: quorum ready after 7 to 14 s instead of 16 to 23 s. None in overload |
| An overload postpones no replacement | None in simulation, where timers are never late. A real run had made its first decision 92 s after the departures began |
| Four merges at a time | Shrink: both merges were done 40 s after the order. One at a time, the second was ordered after 49 s |
| No merge is ordered during a storm | None in one seed with 800 peers, where the merges ended 2 s later. A real run had stalled three of the groups that were to merge |

Takeover by 64 members at once, with 1,500 records, an 80 kB/s limit and 1% loss. Each cell has the kB per member and the time to the 43rd.

| Recent writes, and the share of members that hold each | Before | Shared calls | Also repairs |
|---|--:|--:|--:|
| 30, 97% | 31, 0.4 s | 31, 0.4 s | 25, 0.5 s |
| 30, 90% | 229, 2.6 s | 200, 2.2 s | 41, 0.8 s |
| 100, 80% | 797, 9.8 s | 762, 9.1 s | 115, 1.8 s |
| 150, any share | 1,245, 14.8 s | 1,072, 13.3 s | 845, 11.6 s |

None of this changes who is sampled. The split rule reads only proven configurations and the census. An honest member holds a list back for
one epoch at most; a faulty one could always withhold it, and the list is still used with its own candidates and terms.

## Real runs

2,000 processes on 5 machines of 8 cores, one run each.

| Build | Lost writes | Splits, merges | Minutes above 2 s at p99 |
|---|--:|--:|---|
| The split rule and the copy changes | 304 | 19, 12 | From 12:00 on. One group decided with 19 vacancies, and found no 43 sources |
| Also repairs and the first upload shares | Collapsed | | From 9:30 on |
| Also prompt reports and deferred lists | 0 | 15, 9 | 9:00 to 11:00, and 16:00 |
| Also the 30% share for takeovers, and stored writes | 954 | 14, 6 | From 11:00 on |
| The same with a limit on writes during an overload | 0 | 14, 8 | 11:00 to 13:00 |

In the last two runs all members became ready, but some agreements took 60 to 110 s. Both halves of a split rotate the same slots, so the last quarter of
the slots of 8 groups belonged to the same first peers. At 9 minutes, 20 to 25 members of each group held 6 or more slots, and the groups that stalled
were those in which 15 were left when peers began to leave. The mean that the split rule tests hides that.

A model of slots only, which matched the group counts of those runs, compared the remedies:

| Rule | 16 groups at | Most members with 6 or more slots, at 9 and 10 minutes |
|---|---|---|
| Limit of 1 slot, plus 1 for each doubling | 11 min | 26, 18 |
| Also at most 8 members with many slots | 12 min, with quarters of the ring unsplit until 7 | 9, 11 |
| Twice the terms while a split is overdue | 8 min, and then 23 groups | 13, 16 |
| Twice the terms, and half the limit (chosen) | 10 min | 9, 10 |

Shorter terms draw from the same lists in the same order, and only the supervisor's signed list orders them. They double the number of configurations that
colluders can hope for, but only while a split is overdue, and they make the halves of the previous split independent sooner.

With that rule the scenario passed, in one run on a shared 32-core machine: no lost write among 5,035 audited keys, 14 splits, 8 merges, no recovery, and a p99
of at most 797 ms in every minute. The margins are thin. The ring peaks at 16 groups, which gives exactly the required splits and merges. The last merge ended 17 s
before the end. In the last 30 s of the shrink 0.7% of the lookups failed.

## Wrong guesses

- **Reserved upload shares can only help repair.** They gave takeovers 13% where those had competed for 60%. About 12 saturated members of each group then never
  became ready, from the fourth minute on, and nothing showed it until others left. The number of ready members is the figure to watch, not latency.
- **Silent colluders make the large copies slow.** They cost 15 s in each pass, but a copy of 9 MB still takes 30 s. The bulk window yields to busy sources.
- **Bulk replies inflate the round-trip estimate of lookups.** A separate estimate changed nothing. The hedges waited for queues that reads did not use.
- **Faster anti-entropy prevents the quadratic takeover.** Under a write overload it made no difference, and we dropped it.
- **Faster rotation cannot help, because a rotation already takes a list interval.** The learners of one list copy in parallel, so more terms per list do help.

## What remains

- Records that few members hold cannot spread, because a transfer needs two holders, and each takeover compares them with every source. With the 50 kB/s limit,
  overload lost its group in one of two seeds. With 8 or 25 times the writes too, no handoff ended within a minute; we did not repeat that after the last changes. At
  the default limit, 40 times the lookups left handoffs at 3 to 5 s. A source could say which known entries it lacks: the requester could then verify a leaf against its digest,
  and skip the other sources with that digest.
- A recovery converges badly while members keep leaving, because 33 survivors must sign the same plan. In the first run of the table one group never got an order.

## The final runs

At 1b03613, on 5 machines of 7 cores, seeds 1 and 2 both passed: no lost write, 15 and 16 splits, 9 and 10 merges, no recovery, and a worst minute of 791 and 990 ms at p99.
