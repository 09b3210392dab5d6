// Package promises checks docs/guarantees.md from outside. Its tests import no other package of
// this module: they run the built programs, inject faults with signals, file operations and a relay, record
// what clients send and receive, and check that history.
//
// POLLEN_PROMISE_ROUNDS sets the number of passes over the faults, 1 by default. POLLEN_PROMISE_DIR
// names a directory that keeps the history and the logs of the run.
//
// POLLEN_PROMISE_PRODUCTION, set to any value, enables a longer test. It
// has groups of 64, the timing of production and losses beyond f, and also drives the Go and JavaScript
// clients, through the programs in testdata. It needs Linux and Node.js.
package promises
