# A JavaScript revocation overtakes earlier puts

A model tester of clients found it: earlier puts failed as revoked, and later ones succeeded. `startRevoke` did not use the queue that orders the writes of a name. It does.

Test: "revokes a name in the order of the calls" in clients/js/test/client.test.js. Cost: a revocation waits for the client's earlier writes of its name, as in Go.
