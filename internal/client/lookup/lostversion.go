package lookup

import (
	"errors"
	"fmt"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// ErrVersionLost accompanies ErrUnavailable if a quorum answered, but only with versions older than one that the
// client has returned and no longer holds. The write of that version was not saved, or a rollback has lost it.
var ErrVersionLost = errors.New("version lost")

func newVersionLostError(key keyspace.Key, minVersion, held record.Version) error {
	return fmt.Errorf("%w: %w: this client has returned sequence %d of key %.8s, but a quorum has %d; write it again",
		ErrUnavailable, ErrVersionLost, minVersion.Sequence, key, held.Sequence)
}

// buildTimeoutError returns the error of a read that has not ended in time.
func (r *read) buildTimeoutError() error {
	held, minVersion := r.held.Complete.Version, r.client.cache.getMinVersion(r.call.Key)
	for _, t := range r.call.ListTallies() {
		if held.Compare(minVersion) < 0 && t.IsQuorum(t.ListAtMost(held)) {
			return newVersionLostError(r.call.Key, minVersion, held)
		}
	}
	return r.call.BuildTimeoutError()
}
