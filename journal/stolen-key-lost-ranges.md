# The stolen-key procedure left ranges unavailable (U15)

A model tester of the operator's tools found it. After `prepare`, `activate`, `retire` and a restart, some ranges never served again, and health said `ok`.

**Cause.** Members replace their proof by the countersigned one, so after a revocation only the supervisor's directory links them to anything. It lacked that link if
the countersignature had left before the lazy commit, if the directory was a copy, or if the proof held a recovery order, whose nested signatures were not replaced.

**Fix.**

- A countersignature or list leaves the supervisor only after `Store.Sync`.
- A proof that fails verification starts `confirmByMembers`. More than f members of a genuine configuration must hold the proof, and the members of the known one that
  vote without holding it must be at most f, or fewer than the holders. The genuine configuration is the known one, or the last that a chain of quorums and of f + 1 promises reaches.
  It uses `Describe`, which 770dcd6 answers. No supervisor signature counts in it.
- Health does not count members in an unlearned configuration as passing.

Three more of the same kind showed on reading. The first half of a split displaced the parent, which the second half needed: the parent stays as an anchor. A recovery in progress never
announced itself, because its new members could not verify it. And a countersigned recovery was described with its revoked order, so no later candidate could verify it.

**Rejected.** Replacing the nested bases covers only the third trigger, and fails once the arbiter has moved on. Letting the members of the claimed configuration vouch lets the
thief choose the witnesses. Relearning the ring before the revocation spreads accepts the revoked signature.

**Limit.** A copy whose members have all rotated out, or the key alone, holds nothing that tells the real group from a thief's. The operator must accept the old key until the ring is
relearned. `ring status` says so, and the manual has the steps, also for an operator who has already run `retire`.

**Tests.** `TestSignaturesWaitForTheSupervisorsDisk`, `TestRangeReturnsAfterRevocation`, `TestRecoveredGroupAdmitsMembersAfterRevocation`, `TestBothHalvesOfASplitReturnAfterRevocation`,
`TestRevokedSignatureProvesNoRival`, `TestDirectoryWithoutCurrentMembersNeedsTheOldKeyOnce`, `TestRangeWhoseMembersVoteInAnUnknownConfigurationIsNotOK`.

**Cost.** One commit before each countersignature and list, and none of either while the supervisor's disk fails. A confirmation fetches two descriptions from each member.
