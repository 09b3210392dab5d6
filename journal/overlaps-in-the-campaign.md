# The campaign found none of N1 to N17

**Found by** comparison: 10,000 seeds had passed on 078f0318, in which model testers then showed these bugs. The campaign lacked their calls, and some of their invariants.

**Design.** Phases after the audit, selected by the number of the seed. Each seed keeps its trace until then, so the older mutants are found as before. The colluders keep attacking, and datagrams are reordered, but no other fault is injected.

| Phase | Seeds | Trigger | Invariant |
|---|---|---|---|
| Accounts | 1 in 6 | An addition stops after sending its control record, which is held back, and that of a concurrent change for longer. Two devices write meanwhile | No read reports a signer as revoked whose revocation no call has begun. It applies to every seed with an account |
| Deletion | The same | A reader with an outdated cache reads a name while the account is deleted | The result is the latest version, or an error |
| Inbox limits | 1 in 6 | A `Create` is cancelled with its control record held back, and one or two others follow | No read returns limits that a later, successful call has replaced |
| Reads | 1 in 6 | A read stalls at some members and in its expiry check, while two writes are saved, and the client reads again | The freshness of reads, as before |

**What failed.**
- I first ran the overlaps during the faults. Calls with five to ten round trips seldom get far there: 21 seeds interrupted 2 additions, and deleted 5 accounts. After the audit, 9 seeds had 43 and 57.
- Dropping the control record at random members showed no N13 in 9 seeds. The other change must pass its fence before the record arrives, so both are now held back.

**T12, T21.** A group that a partition had shrunk beyond its fault limit counted as a broken assumption, although it is a listed bug. It is now `Findings.PartitionShrink`, with a line in the summary and a limit of its own. Later violations in its range are attributed to it.
