# Old members served beside a reopened range (U17)

Model testers of the operator's tools and of forks found it. A quorum of old members that returned stayed active, served replaced values and saved writes that were lost. A second
reopening by a restored supervisor reused the generation and era of the first.

**Cause.** Nobody told the old members, and their own search ended when six of them had confirmed each other. A gap took its numbers from the other ranges.

**Fix.** The supervisor calls the old members twice per heartbeat for 16 list intervals, and sends the new proof to any peer that names an ended configuration when it registers. Both use `Assignment`,
which 770dcd6 handles. A peer that has started without reaching the supervisor asks other groups about its ranges. The generation is at least the clock in seconds, and the era at least the clock in weeks
if the supervisor has not seen the range serve.

A second model tester found that the calls ended with a restart of the supervisor, and that a member which had missed a new key acknowledged a proof that it could not verify. The old configuration is saved until all
have acknowledged, and the network update precedes the proof (`TestMembersThatMissedANewKeyStopAfterAReopening`).

**Limit.** Old members that hear from nobody who knows of the reopening cannot be told from a range that has returned whole, which must serve without the supervisor. So they serve until then. Two reopenings in one week,
each by a supervisor that lacks the range's history, share an era: there are only 4,095.

**Tests.** `TestMembersThatReturnAfterAReopeningStop`, `TestRestartedMembersLearnOfAReopeningWithoutTheSupervisor`, `TestReopeningOutranksOneThatTheSupervisorHasForgotten`.
`TestMembersThatAreCutOffDuringAReopeningStop` and `TestTwoRestoredSupervisorsReopenInDifferentErasWithinAWeek` show the limits, and are expected to fail.

**Cost.** 6 pings per second for 4 hours after a reopening. One search for each slot and failed registration, until a new process has registered.
