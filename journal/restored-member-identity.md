# A restored member contradicts itself (K1, U10, K13, U29)

**Found by** the campaign (seeds 2299, 2006 and 7330), a model tester of histories (K1 on real processes), a model reviewer of the design
(U10, and the cause of K13), and a model tester of storage (U29).

| Bug | How it showed |
|---|---|
| K1 | A member acknowledged a write, was restored from files, and caught up before another honest member held it. The writer counted the lost acknowledgement. With two such members of four, reads returned the old value |
| U10 | A restored member voted in a configuration from which it had retired, while a colluder held the retirement. That left a stale quorum |
| K13 | A restored spare peer took slots in which it could never count as a source, so a merge or a handoff never finished |
| U29 | A copy that had caught up counted as restored again after a restart within a minute. With four of seven, the range stopped |

**Cause.** A restored peer kept its identity, and distrusted itself until it had caught up. Catching up restores saved records, but not what the peer
had promised. The rules for ending the distrust (a flag, a date from the supervisor, a lower threshold) caused the other two.

**Fix.** A restored peer takes a new identity (`internal/group/restored.go`). Every quorum rule tolerates a crash, whatever the member had signed. The flag, the date and
the lower threshold are gone, and with the last one a way for colluders to catch a member up from 33 sources. The old key, its memberships and their records stay until their ranges serve.
`spec/restore.pml` has the argument, and a counterexample for catching up.

## accept-backup

The command must reinstate old identities, or no network could be restored. Run on one peer of a live network, it would bring K1 and U10 back.

| Option | Verdict |
|---|---|
| Timed rules: a writer drops old acknowledgements, and a restored member waits | Signatures never expire, so U10 stays |
| The command refuses if members answer | Silence proves nothing, and stopping all peers for a moment defeats it |
| The supervisor authorizes the restore | Changes the procedure, and a restored network must start without it |
| The identity waits until a majority of a group confirms the same | Chosen (`acceptance.go`) |

A member must confirm peers that start later, but not a later restore of one peer. So each restore draws a token, a member confirms one token for each identity, and it stops after an hour.
The threshold is a majority and not a quorum, because a group that was backed up with 40 members must be restorable. With 21 colluders, the operator must therefore
restore and accept 12 honest members of one group before any of them resumes.

The first version let an accepted *original* confirm too, so that a half-copied group could resume. That was wrong: accepting all peers after restoring one revived that one.
Now the command leaves an original unchanged, and an operator who wants the other half counted copies it.

Two model testers then attacked the change:

| Find | Fix | Test |
|---|---|---|
| Once the new identities held slots elsewhere, the command silently did nothing, and the dead range stayed dead | A peer takes no slot elsewhere while a former range does not serve. If it has one anyway, the command refuses and names the remedy | `TestCopiesOfAnUnavailableGroupTakeNoSlotElsewhere`, `TestLateAcceptanceWaitsUntilTheNewIdentityHasNoSlot` |
| One group's confirmation resumed the identity in all groups, which gave a stale quorum in another (its lead) | Each range confirms for itself | `TestConfirmationOfOneGroupFormsNoStaleQuorumInAnother` |
| Peers of 770dcd6 ignore the request, so a mixed group waited for ever | Such a member counts as a refusal, so a restore needs this release on a majority. We first let it confirm if it held the configuration without voting. The next tester got old values that way, since every restarted member does | `TestMembersOfAnEarlierReleaseRefuseARestore`, with stubs for that release. It fails with either earlier rule |
| Moving the peers of a small group one by one stopped it, although each was ready | A peer is ready only once its groups have replaced its former identity | `TestCopiesAreOriginalsAfterARestart` |
| A restarted peer was ready while its old slot was `retired` and its new one still caught up | The old slot counts only if this process has caught up in it | `TestPeerIsNotReadyUntilItVotesInEverySlot` |
| The command also hid the restore of a supervisor | It refuses that directory | `TestBackupOfASupervisorIsNotAccepted` |
| With exactly half of a group copied, the advised command did not help | The advice and the command's output name the remedy: copy the other half too. Counting originals would let one colluder of four revive one restored member, as the model shows | `TestRefusedHalfOfAGroupResumesOnceTheOtherHalfIsCopiedToo` |

The first test of seed 2006 passed on the old code twice: once the peer had stored nothing before its restore, and once the group had replaced it before the merge.

**Tests** in `internal/node`, each of which fails at 770dcd6: `TestWriteSurvivesTheRestoreOfAMemberThatHasAcknowledgedIt` (2299), `TestRestoredMemberDoesNotVoteAfterItsRetirement`,
both also with `accept-backup`; `TestHalfWithARestoredPeerAndSilentSourcesMerges` (2006), `TestRestoredSparePeersCountInTheirFirstGroup` (7330), `TestCopiesAreOriginalsAfterARestart` (U29)
and `TestBackupOfAMinorityIsRefused`.

## Cost

- A restored or moved peer loses its slots, and an `ID@HOST:PORT` bootstrap entry that names it must be updated. In a group without spare peers, it gets a slot with the next list.
- 22 to 31 members restored at once need a recovery; before, they caught up. From 32 on, the operator is needed, as before.
- A whole network can be restored only where a majority of each group has a backup.
- A peer whose backup is refused exits once. Two message kinds are new, and the disk format is unchanged.

**What remains.** A member of 770dcd6 that votes after a restore of the whole network cannot be told from one that was never restored, so an upgraded minority is refused and takes new identities
(`TestUpgradedPeerKeepsItsIdentityInARestoreBesideAnEarlierRelease`, expected to fail). So is exactly half of a group (`TestHalfOfAGroupResumesAfterItsDirectoriesAreCopied`).
That refusal is needed: 32 copies cannot show that they are current, and with 11 members that missed a write they form a stale quorum. Accepting half as a deliberate rollback would let the two halves restore different backups.
The operator can copy the other half too, or recover the range from it with `--promises 32`.
In a network without spare peers and with short intervals, a moved peer can be ready once its group has shrunk, so that the next move costs the quorum for some seconds.
A restore of a majority is a rollback that the operator has declared. Whoever kept proofs or signatures from after the backup can still disturb the restored network.
A peer that first joins within an hour of such a restore can have one restore of its own confirmed in that hour.
