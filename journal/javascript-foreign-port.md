# The JavaScript client believes another program (U23)

Model testers of clients and of field conditions found two cases.

- With the peer stopped and another HTTP server on its port, the client sent that server the token, ended a watch for good, and reported a large value as saved.
- After the peer had restarted with a new owner key, the client wrote as the new owner and read "self" as the old one.

## Fix

The client accepted any response, and kept the owner from `connect`. On each new connection it sends a challenge without the token, and the peer answers with an HMAC
under the token. Checking once for each client would not do, because the port can change hands between two requests. The HMAC covers the peer's port, or else the other
program could relay the challenge to the restarted peer. A client that is given a URL may use a tunnel, so it does not compare the port.

The client recomputes the hash or blob address of each receipt. Its requests name the network and, if the peer signs, the owner, and the peer refuses a mismatch before
it writes. Checking only the receipt would have left a record under the new owner.

The command line had the same mistake, also with the supervisor's token, and makes the same exchange.

Tests: "sends nothing to another program on the port of its peer", "refuses to write as another owner than the one that it reads" and "verifies each receipt" in
clients/js/test/client.test.js; `TestClientSendsTheTokenOnlyToItsDaemon`, `TestRequestForAnotherIdentityIsRefused`.

## Cost

One more loopback round trip for each connection. The client and the commands `status`, `set` and `ring` refuse a daemon of 770dcd6, so upgrade the daemon first.
