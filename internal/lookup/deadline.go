package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
)

// deadlineCheckCount is the number of checks in the last third of a read's timeout.
const deadlineCheckCount = 4

// startDeadlineChecks calls onExpiry before the end of timeout if the process waits so long for the processor
// that it could not report a later result in time.
func (c *Client) startDeadlineChecks(key keyspace.Key, timeout time.Duration, onExpiry func(error)) env.Cancel {
	var cancel env.Cancel
	var checkDeadline func()
	deadline, interval := c.env.Now()+timeout, timeout/3/deadlineCheckCount
	checkDeadline = func() {
		switch remaining := deadline - c.env.Now(); {
		case remaining > 0 && c.transport.GetRetryDelay() >= remaining:
			onExpiry(fmt.Errorf("%w: key %.8s: the processor is too busy for an answer within %s", ErrUnavailable, key, timeout))
		case remaining > interval:
			cancel = c.env.After(interval, checkDeadline)
		}
	}
	cancel = c.env.After(timeout*2/3, checkDeadline)
	return func() { cancel() }
}
