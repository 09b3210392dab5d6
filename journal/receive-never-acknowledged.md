# N55: `ReceiveEntries` never drained a backlog that outlasted its deadline

**Found by** two model testers, in Go and JavaScript. Each call handled the same first entries, and removed none.

**Cause.** The only acknowledgement followed the last handler, with the expired context. A listing that timed out left no time either.

**Fix.** Handled entries are acknowledged every second while the handlers go on, and no handler starts after the deadline. The listing gets half of a set timeout, and the rest only if it has no entry by then.
A last acknowledgement after the deadline would repeat fewer entries, but a set timeout covers the whole call.

**Cost.** The entries of about the last second before a deadline are handled again. Each acknowledgement lists the inbox. In JavaScript, `timeoutMs` now covers the handlers too, as documented.

**Tests.** `TestReceiveEntriesAcknowledgesWhileItsHandlerRuns`, `TestCallsWithADeadlineDrainABacklog`, and JavaScript's "drains a backlog that outlasts the timeout or the signal of each call".
