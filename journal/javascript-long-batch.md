# One unavailable address fails the rest of a long JavaScript batch

A model tester of clients found it. `getBatch` sent its requests of 1,000 addresses one after another, and one with an unavailable address used up the deadline.

The requests run concurrently, and one that the peer answers with 503 makes only its own addresses unavailable. The peer runs 16 such requests at a time, so
beyond 16,000 addresses an unavailable range can still delay others.

Test: "reads the rest of a batch while one of its requests waits" in clients/js/test/client.test.js.
