# A burst of honest connections was closed after the fix of N36

**Found by** a model tester of that fix, on real processes.

**Symptom.** Of 6,000 simultaneous API connections with the token, 1,904 were closed unanswered, and 36 of 100 to the metrics port.

**Cause.** A full listener evicted a connection of any age, before its client could send. The metrics port allowed fewer connections than it can answer.

**Fix.** A full API listener accepts no further connection until one is released, or the oldest is 5 s old. With 1 s, 839 of the 6,000 were still closed.
The metrics port allows 200, which it can answer within its write timeout, and still evicts at once, so idle connections delay no health check.

**Cost.** A local program that holds 4,096 idle connections delays a new one by about 5 s. A flood of complete requests for one monitoring path delays a check of that path by up to 20 s, not 6 s.

**Test.** `TestBurstOfConnectionsEvictsNoNewOne`.
