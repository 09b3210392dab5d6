// Package promises checks docs/guarantees.md from outside. Its tests import no other package of
// this module: they run the built programs, inject faults with signals and file operations, record
// what clients send and receive, and check that history.
//
// POLLEN_PROMISE_ROUNDS sets the number of passes over the faults, 1 by default. POLLEN_PROMISE_DIR
// names a directory that keeps the history and the logs of the run.
package promises
