# Stale certified reads after a pause (U9, K7)

**Found by** a model tester of clocks, on real processes. The case with colluders (K7) was a documented risk of 8 in a million reads.

**Symptom.** One host ran 21 of 64 members and 12 readers, and paused with all its clocks for 10 s. The other 43 saved a put. After the resume, and before the
uplink returned, 2 or 3 of the 12 readers returned the old value. Nobody colluded.

**Cause.** A reader accepted 7 confirmations from a secret sample of 16 witnesses. The sample's size came from a probability argument about independent
colluders. Pauses are not independent: a fifth of the readers had 7 witnesses on their own host, and a paused monitor served its old certificate.

**Fix.** All members of one group are witnesses, and a reader needs f + 1 confirmations, plus one for each objection. That includes an honest member with a running clock
in any proven configuration, so the secret sample is gone. `spec/certificate.pml` has the variants `WEAK_FEW_WITNESSES` and `WEAK_EXTRA_PAUSED_WITNESS`.

**Tests.** `TestPausedWitnessesWithinTheFaultLimitCannotConfirm` pauses 21 members; without the fix, 4 of its 16 readers are stale. In the tester's script, all 12 readers get "unavailable".

**Cost.** No format changes. A lookup that shares its check with no other takes 71 datagrams instead of 31, against 99 for a quorum read (simulated, `reference.toml`
with two groups, one seed). A burst still shares one check. The scale test had demanded fewer datagrams than members; it compares with measured quorum reads instead.

**What remains.** With 22 members of one group paused or colluding, a reader that paused with them is stale:
`TestPausedWitnessesBeyondTheFaultLimitCannotConfirm` is an expected failure. To that reader, the run equals one without the pause, in which the other 42 are slow.
Only more confirmations raise the limit, and 43 from the key's group are a quorum read. So [those are the default](default-read.md).
