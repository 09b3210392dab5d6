package lookup

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// BlobAlias holds the keys of a name and a blob that have one address.
type BlobAlias struct{ NameKey, BlobKey keyspace.Key }

// checkNoBlob passes an error to onDone if the name of alias was never written, and its blob is live.
func (c *Client) checkNoBlob(alias BlobAlias, deadline time.Duration, onDone func(error)) env.Cancel {
	var cancel env.Cancel
	cancel = c.Get(alias.NameKey, GetOptions{Timeout: c.getRemainingTime(deadline)}, func(named GetResult) {
		// The write has its own result in a range that is unavailable or reopened.
		if named.Classify() != OutcomeNotFound {
			onDone(nil)
			return
		}
		cancel = c.Get(alias.BlobKey, GetOptions{Timeout: c.getRemainingTime(deadline)}, func(blob GetResult) {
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
