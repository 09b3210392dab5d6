# A restore found no group for ranges whose members all ran

Find 2 of the model tester "operator", on real processes of 078f0318.

**How it showed.** The supervisor and the bootstrap peers were lost, and seven peers elsewhere held all 16 ranges. The documented restore printed
`no group` for 7 or 8 ranges, loaded the archive's old values there, and exited with 0.

**Cause.** A reset seals the members and drops their routes, which ends both announcements and crawling. Only registrations were left to tell a restored
supervisor of a group. Each carried one proof, every 200 s, from the peer's first eight slots. The loader waits 330 s.
Members in the client role, with a failed disk, without a determined address or with a refused registration sent no proof at all,
and one proof that the supervisor could not verify hid all later ones.

**Fix.** Proofs no longer travel in registrations. After each puzzle reply, a peer pages through all its slots and sends each missing proof in a `ProofOffer`,
whose acknowledgement follows the verification (`registration/offer.go`). A peer in the client role does so while it has a slot.
A member that is sealed while its requests go unanswered retries at once, since its next retry could be 250 s away and is a single datagram.

**Rejected.** Asking the members for their other sealed groups does not help while the loader knows no group. A longer wait only moves the limit.

**Cost.** A new message in datagram version 6. A peer with more than eight slots sends one more small request for each further eight, every 200 s.

**Tests.** `TestRestoreFindsAllGroupsOfPeersWithManySlots` and `TestRestoreFindsAGroupWhoseMembersAreInTheClientRole` both ended in rollbacks before.
`TestOnlyASealedMemberRetriesAtOnceAfterAnUpdate` covers the retry.
