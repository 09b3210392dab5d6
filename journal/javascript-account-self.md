# C5 and C6: "self" named different things in JavaScript's account calls

**Found by** a model tester of the clients. `put` with `account: "self"` saved the value and failed with `invalid`, and `update` passed the value of another address to `change` (C5).
After a restart of the peer with another key, `listRecords("self")` and `getAccount("self")` gave `not_found` (C6).

**Cause.** The peer resolved "self" to its current account, the client's reads to the owner, and the check of the receipt not at all.

**Fix.** The client resolves it once, to the account of the owner that it has connected to. Those reads then no longer depend on the peer's key, and stay right after it changes, like `get("self/NAME")`. Writes still fail with `invalid`.

**Test.** "takes self for the account of the owner that it has connected to" failed before.
