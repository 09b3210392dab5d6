# T23: lookups timed out with "no query sent" after a range had recovered

**Found by** the [production promise check](production-check-after-the-fixes.md), which left no trace. Two causes give its symptom in virtual time. We cannot say which of them that run met.

**How it showed.** After a reset and the crash of ten members, all five lookups of one client in that range timed out after 30 s, three of them without a query.

**Cause.** Rounds that fail while a member's pong shows a wait for the processor count as overload. The read window then runs one round at a time, with pauses of up to 8 s, and the read that has just failed is the newest late one, so it gets each turn.
Two things kept the pause after its cause had gone:

1. Only a pong ends a pause early, and the window pinged a random monitor every 2 s. With a third of them dead, five pings in a row went unanswered.
2. A new configuration did not end it. The waiting reads started one for each pause.

**Fix.** The window skips monitors that have not answered its ping, but never more than half of them, so that a colluder cannot become the only source. A newer configuration of the range ends the pauses, [later only if it ends an outage](epoch-ended-the-pauses-of-clients.md). The capacity still grows from one.

**Cost.** An overloaded group meets one early round from each pausing client after a reconfiguration.

**Not covered.** If the members of the same configuration stay over 80% busy after an outage, the pause still ends only with successes.

**Tests.** `TestPausingWindowPingsADeadMonitorOnce` and `TestNewConfigurationEndsThePauseOfTheReadWindow` fail without the fixes. `TestClientWithALossyLinkResumesSoonAfterALongStall` failed on 6 of 80 seeds by the first cause, and now on none. The production check was not repeated.
