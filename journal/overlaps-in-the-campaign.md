# The campaign found none of N1 to N17

**Found by** comparison: 10,000 seeds had passed on 078f0318, in which model testers then showed these bugs. The campaign lacked their calls, and some of their invariants.

**Design.** Phases after the audit, selected by the number of the seed. Each seed keeps its trace until then, so the older mutants are found as before. The colluders keep attacking, and datagrams are reordered, but no other fault is injected.

| Phase | Seeds | Trigger | Invariant |
|---|---|---|---|
| Accounts | 1 in 6 | An addition stops after sending its control record, which is held back, and that of a concurrent change for longer. Two devices write meanwhile | No read reports a signer as revoked whose revocation no call has begun. It applies to every seed with an account |
| Deletion | The same | A reader with an outdated cache reads a name while the account is deleted | The result is the latest version, or an error |
| Inbox limits | 1 in 6 | A `Create` is cancelled with its control record held back, and one or two others follow | No read returns limits that a later, successful call has replaced |
| Reads | 1 in 6 | A read stalls at some members and in its expiry check, while two writes are saved, and the client reads again | The freshness of reads, as before |
| Replacement | 1 in 20 | No list is due, and all honest peers get an empty disk in turn, the spare ones first | Each group is full again after each step |
| Discard | 1 in 8 | The honest members of a group crash, a reset may discard or roll back its range, and they return during its wait | No saved write is lost, and no era is discarded |

| Mutant | Found in |
|---|---|
| N11: a dropped name is absent | 6 of 6 seeds of its phase |
| N13, N14: a device signs under an unsaved control record | 2 of 6 |
| N16: a list of two groups is not renewed | 4 of 9 |
| N17: `Create` ignores announcements | 2 of 6 |
| N10: `HasQueried` is derived from the exchanges | 11 of 50 |
| N12: equal generations, and members compare only those | **None of 6** |

The first five are in the mutation table. N1 to N6 need ranges with disjoint members, which the campaign's few machines seldom have, and no mutant of them was tried. N15 needs a failed sync, which the campaign does not inject.

**What failed.**
- I first ran the overlaps during the faults. Calls with five to ten round trips seldom get far there: 21 seeds interrupted 2 additions, and deleted 5 accounts. After the audit, 9 seeds had 43 and 57.
- Dropping the control record at random members showed no N13 in 9 seeds. The other change must pass its fence before the record arrives, so both are now held back.
- N10 did not show in 27 seeds. My filter missed the expiry check, which names an adjacent key, and stalls of up to 2 s were too long. It shows with stalls of under a second on fast links.
- My first invariant for the discard phase forbade a new era, and failed at once. Every reset that permits a rollback begins one, by design.
