# Restored spares refused to join the recovery of a restored minority

**Found by** a model tester of restores. Each group of a ring had backups of only 22 in 64 members, and all spares were restored and accepted. `ring recover` never succeeded.

**Cause.** An accepted spare ignored every invitation until a majority of some group had confirmed the restore, and no group had one. The operator's command confirms only members.

**Fix.** The spare also accepts the invitations of members that have confirmed its token. An honest member invites only after its own confirmation, and a copy needs more than f inviters.

**Test.** `TestRestoredSparesJoinTheRecoveryOfRestoredMinorities` fails without the fix. Its first version passed, because the survivors of one group filled the other.

**Cost.** None. A spare asks only the group of one range for confirmations, so it helps no other until that one is recovered.
