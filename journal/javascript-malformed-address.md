# One malformed address failed a whole JavaScript batch

**Found by** a model tester of clients. `getBatch` promises that each address succeeds or fails by itself, but one with a malformed owner rejected the call.

**Cause.** The HTTP API refuses a request with such an address, and the client passed that on.

**Fix.** The client checks each address, gives a malformed one the outcome `invalid`, and sends the others.

**Test.** "fails only the malformed addresses of a batch" in clients/js/test/client.test.js. It fails without the check.
