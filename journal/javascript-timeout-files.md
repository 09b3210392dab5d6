# A JavaScript call overruns its timeout while it reads the data directory

A model tester of clients found it: with Node's thread pool occupied, a call with a timeout of 500 ms took 5.1 s. The client read `api-url` and `api-token` before it
applied the timeout or the signal. That read is under the deadline, and the request gets the time that is left after it.

Two leads of the same tester are fixed too. A watch that the peer keeps ending, with 503 or an empty stream, reconnects and reports "unavailable". A large value fails once its
upload has outlasted its lifetime, in Go (`TestLargeValueThatOutlastsItsLifetimeFails`) and in JavaScript.

Tests, in clients/js/test/client.test.js: "applies the timeout and the signal to the files of the data directory", "reports a watch as unavailable if its peer keeps ending it" and
"fails a large value that outlasts its lifetime".
