# Never shrinking a group loses ranges (T5, T12, T21; open)

**Found by** the campaign (seeds 7006760 and 7008536), and by a model's review of the tests, which noticed that the expected failure for closed networks had been removed.

**Symptom.** A partition hides 3 of 7 members and all spare peers. The other side continues with 4 slots, which tolerate one colluder instead of two. That happens in a closed network, and in a public one whose group has never been full.

**Cause.** That side [receives the same datagrams](shrink-in-a-partition.md) as if the others had crashed for good, and then the group must shrink to serve.

**Failed attempt.** We made every group's minimum size its current one, in epochs and recoveries, and ran both cases on virtual time.

| Run | The product | Never shrinking |
|---|---|---|
| The partition above, in both kinds of network | Fault limit 1 | Fault limit 2 |
| A public network falls from 12 peers to 6, of which one is then replaced every 5 minutes | Serves all records | **No member is left**, beside 6 running peers |

A group without a quorum replaces nobody, so ordinary churn then takes its last copies. A young application whose peers halve at night would lose its records without any attacker, which is worse than the bug. Six tests of declining networks fail too. We removed the change.

| Option, on paper | Why it does not help |
|---|---|
| Remove only the slots of members that have resigned | A closed laptop or a crash signs nothing, so the second run ends the same way |
| Shrink only on the operator's permit | The same, whenever nobody acts within a few hours |
| Shrink only by a list that is newer than the partition | Neither the supervisor nor the members can tell when it has ended, until the others have registered and passed their probation |
| Let a group without a quorum hand its records to new peers, and stay unavailable | It keeps both the records and the fault limit, but needs a new kind of recovery, and a model of it. This is the one to try next |

**What has changed.** A list from a partition is [renewed sooner](unused-list-delays-the-next.md) once further peers have registered, and a single address can [no longer fill](one-address-takes-a-group.md) the slots that a partition vacates in a public network.

**Tests.** `TestKnownBugPartitionShrinksAFullGroupOfAClosedNetwork` and `TestKnownBugGroupThatWasNeverFullShrinksAfterAPartition` are scripted expected failures. `TestSmallPublicNetworkOutlastsChurnAtHalfOfItsPeak` is the second run, which any fix must pass.
