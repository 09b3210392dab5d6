# One unavailable address fails the rest of a long JavaScript batch

A model tester of clients found it. `getBatch` sent its requests of 1,000 addresses one after another, and one with an unavailable address used up the deadline.

My first fix ran the requests concurrently. Another model tester showed that 12,000 addresses then made the peer's other calls time out. So the requests run one at a time, each with an
equal share of the remaining time, and one more share is kept to repeat the unavailable addresses. A request that the peer answers with 503 makes only its own addresses unavailable.

Tests: "reads the rest of a batch while one of its requests waits" and "leaves its peer capacity for other calls during a long batch" in clients/js/test/client.test.js.
