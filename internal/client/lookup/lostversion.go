package lookup

import (
	"errors"
	"fmt"
)

// ErrVersionLost accompanies ErrUnavailable if a quorum answered, but only with versions older than one that the
// client has returned and no longer holds. The write of that version was not saved.
var ErrVersionLost = errors.New("version lost")

// buildTimeoutError returns the error of a read that has not ended in time.
func (r *read) buildTimeoutError() error {
	held, minVersion := r.held.Complete.Version, r.client.cache.getMinVersion(r.call.Key)
	for _, t := range r.call.ListTallies() {
		if held.Compare(minVersion) < 0 && t.IsQuorum(t.ListAtMost(held)) {
			return fmt.Errorf("%w: %w: this client has returned sequence %d of key %.8s, but a quorum has %d; write it again",
				ErrUnavailable, ErrVersionLost, minVersion.Sequence, r.call.Key, held.Sequence)
		}
	}
	return r.call.BuildTimeoutError()
}
