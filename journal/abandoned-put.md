# An abandoned put is signed after its caller saw it fail

A model tester of clients found it in two forms. The peer stalled, and the application gave up on its puts and closed their connections. When the peer
resumed, it signed them with a sequence from that moment. They replaced a deletion that another device had saved meanwhile, or the same client's next put.

The closed connection did cancel the put, but through three goroutines, which raced with votes that already waited in the socket buffer.

A put checks for cancellation on the event loop, after it has chosen its sequence. For an HTTP request, that check asks the kernel whether the client has closed the
connection. So either the put is not sent, or its sequence is from before the failure. Taking the clock at the start of the put would not cover a request that
waited in the socket, and a reservation by the JavaScript client would not cover other HTTP clients.

Tests: `TestPutIsNotSentOnceItsCallerHasGivenUp`, `TestClosedConnectionCancelsAWriteWithoutARead`. The check for Windows is compiled, but has not run.
Cost: one system call for each put.
