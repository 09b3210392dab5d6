# N33, J10: an edit of an outdated network file reinstated a revoked key

**Found by** a model tester on real processes. On the machine of the root key, which has no supervisor directory, `pollen network update` signed a file from before a key replacement. Its revision was the highest, so the whole network trusted the revoked key again.

**Cause.** The editor knew of later changes only from a local supervisor's directory.

**Fix.** Only the root key makes revisions, so the newest one stays with it: each edit also writes `ROOT_KEY.signed.toml`, and starts from that if it is newer.

| Rejected option | Why |
|---|---|
| Ask the running network | The key's machine should be offline, and silence proves nothing |
| Each update names its base, and a process refuses a fork | A process that has missed a revision accepts the fork, and then refuses the right line for good |

**What remains.** A root key that was copied without that file, or whose directory is read-only, has no such memory. Nor has one whose last edit was by 078f0318.

**Tests.** `TestEditOnTheMachineOfTheRootKeyReinstatesNoRevokedKey`. `TestUpdateRefusesAFileFromBeforeAReplacement` now deletes the copy first, since the edit would otherwise succeed with the right keys.
