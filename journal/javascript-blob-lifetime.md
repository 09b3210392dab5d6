# JavaScript reported a blob as saved after its lifetime

**Found by** a model tester of clients, on real processes. After an outage of 4 s, `putBlob` and `putLargeValue` with a lifetime of 2 s succeeded, and nobody could read the result. Go and HTTP failed instead.

**Cause.** The client turns the lifetime into an absolute expiry for the address, so the peer did not know that it stood for a lifetime. A large value checked a local clock, and only between its blobs.

**Fix.** The blob routes take `?if_expired=fail`, [like a signed record](lifetime-saved-expired.md). That replaces the local check.

**Test.** "fails a blob or a large value that outlasts its lifetime" in clients/js/test/client.test.js.

The same wrong answer remained [in the commit wait](lifetime-in-commit-wait.md).

A blob with a lifetime also [depended on a second range](blob-time-query.md).
