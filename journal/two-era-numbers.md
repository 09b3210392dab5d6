# A range has two era numbers

**Problem.** One number, the era, meant both "new writes outrank everything earlier" and "earlier records are invalid". A rollback must not have the second effect, so it kept the era, and
generations and sequences were issued twice ([N7](inbox-entries-after-a-rollback.md), [N8](revocation-after-a-rollback.md), [N9](lost-versions-in-running-clients.md)). A discard had both effects for good ([N6](undoing-a-discard.md)).

**Decision.** Resets, configurations and archives hold the era of new writes, and the number of earlier eras that stay valid. Both share the old varint, so all that 078f0318 stored keeps its
encoding and hash. `spec/rollback.pml` holds for names, accounts and inboxes, and each of the three fails under the old rule.

| Question | Choice | Rejected |
|---|---|---|
| When does the era rise? | In each reset that is signed with `--accept-rollback`, for its named ranges. A rerun with that flag does not resume a reset without it | A second round once the loss is known, as for a discard: it exports the range twice, and a survivor can leave in between |
| Where does a device write while the root key is offline? | In revision 0 of the new era, which was unused, with its old certificate | Its old revision in the new era: a lost revision would outrank the root key's next one again. Refusing all writes until the root key acts: every move of a network would lock every account |
| What orders an inbox? | Its floor is at least the first generation of the era | A jump by the owner: senders append before the owner returns |
| How does an account's control record in era 1 not drop the names of era 0? | A bit in its sequence says that it covers nothing | A test on the item's sequence: `FindCovering` has only the key |
| What does a client do with its cache? | It notes the era in which it last saw each record | Clearing it when a reset arrives: that forgets the minimum versions too, and a running read fills it again |

**Wrong guesses.** The first plan overlooked that a control record covers all lower versions of its items, so the first revocation after a rollback would have dropped every name of the account.
The first fix of the aggregators left their request open, so that hot keys timed out after a rollback; its test showed that. A weakened model in which readers trust later generations has no
counterexample, because the new era alone repairs N8.

**Costs.**

- The datagram version is 6. An older build would take the kept records for discarded ones, and create inboxes anew over them.
- After a restore or a move, records that applications have signed before, or have numbered themselves, are refused as superseded.
- The JavaScript client of 078f0318 cannot verify a device's record in revision 0.
- Ranges of different eras do not merge until a reset names both. Merging them was not tried: it would begin an era under running writes.
- The first read of each key in a new era fetches its value again.

**Open.** All devices share revision 0, so a revoked one can sign its highest sequence. Members refuse that and readers reject it, but with a colluder it blocks the name until the root key's next change
(`TestKnownBugRevokedDeviceAndColluderBlockANameAfterARollback`). Before, a revocation that the rollback had kept prevented this. Ordering by certificate needs 14 more bits than a sequence has beside its clock.
A revocation that the rollback has lost is in no record, so that device stays valid until it is revoked again.
