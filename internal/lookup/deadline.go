package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
)

const (
	// deadlineCheckCount is the number of checks after the first third of a read's timeout.
	deadlineCheckCount = 8
	// marginFactor is the ratio of the margin before a deadline to the longest recent wait for the processor.
	marginFactor = 8
	// Shorter waits than minStarvation end no read, and shorter ones than minServedStarvation none of a client that gets answers.
	minStarvation       = 300 * time.Millisecond
	minServedStarvation = 800 * time.Millisecond
)

// startDeadlineChecks calls onExpiry after the first third of the timeout in options, if the process waits so long
// for the processor that it could not report a later result in time.
func (c *Client) startDeadlineChecks(key keyspace.Key, options GetOptions, onExpiry func(error)) env.Cancel {
	var cancel env.Cancel
	var checkDeadline func()
	timeout := resolveTimeout(options.Timeout)
	deadline, interval := c.env.Now()+timeout-options.Elapsed, max(timeout*2/3/deadlineCheckCount, time.Millisecond)
	dueAt, delay := c.env.Now()+max(timeout/3-options.Elapsed, 0), options.Elapsed
	checkDeadline = func() {
		// The timers of a backlogged event loop are late, even if no datagram has waited.
		delay = max(delay, c.env.Now()-dueAt, c.transport.GetPeakProcessorDelay())
		isStarved := delay >= minServedStarvation || delay >= minStarvation && !env.IsRecent(c.readSucceededAt, c.env.Now(), timeout/4)
		switch remaining := deadline - c.env.Now(); {
		case isStarved && remaining > 0 && remaining <= marginFactor*delay:
			onExpiry(fmt.Errorf("%w: key %.8s: the processor is too busy for an answer within %s", ErrUnavailable, key, timeout))
		case remaining > interval:
			dueAt, cancel = c.env.Now()+interval, c.env.After(interval, checkDeadline)
		}
	}
	cancel = c.env.After(dueAt-c.env.Now(), checkDeadline)
	return func() { cancel() }
}
