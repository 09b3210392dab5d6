package lookup

import (
	"time"

	"pollen.example/pollen/internal/base/env"
)

// maxTransferTime limits an operation whose timeout counts from its latest progress, which faulty members could keep up.
const maxTransferTime = 15 * time.Minute

// transferDeadline is the end of an operation on many records. The default timeout counts from the latest progress, and any
// other from the start.
type transferDeadline struct {
	env       env.Env
	at, limit time.Duration
}

func (c *Client) newTransferDeadline(timeout time.Duration) transferDeadline {
	d := transferDeadline{env: c.env, at: c.computeDeadline(timeout), limit: c.computeDeadline(timeout)}
	if timeout == 0 {
		d.limit = c.computeDeadline(maxTransferTime)
	}
	return d
}

func (d *transferDeadline) noteProgress() { d.at = max(d.at, min(d.env.Now()+DefaultTimeout, d.limit)) }
