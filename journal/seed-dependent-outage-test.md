# Members that fell silent together were evicted one by one (K41)

**Found by** a model developer, whose change of the write path moved the random draws.

**Symptom.** `TestManyMembersThatReturnBeforeAnyCopyEndsKeepTheirSlots` failed on 8 of the seeds 1 to 15 at 113616d. Three or five paused members lost their slots within 35 s,
although the group should have waited for the copies. That held back the fix for a [write after a pause](failed-write-order.md).

**Cause.** A monitor's suspicions of one outage begin up to a heartbeat apart. It probed all members only once three probes were overdue at the same time, but it reports as soon as
its suspects fill a batch: one in a group of 16, or one beside three old ones in a group of 64. So it reported the first victim alone, and a reported member is never awaited.

**Fix.** An overdue probe that would complete a batch starts the probe of all members, and the report waits for that search as before. `reviewOutage`, our first suspect, is unchanged.

**Tests.** `TestSuspectThatCompletesABatchStartsAProbeOfAllMembers` fails without the fix. The test above is unchanged, and passes on seeds 1 to 40, and on seeds 1 to 30 with e634acb reverted.

**Cost.** A monitor that is first to find such a failure sends one ping to each member, at most once in a heartbeat. Its report waits up to 3.75 s longer if another member is silent too.
