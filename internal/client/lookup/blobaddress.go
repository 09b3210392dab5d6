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
