# C7: a JavaScript batch gave up on addresses that it had not read

**Found by** a model tester of the clients. If the first 1,000 addresses of a `getBatch` were in a stalled range, all later ones were "unavailable".

**Cause.** One request without an answer ended the call.

**Fix.** After such a request, all waiting addresses share one more default timeout, and the batch goes on if any is answered. A full timeout for each request would take 10 s for every 1,000 addresses while offline.

**Cost.** Offline, a batch of over 1,000 addresses fails after 20 s instead of 10.

**Test.** "reads the rest of a batch after a request without any answer" failed before.
