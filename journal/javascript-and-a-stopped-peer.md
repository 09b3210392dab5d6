# Two JavaScript calls mishandled a peer that stops

**Found by** a model tester of the clients, by reading. Both tests failed before their fixes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| An idempotent `update` ended at an unknown outcome if its peer restarted | `connection` did not count as transient | It reads again until the peer is back, or the timeout ends | "continues an idempotent update across a restart of its peer" |
| A watch reported a paused peer after 60.5 s | The 5 s for a restart began after a silence of 30 s, and the next attempt took another 30 s | A silence is reported at once | "a watch reports a paused peer after one silence" |
