# A test of the outage wait passes only on some seeds (K41)

**Found by** a model developer, whose change of the write path moved the random draws.

**Symptom.** `TestManyMembersThatReturnBeforeAnyCopyEndsKeepTheirSlots/safe_quorum` fails on 7 of 12 other seeds at df7f983. In one such run, three members paused at about 64 s. Learners started at 87 and 89 s, and
the group decided a successor at 96 s, although it should have waited for the copies.

**Likely cause, by reading.** `reviewOutage` needs three suspects that nobody has reported yet. Suspicions begin up to a heartbeat apart, so the first is reported alone, and two remain.

**Open.** We changed neither the wait, the test nor its seed. It holds back the fix for a [write after a pause](failed-write-order.md), which is the revert of e634acb.
