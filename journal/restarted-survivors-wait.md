# Restarted survivors of a recovery refuse writes in a supervisor outage

**Found by** a model tester of the core, on real processes. It stays open.

**Cause.** A restarted member acknowledges no write until the supervisor, or more than f members that accept writes, show that its range was not replaced. Partial voters do not count. If at most f survivors keep running,
the others wait for the supervisor or for the newcomers' copies. Reads continue.

**Not tried,** for lack of time. Counting partial voters is not obviously safe: the newcomers of a recovery never wait, even if its survivors have just returned to a range that was reopened.

**Test.** `TestKnownBugRestartedSurvivorsRefuseWritesUntilTheSupervisorOrACopyEndsTheirWait` is an expected failure.
