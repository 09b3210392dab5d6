# Old members served beside a reopened range (U17)

Model testers of the operator's tools and of forks found it. A quorum of old members that returned stayed active, served replaced values and saved writes that were lost. A second
reopening by a restored supervisor reused the generation and era of the first.

**Cause.** Nobody told the old members, and their own search ended when six of them had confirmed each other. A gap took its numbers from the other ranges.

**Fix.** The supervisor calls the old members twice per heartbeat for 16 list intervals, and sends the new proof to any peer that names an ended configuration when it registers. Both use `Assignment`,
which 770dcd6 handles. A peer that has started without reaching the supervisor asks other groups about its ranges. The generation is at least the clock in seconds, and the era at least the clock in weeks
if the supervisor has not seen the range serve.

A second model tester found that the calls ended with a restart of the supervisor, and that a member which had missed a new key acknowledged a proof that it could not verify. The old configuration is saved until all
have acknowledged, and the network update precedes the proof (`TestMembersThatMissedANewKeyStopAfterAReopening`).

A quorum that was stopped, paused or isolated [saves no write until it has asked](writes-of-a-returning-quorum.md).

**No rule stops members that hear from nobody.** Take a ring of one group, and a client on its side. In the first run, the supervisor crashes at time t. In the second, the group is cut off at t, the operator reopens the range,
and an owner saves a new value. The members and the client receive the same messages in both, for any length of time. Lookups must continue in the first, so they return the old value in the second.

| Option | Why it fails |
|---|---|
| A lease from the supervisor for reads | Lookups would need the supervisor |
| A lease from a neighbouring group | A ring of one group has none. Elsewhere the neighbour can be on the same side, or lost too, so a reopening would need that group's quorum, and one lost range would stop the next |
| A lease of length L for writes only | It is sound, given clock rates, and keeps writes from being lost. But every supervisor outage beyond L would stop all writes of the network, and each reopening would wait L. With the 8 hours of `supervisor_outage_8h`, a lost range would stay closed that long, and reads would still be stale. Not built |
| The new group adopts the late writes | Their sequence is signed for the old era, which cannot be told from a discarded value |

**No choice of era separates every two reopenings.** A supervisor learns an earlier reopening from any registered peer that has its route, so the bug needs all of those gone. The era is then a function of the clock alone, and must increase,
because owners and members refuse a lower one. With 4,095 eras, some period shares one. A week lasts for 39 years with half of them spare, and a day would last under 6. The generation has the room, but records do not sign it.
Refusing sequences whose time precedes the reopening would separate the two. It was not built: members of 770dcd6 would save such a write of a slow clock, which new readers would then refuse, and a fast supervisor clock would close the range.

**Tests.** `TestMembersThatReturnAfterAReopeningStop`, `TestRestartedMembersLearnOfAReopeningWithoutTheSupervisor`, `TestReopeningOutranksOneThatTheSupervisorHasForgotten`.
`TestMembersThatAreCutOffDuringAReopeningStop` and `TestTwoRestoredSupervisorsReopenInDifferentErasWithinAWeek` show the limits, and are expected to fail.

**Cost.** 6 pings per second for 4 hours after a reopening. One search for each slot and failed registration, until a new process has registered.
