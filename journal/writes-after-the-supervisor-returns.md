# Writes are refused for minutes after the supervisor returns (K21)

A scenario run found it. A group that has replaced over 32 members from one list refuses writes until its next list, and a restarted supervisor signs none for half a lease, because colluders would register first.
A model developer measured about 5 minutes 45 s from the restart to the first saved write, in a group of 16 on virtual time.

It stays open. Both rules keep colluders out of the groups, so neither was shortened. Test: `TestKnownBugWritesAreRefusedAfterTheSupervisorHasReturned`.
