# Puts that waited behind abandoned ballots blocked other names

**Found by** a model tester of writes. A fast device left ballots of 12 names without records. Another device's conditional puts of those names waited for its clock, and its plain puts of other names took 5 to 8 s instead of 0.02 s.

**Cause.** A put held its share of the write window during that wait, and during its backoff after a lost ballot. The backoff was also a multiple of an attempt that included the wait.

**Fix.** A put leaves the window for each such delay, and queues again. The attempt counts from there.

**Test.** `TestPutsThatWaitBehindAbandonedBallotsBlockNoOtherName` failed before. In the tester's script the plain puts take 0.02 s, or 3.52 s with certified reads.

**Cost.** A put that waits goes to the end of its owner's queue each time. The conditional puts still wait: with certified reads and a slow clock, 9 of the 12 missed their timeout of 10 s, where all had before.
