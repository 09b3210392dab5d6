# Members without evidence ended the wait of a replaced quorum

**Found by** a model tester of restores, by reading [the wait after an interruption](writes-of-a-returning-quorum.md). A model developer reproduced each lead on virtual time, and found the last row. None was shown on real processes.

**Symptom.** A quorum that had returned after `ring reopen` saved writes again, which the reopened group then hid.

**Cause.** A new membership waited only if it had evidence of an interruption, and more than f members that do not wait end the wait of all others.

| How a member lacked the evidence | Test, seen to fail before the fix |
|---|---|
| It had missed two epochs, so its waiting membership was dropped before it joined | `TestMembersThatMissTwoEpochsDoNotEndTheWaitOfAReplacedQuorum` |
| It had restarted since its invitation, or its learner had expired | `TestNewcomersWithoutAnInvitationDoNotEndTheWaitOfAReplacedQuorum` |
| It was suspended with the group, and its invitations were from before that | `TestLearnersThatWereSuspendedDoNotEndTheWaitOfAReplacedQuorum` |
| It was isolated while its recovered group copied the range. Only active configurations run the failure detector | `TestRecoveredGroupThatWasIsolatedDuringItsCopiesSavesNoWrite` |

**Fix.** The default is reversed. A new member waits unless its own memberships of the range do not, or more than f inviters do not and it has not paused since its learner started. Otherwise it asks the members of its predecessors, of which more than f must not wait. Without that query, eight existing tests failed, whose handoffs replace most members without invitations or a supervisor.
A configuration without predecessors comes straight from the supervisor, and needs no evidence.
A member of a configuration that is not active counts as cut off after a heartbeat without a datagram from any other.

**Cost.** A member without evidence sends one request to the supervisor and one to each member of its predecessors, before it acknowledges writes. `VoteProbeReply` has one more flag.

**What remains.** A recovered group that is not yet active notices no partition that leaves each member some others. For that reason its partial voters still end nobody's wait, and
`TestKnownBugRestartedSurvivorsRefuseWritesUntilTheSupervisorOrACopyEndsTheirWait` stays. Probing the others at once would let a faster rolling restart keep its writers without the supervisor, but would cost 63 probes for each slot at every restart. It was not built.
