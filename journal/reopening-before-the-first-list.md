# After a key revocation, a reopening discarded a recoverable range

**Found by** a model tester of the operator's tools. It restored a ring of 32 groups with the key replacement. `ring recover` failed twice for a group with few survivors, and `ring reopen` was accepted as the registry had refilled, seconds before a recovery was possible.

**Cause.** The revocation removes every candidate list, and the supervisor signs none during its refill, so the survivors could plan no recovery. That counted as a failed attempt. The first lists are then spread over up to 7.5 minutes.

**Fix.** An attempt counts only once this process has signed a list for the group, and both commands say what they wait for. An unavailable group gets its first list at once. `TestRecoveryThatLacksAListPermitsNoReopening` fails without the fix.

**Cost.** After any restart of the supervisor, the operator repeats the recovery once the refill has ended, before a reopening is possible.

**What remains.** The recovery still waits for the refill, 5 minutes (`TestMajorityIsRecoveredWithinAMinuteAfterARevocation`, expected to fail). An earlier list would favour the colluders, who register first, and the thief may have signed the lists that the members hold.
