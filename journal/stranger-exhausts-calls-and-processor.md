# One address filled the call table, or saturated a member (U42)

**Found by** a model tester of stress.

**Symptom.** Dial requests from one unregistered address made the supervisor report healthy ranges as down and stop its lists. Summary requests stopped a range's writes.

**Causes.** Each dial request started a call, and a full table failed every call of the process. A summary request chooses its prefix, and nine prefixes defeat a cache of eight sketches.

**Fix.** Calls on behalf of other peers leave a quarter of the table free, and one source gets at most half of what remains. That covers forwarded queries and notifications too. A sketch that is not cached is
charged to its source, at 200,000 entries a second.

**Considered.** The admission rule alone refuses nothing until requests queue, and sees no queue on TCP. Applying it to all of state transfer would refuse honest copies, which always exceed a source's
budget, just when processors are busy.

**Tests.** `TestDialRequestsOfOneAddressLeaveCallsForOthers` and `TestOneAddressCannotForceUnlimitedSketchComputations`.

**Cost.** Relayed requests share one sketch budget, and so do the peers of one machine.

## The audit of all handlers

A model developer then read every handler for work that precedes admission. None of these was shown on real processes.

| Work for any sender | Fix |
|---|---|
| Subtree summaries and record batches of 16 kB, which the uplink then discards | Each source has a budget of 16 MB/s, above any home upload. Relayed requests share one |
| 64 disk reads for an empty batch, by a high minimum sequence | The index decides first |
| Signature checks of statements, descriptions, assignments, orders and reservations; replies with proofs | Strangers pass the admission rule. The supervisor and the members of related configurations need not |
| The supervisor's signature of an address token | The admission rule |
| A call that the local uplink never sent ended as a timeout, and counted against the peer | It ends as a local overload, which starts no suspicion, skips no candidate and excludes nobody from the registry |

The other handlers already ask for admission or a budget, answer only members, or do constant work.

**Tests.** `TestOneAddressCannotForceUnlimitedReplies`, `TestBusyMemberVerifiesFewProofsOfAStrangerAndAllOfAMember`, `TestInvitationThatWasNeverSentSkipsNoCandidate` and `TestCallThatNeverLeftTheUplinkIsNoFailureOfThePeer` fail without the fixes. So does
`TestBusySupervisorSignsFewTokensForOneAddressAndAllForOthers`, in which the supervisor then signs all 5,000 tokens of a flood.

**Limits.** A faulty member of the same group is bound only by the 2,000 requests a second of its link. The supervisor's probes take a full call table for silence, but other peers cannot fill the quarter that they use.
