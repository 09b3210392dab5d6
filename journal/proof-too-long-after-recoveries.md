# A recovery could make a proof that nobody can decode

**Found by** a model tester of the core, by reading. A model developer reproduced it on virtual time; nobody has on real processes.

**How it showed.** In a long supervisor outage, a group's proof had reached its 62 steps. Its third recovery after that never became active, and the survivors failed to start: `read state "group/membership/…": malformed encoding: length over limit`.

**Cause.** Only ordinary epochs checked the length of the proof. A recovery always added its step, and the encoder checks no limit, so the survivors stored and sent 65 steps.
A step also holds the arbiter's proof, so the description could exceed the 128 KiB of a message.

**Fix.** The survivors build no proof that exceeds either limit. They keep their promises, and prove the recovery once the supervisor has countersigned the stalled configuration.

**Test.** `TestRecoveryWaitsForACountersignatureIfItsProofWouldBeTooLong` fails without the fix. It covers the limit on steps, not that on bytes.

**Cost.** The range is unavailable until the supervisor returns. A store that already holds such a proof still does not open.
