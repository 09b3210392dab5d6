package pollen

import (
	"context"
	"errors"
	"fmt"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/daemon"
)

// The errors of a Client. Test for them with [errors.Is].
var (
	// ErrNotFound means that a quorum holds no value at the address, or no such inbox or account.
	ErrNotFound = lookup.ErrNotFound
	// ErrDeleted means that the latest version is a tombstone. It also matches ErrNotFound.
	ErrDeleted = fmt.Errorf("%w: deleted by its owner", ErrNotFound)
	// ErrRevoked means that the latest version is a revocation. It accompanies ErrDeleted in a
	// read, and ErrSuperseded in a write.
	ErrRevoked = lookup.ErrRevoked
	// ErrExpired means that the latest version has expired. It also matches ErrNotFound.
	ErrExpired = fmt.Errorf("%w: expired", ErrNotFound)
	// ErrUnavailable means that no quorum answered in time.
	ErrUnavailable = lookup.ErrUnavailable
	// ErrOutcomeUnknown accompanies the error of a write that may be or become the latest version.
	// Unless it is a revocation, it never replaces a write that begins after the error.
	ErrOutcomeUnknown = lookup.ErrOutcomeUnknown
	// ErrReopened accompanies ErrUnavailable if a reset has discarded the records of the range
	// of the address. Reads succeed again once the owner has written.
	ErrReopened = lookup.ErrReopened
	// ErrVersionLost accompanies ErrUnavailable if the network has only older versions than one that this client
	// has returned, whose write was not saved or was rolled back. Reads and watches continue once the owner has written again.
	ErrVersionLost = lookup.ErrVersionLost
	// ErrIncomplete accompanies ErrUnavailable if a listing returns only some entries or names: it has timed out, or a
	// sender has exceeded its capacity. The listing then has those of the other senders.
	ErrIncomplete = lookup.ErrIncomplete
	// ErrSignerRevoked means that a device is not one of its account. In a read it accompanies ErrUnavailable: that
	// device has signed the latest version, and reads succeed again once another one has written.
	ErrSignerRevoked = lookup.ErrSignerRevoked
	// ErrSuperseded means that another write, which may have failed, has begun with a sequence as high as that of the
	// record to publish. If an earlier call has sent that record, it can still be the latest version.
	ErrSuperseded = lookup.ErrSuperseded
	// ErrPreconditionFailed means that an option such as [IfVersion] has refused a write, which has no effect.
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrQuota means that the inbox or the group of the address is full, or that a watch
	// exceeds MaxWatches.
	ErrQuota = lookup.ErrQuota
	// ErrValueTooLarge means that a value has more than MaxValueSize bytes.
	ErrValueTooLarge = record.ErrValueTooLarge
	// ErrInvalid means that a name, a field or a signature is invalid.
	ErrInvalid = record.ErrInvalid
	// ErrClosed means that the Client was closed.
	ErrClosed = daemon.ErrClosed
)

// isAnswered reports whether a quorum answered the read that returned err.
func isAnswered(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrReopened) || errors.Is(err, ErrSignerRevoked)
}

// wrapError names the failed operation. A context deadline also counts as ErrUnavailable.
func wrapError(operation string, subject any, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%s %s: %w: %w", operation, subject, ErrUnavailable, err)
	default:
		return fmt.Errorf("%s %s: %w", operation, subject, err)
	}
}
