package pollen

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
)

// WriteOption sets an expiry or a precondition of a write. The last expiry applies, and all preconditions do.
// A write fails with ErrInvalid if it cannot obey an option.
type WriteOption func(*writeOptions)

// PutOption is the same as WriteOption.
type PutOption = WriteOption

type writeOptions struct {
	// At most one of expiresAt and lifetime is set.
	expiresAt     time.Time
	lifetime      time.Duration
	preconditions []func(current *Record) error
	account       *Owner

	failsIfExpired, failsIfNewer, isIdempotent, requiresAbsence bool
	// mayExist is set for the blobs of a large value.
	mayExist bool
}

// WithLifetime makes reads report ErrExpired once lifetime has passed, to within about a second. It needs no
// correct local clock. The minimum is one second, and zero means never. The lifetime counts from a moment
// during the call, and the write fails with ErrUnavailable if it ends before the value is saved.
func WithLifetime(lifetime time.Duration) WriteOption {
	return func(o *writeOptions) { o.expiresAt, o.lifetime = time.Time{}, lifetime }
}

// WithExpiry makes reads report ErrExpired from expiresAt on, by the network's time. The zero time
// means never. If expiresAt has passed there but not by the local clock, the write fails with ErrInvalid.
func WithExpiry(expiresAt time.Time) WriteOption {
	return func(o *writeOptions) { o.expiresAt, o.lifetime = expiresAt, 0 }
}

// IfVersion makes a write fail with ErrPreconditionFailed unless the name has a value whose [Record.Hash]
// is hash. No write of any device comes between that version and this write.
func IfVersion(hash Hash) WriteOption {
	return WithPrecondition(func(current *Record) error {
		switch {
		case current == nil:
			return fmt.Errorf("the name has no value, expected version %s", hash)
		case current.Hash() != hash:
			return fmt.Errorf("the current version is %s, expected %s", current.Hash(), hash)
		}
		return nil
	})
}

// IfAbsent is [IfVersion] for a name without a value: one that was never written, or is deleted or expired.
func IfAbsent() WriteOption {
	return func(o *writeOptions) {
		o.preconditions, o.requiresAbsence = append(o.preconditions, checkAbsence), true
	}
}

func checkAbsence(current *Record) error {
	if current != nil {
		return fmt.Errorf("the current version is %s, expected no value", current.Hash())
	}
	return nil
}

// WithPrecondition is the general form of [IfVersion]. check gets the version that the write would replace, or nil
// if the name has no value. Its error fails the write, together with ErrPreconditionFailed. It may run several
// times, in the client's network code, so it must return quickly and not call the client.
func WithPrecondition(check func(current *Record) error) WriteOption {
	return func(o *writeOptions) { o.preconditions = append(o.preconditions, check) }
}

// FailIfExpired is for an expiry that stands for a lifetime, such as one from [Client.GetExpiry]. The write fails
// with ErrUnavailable instead of sending the record after that time. [WithLifetime] implies it.
func FailIfExpired() WriteOption { return func(o *writeOptions) { o.failsIfExpired = true } }

// FailIfNewer makes [Client.StartPutSigned] fail with ErrSuperseded, as Publish does, unless its record is the
// only highest one. Use it for a sequence number that does not come from [Client.GetNextSequence].
func FailIfNewer() WriteOption { return func(o *writeOptions) { o.failsIfNewer = true } }

// Idempotent declares that the change of a [Client.Update] does no harm if it is applied twice, for example because
// the value records which changes it contains. Update then continues after an unknown outcome.
func Idempotent() WriteOption { return func(o *writeOptions) { o.isIdempotent = true } }

// applyOptions returns the options for a record of kind. isSigned says that it was signed elsewhere.
func applyOptions(options []WriteOption, kind Kind, isSigned bool) (chosen writeOptions, err error) {
	for _, apply := range options {
		apply(&chosen)
	}
	hasExpiry := chosen.lifetime != 0 || !chosen.expiresAt.IsZero()
	switch {
	case chosen.lifetime != 0 && chosen.lifetime < time.Second:
		err = fmt.Errorf("%w: lifetime is %s, minimum is 1s", ErrInvalid, chosen.lifetime)
	case hasExpiry && isSigned:
		err = fmt.Errorf("%w: an option cannot change the expiry of a signed record", ErrInvalid)
	case hasExpiry && kind != KindValue && kind != KindBlob:
		err = fmt.Errorf("%w: a %s has no expiry", ErrInvalid, kind)
	case chosen.preconditions != nil && kind == KindBlob:
		err = fmt.Errorf("%w: a blob takes no precondition", ErrInvalid)
	case chosen.account != nil && !chosen.account.IsAccount():
		err = errNoAccountID
	case chosen.account != nil && (isSigned || kind > KindTombstone):
		err = fmt.Errorf("%w: InAccount applies only to values and tombstones that are not signed yet", ErrInvalid)
	case chosen.failsIfNewer && !isSigned:
		err = fmt.Errorf("%w: FailIfNewer applies only to a signed record", ErrInvalid)
	}
	return chosen, err
}

// toInternal returns the fields of lookup.WriteOptions that o selects.
func (o writeOptions) toInternal() lookup.WriteOptions {
	converted := lookup.WriteOptions{Lifetime: o.lifetime, RequiresLive: o.failsIfExpired, MayExist: o.mayExist, RequiresAbsence: o.requiresAbsence}
	if o.preconditions != nil {
		converted.Condition = o.checkPreconditions
	}
	return converted
}

func (o writeOptions) checkPreconditions(result lookup.GetResult) error {
	var current *record.Record
	if result.Classify() == lookup.OutcomeLive {
		current = result.Record
	}
	for _, check := range o.preconditions {
		if err := check(newRecord(current)); err != nil {
			return &preconditionError{fmt.Errorf("%w: %w", ErrPreconditionFailed, err), newRecord(current)}
		}
	}
	return nil
}

// preconditionError is ErrPreconditionFailed with the value on which the precondition has failed, or nil.
type preconditionError struct {
	error

	current *Record
}

func (e *preconditionError) Unwrap() error { return e.error }
