package pollen

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// Update reads name, and saves the result of change unless another write has come between. In that case it starts
// again, until the timeout. change gets nil if the name has no value. It runs on the caller's goroutine, once for
// each attempt, so it should have no side effects. Its error ends the call.
//
//   - If Update succeeds, the change was applied exactly once, to the value that the returned record replaces.
//   - If the error matches ErrOutcomeUnknown, it was applied once or not at all, and is never applied after a write
//     that begins later. That needs no outage: it also happens if another device's conditional write overlaps.
//   - After any other error, it was not applied.
//
// With [Idempotent], Update continues after an unknown outcome, and "once" becomes "at least once". As with
// Put, the new value expires only if an option says so. The updates of one name through c run one at a time.
func (c *Client) Update(
	ctx context.Context, key *Key, name string, change func(current *Record) ([]byte, error), options ...WriteOption,
) (*Record, error) {
	address := Address{key.Owner(), name}
	chosen, err := applyOptions(options, KindValue, false)
	if chosen.account != nil {
		address.Owner = *chosen.account
	}
	if err == nil && chosen.preconditions != nil {
		err = fmt.Errorf("%w: Update takes no precondition; return an error from change instead", ErrInvalid)
	}
	if err != nil {
		return nil, wrapError("update", address, err)
	}
	ctx, _, cancel := limitContext(ctx)
	defer cancel()
	// Without the lock, each success would fail all the other updates of this client.
	release, err := c.getDaemon().LockKey(ctx, address.deriveKey())
	if err != nil {
		return nil, wrapError("wait for the other updates of", address, err)
	}
	defer release()
	return update{
		read:   func() (*Record, error) { return c.getNamed(ctx, address) },
		change: change,
		write: func(value []byte, precondition WriteOption) (*Record, error) {
			return c.Put(ctx, key, name, value, append(slices.Clip(options), precondition)...)
		},
		isIdempotent: chosen.isIdempotent,
	}.run()
}

// update holds the steps of one call of Update.
type update struct {
	read         func() (*Record, error)
	change       func(current *Record) ([]byte, error)
	write        func(value []byte, precondition WriteOption) (*Record, error)
	isIdempotent bool
}

func (u update) run() (*Record, error) {
	for mayHaveEffect := false; ; mayHaveEffect = true {
		saved, err := u.writeAtMostOnce()
		isUnknown := errors.Is(err, ErrOutcomeUnknown)
		if isUnknown && u.isIdempotent && (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrSuperseded)) {
			continue
		}
		if err != nil && mayHaveEffect && !isUnknown {
			err = fmt.Errorf("%w; an earlier attempt: %w", err, ErrOutcomeUnknown)
		}
		return saved, err
	}
}

// writeAtMostOnce repeats the change until a write has another result than a failed precondition.
func (u update) writeAtMostOnce() (*Record, error) {
	current, err := u.read()
	if errors.Is(err, ErrNotFound) {
		current = nil
	} else if err != nil {
		return nil, err
	}
	for {
		precondition := IfAbsent()
		if current != nil {
			precondition = IfVersion(current.Hash())
		}
		value, err := u.change(current)
		if err != nil {
			return nil, err
		}
		saved, err := u.write(value, precondition)
		conflict, isConflict := errors.AsType[*preconditionError](err)
		if !isConflict {
			return saved, err
		}
		current = conflict.current
	}
}
