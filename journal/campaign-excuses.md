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

## What remains of K42

The campaign still finds the six planted bugs that it found before. We did not retry those in joint acknowledgements, partial votes and takeovers, which only scripted tests and the models catch.
No seed runs `accept-backup`. Without restored members that keep their identity, `no_catch_up_after_restart` needs an old disk image, and was first found in seed 567.
