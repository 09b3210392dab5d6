# A peer from after the backup stopped a restored network

A model tester of the operator's tools found it. One peer that had joined after the backup came online. Its configurations had higher epochs than the restored ones, so the members dropped those.

**Cause.** A restore starts a second history with the same numbers, and nothing in a proof told the two apart. The manual relied on deleting route caches, which the operator cannot do for users.

**First attempt: a step in the manual.** A replacement of the supervisor's key revokes every countersignature of the abandoned history. But nothing enforced it, and it needed the root key. A chain of the members' own
signatures from a configuration in the backup stayed valid. And the next model tester showed that later peers kept their abandoned memberships, accepted invitations and never joined, which stopped both ranges of its ring.
A quorum of them also kept serving its abandoned group, and the writes that it saved were lost.

**Fix** (`internal/group/rollback.go`, `spec/rollback.pml`). The restored history outranks the abandoned one, so every existing rule discards the right proofs, at peers, clients and the supervisor.

| Rule | Without it |
|---|---|
| A restored group decides a generation from the clock, in seconds | A fixed increment would tie with an earlier restore of the same backup, and lose to a reopening |
| It first reserves that generation for one epoch | A decision that the signers of a recovery had missed would outrank the recovery |
| Its members acknowledge no write until then | An abandoned proof, or a replayed decision, could hide those writes |
| Restored peers screen the configurations that they learn (below) | Later peers that are online at the start would win the race |
| Other members vote for it once more than f have asked them to confirm a restore | A restored majority below a quorum, or its recovery, could never write |

The supervisor only [permits the generation](accepted-directories-displace-a-newer-group.md). It may adopt an abandoned configuration at first, and replaces it like any outranked one. A newer group that serves has every write of the backup, so the members yield to it.

**The first screening was too narrow.** It covered only a peer's own ranges, and trusted any sender that was restored too. A third model tester broke both. A restored peer joined the abandoned configuration of another range,
in which it had a slot but no records. It passed that on to the members of its other group. And with such empty members, the arbiter recovered the abandoned group, which answered "not found", and the real holders deleted their records.

So the screening (`screening.go`) covers every range for the whole acceptance, and ignores the sender. A configuration must serve, follow one that does, or be held by more than f of its own members that were restored.
A group that is rolled back does not count as serving. After the acceptance, the peer joins no configuration whose list predates its restore, unless it took part in the predecessor.
`TestRestoredPeersDoNotRecoverAnAbandonedGroupWithoutItsRecords` and `TestRestoredPeerPassesNoAbandonedGroupToItsOtherGroup` fail without that, and the tester's two scripts pass.
`TestRestoredRingKeepsItsWritesBesideLaterPeers` restores seeded rings in any order. In 2 of its first 120 seeds, later peers in an abandoned route made a spare peer's backup count as refused, so only a route that serves can refuse. 260 seeds then passed.
For its hour, an accepted peer is no candidate in the recovery of an unknown group that was not restored.

A fourth model tester broke that last rule. With the supervisor down since the restore, or with fast clocks, every list counted as older. Restarted survivors then refused to join their own recovery, and the range stayed dead.
The rule spares any group that has taken its new generation, and any successor of a membership or of a copied range (`TestRestartedSurvivorsJoinTheirRecoveryLongAfterARestore`, which fails without that).

The manual had dropped the key replacement with the first screening, which exposed those bugs. It is a step again, as a second defence that depends on no clock.

Rejected on paper: refusing `accept-backup` until the key is replaced, which leaves the chain and the later peers' memberships; and a recovery in place of the two epochs, which needs an order from a supervisor that may hold the wrong history.

**Tests** in `internal/node`, each seen to fail without the fix: `TestLaterPeersDoNotDisplaceARestoredNetwork`, `TestDecisionFromAfterTheBackupDoesNotDisplaceARestoredGroup`, `TestSecondRestoreOfOneBackupOutranksTheFirst`,
`TestRestoredGroupSavesNoWriteBeforeItsNewGeneration`, `TestRestoredMajorityTakesANewGenerationWithOtherMembers` and `TestRestoredGroupTakesANewGenerationBesideWrongClocks`.
The second replaces the expected failure `TestKeyReplacementExcludesAChainFromTheBackup`, which restored nothing. The first tester's script passes without a key replacement, with both kinds of read, and so do the second tester's two.

**Cost.** Writes resume a quarter of a heartbeat and two epochs later. They need a quorum on this release, whose clocks agree to within a day. There is one new kind of proposal, and each later configuration is 7 bytes longer.

**What remains.**

- A restored group without a quorum needs a recovery, which a supervisor that has adopted an abandoned configuration refuses (`TestKnownBugLaterPeerPreventsTheRecoveryOfARestoredMajority`). The key replacement prevents that.
  No fix was built: the supervisor would have to order a successor of a configuration that it knows to be replaced, and that refusal is what keeps old members from forking a range whose newer group is only cut off.
- Without a quorum on this release, the group refuses writes. Letting it write would bring the bug back. [Wrong clocks](restore-beside-wrong-clocks.md) have that effect only if the supervisor's is wrong too.
  The third tester saw an epoch every few seconds then, and health that alternated with `ok`. So a group pauses between attempts, and only accepted writes end `read_only`.
- Wrong clocks can misorder two restores, or a restore and a reopening (`TestSecondRestoreOutranksOneWithAQuorumOfFastClocks`). Nothing else orders histories that know nothing of each other. One fast proposer sufficed at first,
  so voters allow a minute of difference, and a day only after a failed attempt (`TestSecondRestoreOutranksOneWhoseProposerHadAFastClock`).
- A quorum of later peers that hears from nobody serves like [the old members of a reopened range](old-members-after-reopening.md).
  It [saves no write](writes-of-a-returning-quorum.md) if it has restarted.

Restored spares could [join an abandoned configuration](restored-spares-join-abandoned-group.md) of a network that had been moved before.
