# A quorum that returned after a reopening or a restore saved writes that were lost (U17)

**Found by** model testers of the operator's tools and of restores. Old members returned after `ring reopen`, or peers that had joined after the backup started before the supervisor of a restored network.
They saved writes, which the new configuration then hid.

**Cause.** A member resumed its writes as soon as a quorum ran, and learned of a replacement only later, if at all.

**Fix** (`internal/group/interruption.go`). A reopening needs 43 members to be silent, and a restore stops all daemons. A member can notice that: it has restarted, its clocks have jumped by a heartbeat, or it has heard from fewer than 22 members.
It then acknowledges no write until the supervisor knows no replacement, or until 22 other members acknowledge writes, of which one is honest and was not silent. So single restarts need no supervisor.
The rule only withholds acknowledgements, so it changes no quorum.

Another model tester found two gaps in the first version. Each test fails without its repair.

| Gap | Repair | Test |
|---|---|---|
| The returning group replaced departed members, and 22 newcomers then ended the wait of all others | An invitation says whether its sender waits, and the candidate then does too, unless 22 inviters do not | `TestNewcomersDoNotEndTheWaitOfAReplacedQuorum` |
| A supervisor that was restored from its keys confirmed at once, and one from a copy after 20 s, before the reopened group had registered | It confirms nothing for half a lease. A generation that is as new as its own start waits only for a heartbeat, in which the restored groups announce theirs | `TestSupervisorFromItsKeyLetsNoReplacedQuorumWrite` |

A third tester restarted such a supervisor within those minutes, which ended the wait. It also kept one unreachable for them. The wait applies again at each start before the first list, and counts from the first request of a peer. The test has both cases.

Making every newcomer ask was built first. It stopped the writes of six existing tests, in which merges and handoffs without the supervisor keep too few members to confirm the others.

| Rejected | Why |
|---|---|
| Asking a neighbouring group | A ring of one group has none, and after a restore the neighbour can be abandoned too |
| Exempting short restarts | A crashed process does not know when it stopped, unless each idle peer syncs a timestamp every few seconds |
| Taking the supervisor's probe as the answer | It can wait in the socket of a paused member while the range is reopened. It only repeats the query |
| A route request as the query | The supervisor may answer it with the route of another range |
| An announcement as the query | It carries a proof in each direction, for every slot of a network that restarts |
| Letting restored groups wait for the supervisor | A later group that the supervisor has not heard of would still lose its writes |

**Tests**, seen to fail without the fix: `TestQuorumThatReturnsAfterAReopeningSavesNoWrite` with restarts, pauses, suspends and isolation, and `TestWritesOfALaterGroupSurviveARestoreThatItHasNotHeardOf`.
`TestMembersThatAreInterruptedInTurnWriteWithoutTheSupervisor` and `TestInterruptedGroupServesReadsAndResumesWritesWithTheSupervisor` bound the cost.

**Cost.** If 43 members of a group are silent at once during a supervisor outage, it is read-only until the supervisor returns. In a network of one peer, that is any restart, and behind NAT a short stop of all relays suffices (`TestGroupThatWasCutOffForAMinuteWritesWithoutTheSupervisor`, expected to fail). A longer minimum isolation would leave that long a window for a reopening. One case of `TestMembersThatRestartAtNewAddressesNeedNoRecovery` wrote in that state;
it reads there, and writes once the supervisor is back. Each restart costs one small request for each slot, and 63 probes if the supervisor is silent. After a restore of the supervisor, such a group waits for 5 minutes, or for 20 s in a restore of the whole network.

**What remains.** Reads of such a quorum are stale, and one that stays connected on its side of a partition, or is paused with all its clocks, notices nothing. [No rule stops those](old-members-after-reopening.md). Members of 770dcd6 do not wait, 22 of them end the wait of the others, and its supervisor
confirms every configuration. A restored supervisor also confirms a replaced group if no peer has named the replacement within half a lease. Later repairs concern [newcomers](newcomers-of-a-replaced-quorum.md), [that wait](wait-of-a-restored-supervisor.md) and [quick reopenings](reopening-before-members-notice.md).
