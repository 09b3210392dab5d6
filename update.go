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
	u := &update{client: c, key: key, address: Address{key.Owner(), name}, change: change, options: options}
	ctx, _, cancel := limitContext(ctx)
	defer cancel()
	saved, err := u.run(ctx)
	if err != nil && u.mayHaveEffect && !errors.Is(err, ErrOutcomeUnknown) {
		err = fmt.Errorf("%w; an earlier attempt: %w", err, ErrOutcomeUnknown)
	}
	if err != nil {
		return nil, fmt.Errorf("update: %w", err)
	}
	return saved, nil
}

// update is one call of Update.
type update struct {
	client  *Client
	key     *Key
	address Address
	change  func(current *Record) ([]byte, error)
	options []WriteOption
	// mayHaveEffect is set once an attempt has ended with an unknown outcome.
	mayHaveEffect bool
}

func (u *update) run(ctx context.Context) (*Record, error) {
	chosen, err := applyOptions(u.options, KindValue, false)
	if err == nil && chosen.preconditions != nil {
		err = fmt.Errorf("%w: Update takes no precondition; return an error from change instead", ErrInvalid)
	}
	if err != nil {
		return nil, err
	}
	// Without the lock, each success would fail all the other updates of this client.
	release, err := u.client.getDaemon().LockKey(ctx, u.address.deriveKey())
	if err != nil {
		return nil, wrapError("wait for the other updates of", u.address, err)
	}
	defer release()
	current, err := u.readValue(ctx)
	for err == nil {
		precondition := IfAbsent()
		if current != nil {
			precondition = IfVersion(current.Hash())
		}
		value, changeErr := u.change(current)
		if changeErr != nil {
			return nil, changeErr
		}
		saved, putErr := u.client.Put(ctx, u.key, u.address.Name, value, append(slices.Clip(u.options), precondition)...)
		conflict, isConflict := errors.AsType[*preconditionError](putErr)
		isTransient := errors.Is(putErr, ErrUnavailable) || errors.Is(putErr, ErrSuperseded)
		switch {
		case isConflict:
			current = conflict.current
		case chosen.isIdempotent && isTransient && errors.Is(putErr, ErrOutcomeUnknown):
			u.mayHaveEffect = true
			current, err = u.readValue(ctx)
		default:
			return saved, putErr
		}
	}
	return nil, err
}

// readValue returns nil if the name has no value.
func (u *update) readValue(ctx context.Context) (*Record, error) {
	current, err := u.client.Get(ctx, u.address)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return current, err
}
