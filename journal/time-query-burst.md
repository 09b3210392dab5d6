# A burst of writes with an expiry crashes the client

A model tester found it while attacking the fix of [expired lifetimes](lifetime-saved-expired.md): 1,000 concurrent publishes with an expiry crashed the peer.

There were two causes. That fix gave each write its own time query, and those of a publish start before the write queue admits it. They filled the table of calls. And the congestion
probe read the request of a ping that the full table had refused, which was nil in 770dcd6 too.

Writes share their time queries: each takes the first result of a query that began after it. At most four recent ones run. Any group's time will do, but a write whose shared query stalls starts
one in its own group, so a dead range delays it by half a second. Putting the queries under the write window would have left 250 of them at a time.

The same tester saw 400 concurrent calls with a lifetime repeat their queries until the timeout, because those queries kept each other slower than 2 s. Sharing ends that too.

A later model tester found that 15 writes a second to a dead range starved the others, because a newer query there always seemed about to serve them. A write asks its own group after half a second
of its own wait (`TestStreamOfWritesToADeadRangeDoesNotStarveOtherTimeQueries`).

Tests: `TestConcurrentWritesShareTimeQueriesBesideADeadRange`, `TestProbeSurvivesAFullTableOfCalls`. Cost: in a burst, a write can wait for one more round trip.
