# A member of a thief's group used its revoked route again

**Found by** a model tester of the operator's tools, as a lead. A model developer reproduced it on virtual time.

**Symptom.** A peer had taken a slot in a configuration that a stolen supervisor key had signed. After the revocation and a restart, its lookups went to that group, and reported saved keys as not found.

**Cause.** A revocation drops routes, but memberships stay, since genuine groups must survive it. Each membership handed its stored proof to the router unverified, at a restart or with its next epoch.

**Fix.** A proof that lacks the current key's signature is verified before it becomes a route.

**Test.** `TestRestartedMemberOfAForgedGroupDoesNotUseItsRevokedRoute` fails without the fix.

**Cost.** One signature check for each new proof of a peer's own groups. After a revocation, a restarted member has no route to its own range until that is countersigned, like a running one.
