package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
)

const (
	// deadlineCheckCount is the number of checks during a read's timeout.
	deadlineCheckCount = 12
	// latenessFactor is the ratio of the margin before a deadline to the longest delay of a check.
	latenessFactor = 8
)

// startDeadlineChecks calls onExpiry in the last third of timeout if the process waits so long for the processor
// that it could not report a later result in time.
func (c *Client) startDeadlineChecks(key keyspace.Key, timeout time.Duration, onExpiry func(error)) env.Cancel {
	var cancel env.Cancel
	var checkDeadline func()
	deadline, interval := c.env.Now()+timeout, timeout/deadlineCheckCount
	dueAt, maxLateness := c.env.Now()+interval, time.Duration(0)
	checkDeadline = func() {
		// The retry delay follows an average, which soon forgets one long wait.
		maxLateness, dueAt = max(maxLateness, c.env.Now()-dueAt), c.env.Now()+interval
		margin := min(max(c.transport.GetRetryDelay(), latenessFactor*maxLateness), timeout/3)
		switch remaining := deadline - c.env.Now(); {
		case remaining > 0 && remaining <= margin:
			onExpiry(fmt.Errorf("%w: key %.8s: the processor is too busy for an answer within %s", ErrUnavailable, key, timeout))
		case remaining > interval:
			cancel = c.env.After(interval, checkDeadline)
		}
	}
	cancel = c.env.After(interval, checkDeadline)
	return func() { cancel() }
}
