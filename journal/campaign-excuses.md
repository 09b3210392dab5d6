# The campaign excused the product's own faults (K5, K42)

**Found by** a model reviewer of the design, who replayed the 53 excused seeds of 10,000. In 50, the product had moved to a configuration without a majority. In one, it had shrunk a group to three peers.

| Cause | Fix |
|---|---|
| Any configuration without a majority at the end excused its range | Only a fault that takes the majority of an existing configuration does, and the faults spare ordered successors too. A successor that never had one is counted as an open bug |
| The product was asked whether a peer was still restored | A restored identity counts as erased |
| Colluders were counted in whatever configuration the product had chosen | A group beyond its limit fails the run, unless the lists' colluders and the old disks explain it |
| An excuse covered every invariant | None covers a forged or non-monotonic read. A recovery with too many faulty members excuses no unavailability by itself |

New faults and load: long partitions that halve a group, one-way or with honest bridges; supervisors restored from an old copy; rings that grow from four peers; revocations.

**Tests.** `TestGroupThatTheProductHasWeakenedIsAFailure`, `TestNoFaultExcusesAForgedRead` and `TestOnlyASuccessorWithoutAMajorityIsTheOpenBug`.

## What the stricter campaign found (simulated)

| Seeds | Finding | Outcome |
|---|---|---|
| 132, of the first 400 | Wrong clocks blocked every put | Fixed meanwhile by the work on sequences |
| 1375, of the first 2,000 | [No advice from a restored supervisor](restored-supervisor-advice.md) | Fixed |
| 460, 635, 1075, 1155, 1395 | In a partition, fewer peers than one group answered the supervisor. Its list had that size, the group shrank by a slot, and its colluders then exceeded the smaller limit | Excused, up to the size of a list that the supervisor has signed |

The last one is a judgement. The colluders are then at least a third of the peers that the supervisor can reach, and it cannot tell a long partition from a small network. Waiting for the leases
would only delay the same list. But a defect that made the supervisor sign short lists would be excused too.

With those changes, seeds 1 to 2,500 had no failure. Nine ended in the open bug, and two broke an invariant outside the assumptions.

## The second attempt

A model tester showed that the excuse for short lists hid [a real bug](isolated-supervisor-lists.md). A model reviewer found three more gaps.

| Gap | Fix |
|---|---|
| Any short list excused a weakened group | A list excuses a shrink only to the number of peers that really run. Before the product's fix, 3 of 300 seeds with its supervisor then failed |
| A lost majority excused later wrong answers | It excuses only unavailability |
| Growing rings had at most one colluder | A further one joins as soon as every group tolerates it |
| The command passed with any number of seeds in the open bug | Those and the excused ones may be 1% of all, plus six |

**Failed attempt.** At first a colluder joined once enough honest peers had started. Groups grow more slowly than the population, so they sampled too many by chance.

**Tests.** `TestShortListExcusesOnlyTheLossOfPeers`, `TestLostMajorityExcusesNoWrongAnswer` and `TestManyOpenBugsFailACampaign`.

## Planted bugs (K42)

New faults alone found none of three planted bugs in 50 directed seeds each: a lost write needs several stale members at once. So the monitor now checks each member. A complete vote must cover every write that was
saved before any peer held its configuration. For joint acknowledgements, a member must also resign, so that the one that misses the decision is the one that departs.

| Planted bug | First failing seed |
|---|--:|
| Joint and ordinary votes add up | 62 |
| Partial votes count as complete | 43 |
| A late member trusts f sources | 66 |

`make test-mutation` requires these. Without a planted bug, seeds 1 to 1,000 had no failure; two ended in the open bug, and one was excused.

We did not retry four others, which only scripted tests catch: a discarded joint key, a joint vote after the next freeze, a restarted late member that skips the catch-up, and serving before a freeze is durable.
The first needs pruning, which ten keys never start. No seed runs `accept-backup`.

## The operator beside an arbiter without a majority

Seed 55602 failed at 1558e17: one range was in the state of [K4](successor-without-majority.md), and the stalled range before it got no order. The manual leaves such a range to the operator, but in even seeds the campaign's operator
acted only if every group was stalled. It also acts if the arbiter's range lacks an honest majority. The second range then converges, and the seed counts as the open bug. No verdict was changed.

## The scripted supervisor did not end an interruption

Once members refused writes after a restart until the supervisor had answered, seed 67 saved no write in one range for 5 minutes. The campaign's own supervisor ignored that request, so a group wrote again only when rotation had
brought more than f new members. Most seeds passed that way, with few writes after a power cut. It answers now (`TestScriptedSupervisorLetsAGroupWriteAfterAPowerCut`). The product's supervisor was not affected.

Seed 25 showed the same with the product's supervisor when the timers of probes changed. Only 7 of 14 slots answered, so the supervisor postponed the order, as it must in an even partition.
That supervisor's operator acts in the same case, if the status advises `ring recover`.
