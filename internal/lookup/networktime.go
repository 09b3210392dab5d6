package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup/collection"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
)

const (
	// maxClockOffsetAge limits the drift of a clockOffset, and the effect of a pause that stops all local clocks.
	maxClockOffsetAge = 10 * time.Minute
	// maxClockStep is the difference between the wall and the monotonic clock that shows a step or a suspend.
	maxClockStep = 500 * time.Millisecond
)

// clockOffset is the network time minus the local wall clock, which read wallTime at measuredAt.
type clockOffset struct {
	offset, measuredAt time.Duration
	wallTime           time.Time
}

// estimateNetworkTime applies the latest clockOffset, and reports whether that is still valid.
func (c *Client) estimateNetworkTime() (now time.Time, isRecent bool) {
	local, age := c.env.WallTime(), c.env.Now()-c.clockOffset.measuredAt
	return local.Add(c.clockOffset.offset), age <= maxClockOffsetAge && local.Sub(c.clockOffset.wallTime.Add(age)).Abs() <= maxClockStep
}

// GetNetworkTime passes the median time of a quorum of members to onDone, to within about a second.
// It asks the group of key unless it has a recent measurement.
func (c *Client) GetNetworkTime(key keyspace.Key, timeout time.Duration, onDone func(time.Time, error)) env.Cancel {
	if now, isRecent := c.estimateNetworkTime(); isRecent {
		return c.env.After(0, func() { onDone(now, nil) })
	}
	startedAt := c.env.Now()
	query := &clockQuery{deadline: message.DeadlineNow, isDecisive: func(t *collection.Tally) bool { return t.IsQuorum(t.Voted()) }}
	query.onDone = func() {
		// The votes are rounded down, and were cast during the query. A local clock that fits them is more exact.
		local := c.env.WallTime()
		minOffset := time.Unix(int64(min(query.decisive.FindMedianTime(), record.MaxExpiresAt)), 0).Sub(local)
		offset := max(minOffset, min(minOffset+time.Second+c.env.Now()-startedAt, 0))
		c.clockOffset = clockOffset{offset, c.env.Now(), local}
		onDone(local.Add(offset), nil)
	}
	query.ask(c, key, c.computeDeadline(timeout), nil)
	query.call.FailAtDeadline(func(err error) { onDone(time.Time{}, err) })
	return query.call.Stop
}

// isLiveAt reports whether r has an expiry time, and that is after now.
func isLiveAt(r *record.Record, now time.Time) bool { return r.ExpiresAt > uint64(max(now.Unix(), 0)) }

// checkExpiry fails if r is live by the local clock only. It would replace a value by an expired one.
func (c *Client) checkExpiry(r *record.Record, networkTime time.Time) error {
	if local := c.env.WallTime(); isLiveAt(r, local) && !isLiveAt(r, networkTime) {
		return fmt.Errorf("%w: record %q expired at %s, and the local clock is %s behind the network; set the clock, or give a lifetime",
			record.ErrInvalid, r.Name, time.Unix(int64(r.ExpiresAt), 0).UTC().Format(time.RFC3339), networkTime.Sub(local).Round(time.Second))
	}
	return nil
}
