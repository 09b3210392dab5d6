# T20, T21, T24: the campaign excused too much, and its seeds depended on the build

**Found by** a model that audited the tests.

**T20.** The monitor assumed that every recovery has a bare majority of survivors. With 2 colluders of 7 or 3 of 10, any recovery then excused all later wrong answers of its range.
Now it looks at the real ones. A recovery is outside the assumptions only if an honest member has finished its takeover from at most f honest sources, which `group.Status.Survivors` shows,
or if the recovery is proven while at most f honest members have promised. Both still need more faulty members than a bare majority tolerates, so a threshold that is too low stays a defect.
We rejected the promises in the proof as the measure: a certificate takes the lowest slots, which the colluders hold.

The excuse still lasts for the rest of the run, because a lost write stays lost, and later conditional writes can build on the loss.

**T21.** A weakened or shrunk group went through the function that applies excuses, against the package's own rule. It is now always a failure.

**T24.** Simulated peers advertised the version of the program, whose length changed the size of registrations, and so the trace. Only the daemon passes a version now.

**Tests.** `TestRecoveryIsExcusedOnlyByItsRealSurvivors`, `TestNoBrokenAssumptionExcusesAWeakenedGroup`.

**A replayed seed is gone.** With the fixes of N10, N15, N28 and N29, seed 7008564 takes another course, and no longer shows its slow reset. Nothing suggests that the cause is fixed, so it stays a known issue, and needs a scripted test.
