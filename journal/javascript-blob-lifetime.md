# JavaScript reported a blob as saved after its lifetime

**Found by** a model tester of clients, on real processes. After an outage of 4 s, `putBlob` and `putLargeValue` with a lifetime of 2 s succeeded, and nobody could read the result. Go and HTTP failed instead.

**Cause.** The client turns the lifetime into an absolute expiry for the address, so the peer did not know that it stood for a lifetime. A large value checked a local clock, and only between its blobs.

**Fix.** The blob routes take `?if_expired=fail`, [like a signed record](lifetime-saved-expired.md). That replaces the local check.

**Test.** "fails a blob or a large value that outlasts its lifetime" in clients/js/test/client.test.js.

**Not changed.** With certified reads, a lifetime under 3.5 s ends during the commit wait, and the put succeeds. Its value was stored while it was live, watches and quorum reads can find it, and it expires on time.
An error would fail every such put of released programs, and a later expiry would break the lifetime for those who wait only until it is stored. The comment of `WithLifetime` had claimed more than the manual, and agrees with it.

**Open, not attempted.** In every interface, a blob with a lifetime asks one range for the time before its own is known, and fails if that is unavailable
(`TestKnownBugBlobWithALifetimeAsksAnUnavailableRangeForTheTime`). Any other range could answer.
