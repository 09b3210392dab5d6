package main

import (
	"errors"
	"fmt"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"pollen.example/pollen"
	"pollen.example/pollen/peer"
)

// The exit codes besides 0.
const (
	exitError       = 1
	exitUsage       = 2
	exitNotFound    = 3
	exitUnavailable = 4
	// exitPreconditionFailed means that --if-version or --if-absent has refused a write.
	exitPreconditionFailed = 5
	// exitOutputFailed means that the change of a command is saved, and that a later step has failed.
	exitOutputFailed = 6
)

// commandError is an error with an exit code and the user's next step.
type commandError struct {
	error

	exitCode int
	hint     string
}

func (e *commandError) Unwrap() error { return e.error }

// addHint attaches hint to err if err matches cause.
func addHint(err, cause error, hint string) error {
	if errors.Is(err, cause) {
		return &commandError{err, exitError, hint}
	}
	return err
}

// markSaved returns err, which may be nil, as the failure of a step after a saved change.
func markSaved(err error) error {
	if err == nil {
		return nil
	}
	return &commandError{fmt.Errorf("the change is saved, but its result was not written: %w", err), exitOutputFailed, "do not repeat the change"}
}

// reportSaved runs printResult after a saved change. A closed pipe is then an error, and does not end the process.
func reportSaved(printResult func() error) error {
	signal.Ignore(syscall.SIGPIPE)
	return markSaved(printResult())
}

func newUsageError(err error) error {
	command := "pollen"
	if invalid, ok := errors.AsType[*kong.ParseError](err); ok && invalid.Context != nil && invalid.Context.Selected() != nil {
		command = invalid.Context.Selected().FullPath()
	}
	return &commandError{err, exitUsage, fmt.Sprintf("run \"%s --help\"", command)}
}

// knownCauses classifies the errors of the library. The first match applies.
var knownCauses = []commandError{
	{pollen.ErrPreconditionFailed, exitPreconditionFailed, "nothing was written; read the record again, and repeat the change"},
	{pollen.ErrNotFound, exitNotFound, ""},
	{pollen.ErrRevoked, exitError, "use another name or a new key"},
	{pollen.ErrReopened, exitUnavailable, "the owner must write this record again"},
	{pollen.ErrUnavailable, exitUnavailable, `no quorum answered in time; try again, or find the cause with "pollen status" and "pollen get --trace"`},
	{pollen.ErrInvalid, exitUsage, ""},
	{pollen.ErrValueTooLarge, exitError, `"pollen large put" saves up to 1 MiB, and a record can hold the address that it prints`},
	{pollen.ErrQuota, exitError, "the inbox, or the group of this record, is full; try again later"},
	{peer.ErrLocked, exitError, "stop that daemon, or give each one its own --data-dir"},
	{syscall.EADDRINUSE, exitError, "stop the program on that port, or choose another with --listen or --api-listen"},
}

// reportError prints err with its hint and returns the exit code.
func reportError(err error) int {
	classified := classifyError(err)
	printProgress("pollen: %s", strings.ReplaceAll(err.Error(), "\n", "\n        "))
	if errors.Is(err, pollen.ErrOutcomeUnknown) {
		classified.hint = "the write may still take effect; repeat it only if it does no harm twice"
	}
	if errors.Is(err, pollen.ErrSignerRevoked) {
		classified.hint = "write the name with a current device of the account"
	}
	if classified.hint != "" {
		printProgress("hint: %s", classified.hint)
	}
	return classified.exitCode
}

func classifyError(err error) commandError {
	if classified, ok := errors.AsType[*commandError](err); ok {
		return *classified
	}
	for _, cause := range knownCauses {
		if errors.Is(err, cause.error) {
			return cause
		}
	}
	return commandError{exitCode: exitError}
}
