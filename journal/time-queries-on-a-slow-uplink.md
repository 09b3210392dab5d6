# Writes with a lifetime never finished on a slow uplink

**Found by** a model tester of clients, on real processes. With `--upload-limit 8000` in a group of 64, four concurrent JavaScript blobs with a lifetime of an hour all failed, even after 60 s. 770dcd6 saved them in 3.2 s.

**Cause.** A time query costs about 4 kB. The next-sequence call and large values repeated every query that took over 2 s, whatever the lifetime, and the repetitions kept the uplink's queue above 2 s.

**Fix.** They follow the rule of a put: the votes may be as old as an eighth of the lifetime. Such a result is too early, never too late, and is not kept for watches.

The four blobs then took 15 s, because each asked three ranges. So the JavaScript blobs of one tick with one lifetime share their query.

**Tests.** `TestLongLifetimeAcceptsASlowTimeQuery`, and "shares the time query of concurrent blobs" in clients/js. In one run of the tester's script, no write failed. The 4 blobs took 6.4 s against 3.1 s with 770dcd6, and 16 puts with a key 22 s against 15 s.

**Open.** A lifetime of under 16 s, and `GetNetworkTime`, still need a query of at most 2 s (`TestKnownBugShortLifetimeGetsNoTimeOnASaturatedUplink`). A slower one could save a value that is about to expire.
