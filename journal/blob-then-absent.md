# A client returns a blob, and later "not found" (U22)

A model tester of histories found it. A failed write left a blob on one member, a client read it, the member crashed, and after 600 other reads the client reported it absent.

A live blob had no minimum version, only a place among 512 cached records. It has a minimum version like any other key, so the later read returns the blob or "unavailable".
Keeping the blob too would avoid "unavailable", but 128 large values would then hold 128 MiB.

Test: `TestReturnedBlobIsNeverAbsentLater`. Cost: blobs count among the 32,768 keys for which reads are monotonic.
