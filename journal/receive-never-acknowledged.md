# N55: `ReceiveEntries` never drained a backlog that outlasted its deadline

**Found by** two model testers, in Go and JavaScript. Each call handled the same first entries, and removed none.

**Cause.** The only acknowledgement followed the last handler, with the expired context. A listing that timed out left no time either.

**Fix.** Handled entries are acknowledged every second while the handlers go on, and no handler starts after the deadline. The listing gets half of a set timeout, and the rest only if it has no entry by then.
A last acknowledgement after the deadline would repeat fewer entries, but a set timeout covers the whole call.

**Cost.** The entries of about the last second before a deadline are handled again. Each acknowledgement lists the inbox. In JavaScript, `timeoutMs` now covers the handlers too, as documented.

**Tests.** `TestReceiveEntriesAcknowledgesWhileItsHandlerRuns`, `TestCallsWithADeadlineDrainABacklog`, and JavaScript's "drains a backlog that outlasts the timeout or the signal of each call".

## A regression of that fix: synchronous and slow handlers

**Found by** a model tester. With a synchronous JavaScript handler of 1 s and `timeoutMs: 5000`, each call handled the same entries and removed none. Without a timeout, handlers of 2 s made the call fail.
In both languages, a first handler that ended in the last interval before the deadline (9.2 s of 10 s) was never acknowledged.

**Cause.** An acknowledgement got one turn of the event loop for each handler, and needs many, so it timed out before it was sent. Its IDs were then dropped. And an acknowledgement started only on a tick, the next of which was the deadline.

**Fix.** An overdue acknowledgement starts as soon as a handler ends, in both languages. In JavaScript, the next handler waits for it, for at most half an interval: an unbounded wait would stop the handlers during a rotation.
The IDs of a failed acknowledgement join the next one, and only a failure after the last handler is reported.

**Cost.** JavaScript's handlers pause for each acknowledgement, at most 0.5 s in each second.

**Tests.** `TestHandlerThatEndsInTheLastIntervalIsAcknowledged` and `clients/js/test/receive.test.js`, both in virtual time. All four cases failed before the fix.
The tester's script and its control pass, and handlers of 4.8 s of 5 s and 9.2 s of 10 s remove one entry in each call.

## One handler that outlasts the timeout

If one handler and its acknowledgement did not fit into the timeout (6 s of 5 s), each call handled the same entry, reported the timeout and removed nothing.

**Fix.** A client remembers the entries that it has handled until their acknowledgement succeeds. Its next call acknowledges those first, and does not handle them again.

| Option | Verdict |
|---|---|
| Acknowledge after the deadline, and then return | Breaks the rule that a set timeout covers the whole call |
| Acknowledge in the background | The next call lists the entry before it is removed, so each is handled twice |
| **Leave the acknowledgement to the next call** | Built. It also ends the repetition of the entries of the last second |

**Cost.** Go remembers up to 4,096 IDs. A program that opens a new client for each call still needs a timeout above the time of one handler.

**Tests.** `TestHandlersThatOutlastTheTimeoutDrainAnInbox`, and JavaScript's "drains an inbox whose handlers each outlast the timeout".
