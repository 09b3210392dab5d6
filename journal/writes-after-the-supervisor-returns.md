# Writes are refused for minutes after the supervisor returns (K21)

A scenario run found it. A group that has replaced over 32 members from one list refuses writes until its next list, and a restarted supervisor signs none for half a lease, because colluders would register first.
A model developer measured about 5 minutes 45 s from the restart to the first saved write, in a group of 16 on virtual time.

It stays open. Both rules keep colluders out of the groups, so neither was shortened. Peers retry every 200 s, which is the rate that a supervisor of 300,000 sustains, so even an exact test for a full registry
would save at most a third of the wait. Faster retries in small rings were considered and not built: the same wait keeps a partial registry from shrinking their groups. Test: `TestKnownBugWritesAreRefusedAfterTheSupervisorHasReturned`.

A model tester saw a wider trigger twice in one run: a restart of a few seconds pauses the lists too, and recoveries in that pause exhausted a list. Writes were refused for about 4 minutes.
