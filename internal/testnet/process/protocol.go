package process

import (
	"log/slog"
	"time"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/link"
)

// The runner and a child exchange gob streams: a launch and then commands on the child's standard
// input, and reports on its standard output.

// launch is everything that a child needs to start.
type launch struct {
	Setup  *driver.Setup
	Spec   driver.ProcessSpec
	Origin clockOrigin
	// BasePort is the port of the real sockets of this network.
	BasePort      uint16
	DataDirectory string
	IsDiskFull    bool
	LogLevel      slog.Level
}

type commandKind uint8

const (
	commandRequest commandKind = iota
	commandSetConditions
	commandSetClockOffset
	commandSetPreloading
	commandStartAttack
	// commandPause prepares the child for SIGSTOP. The child confirms it with report.IsPaused.
	commandPause
	commandResume
	commandLeave
)

// command holds the field that its Kind uses.
type command struct {
	Kind    commandKind
	Request driver.Request
	// SentAt is the network time at which the timeout of Request began.
	SentAt        time.Duration
	Conditions    link.Conditions
	ClockOffset   time.Duration
	IsPreloading  bool
	StoppedClocks driver.StoppedClocks
}

// report has exactly one field set.
type report struct {
	Reply    *driver.Reply
	IsPaused bool
	// Failure is the reason for which the child is about to exit.
	Failure string
}
