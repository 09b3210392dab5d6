package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// checkNoBlob passes an error to onDone if the name at key was never written, and there is a live blob at blobKey.
func (c *Client) checkNoBlob(key, blobKey keyspace.Key, deadline time.Duration, onDone func(error)) env.Cancel {
	var cancel env.Cancel
	cancel = c.Get(key, GetOptions{Timeout: c.getRemainingTime(deadline)}, func(named GetResult) {
		// The write has its own result in a range that is unavailable or reopened.
		if named.Classify() != OutcomeNotFound {
			onDone(nil)
			return
		}
		cancel = c.Get(blobKey, GetOptions{Timeout: c.getRemainingTime(deadline)}, func(blob GetResult) {
			if blob.Classify() == OutcomeLive {
				blob.Err = fmt.Errorf("%w: the address is that of a blob, which can expire but cannot be deleted", record.ErrInvalid)
			}
			onDone(blob.Err)
		})
	})
	return func() { cancel() }
}

// CheckAbsentBlob passes to onDone whether the blob at key, which no member holds, counts as expired. Members forget a blob no
// earlier than half a list interval after expiresAt, and half of that is a margin for the network time. A measurement can be
// below an earlier one, so the client remembers its answers.
func (c *Client) CheckAbsentBlob(key keyspace.Key, expiresAt time.Time, timeout time.Duration, onDone func(hasExpired bool, err error)) env.Cancel {
	return c.GetTimeOfAnyGroup(key, timeout, func(now time.Time, err error) {
		if err == nil && expiresAt.After(c.expiredUntil) && now.Sub(expiresAt) >= c.network.Timing.ListInterval/4 {
			c.expiredUntil = expiresAt
		}
		onDone(!expiresAt.After(c.expiredUntil), err)
	})
}
