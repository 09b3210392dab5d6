package lookup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/watch"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
)

// Errors of collections.
var (
	// ErrNotFound says that an inbox or an account does not exist. A read of a record has a nil Record instead.
	ErrNotFound = errors.New("not found")
	// ErrSignerRevoked says that a device is not one of its account. In a read, it accompanies ErrUnavailable.
	ErrSignerRevoked = errors.New("the device is revoked or was never added")
	// ErrAccountDeleted wraps ErrRevoked.
	ErrAccountDeleted = fmt.Errorf("%w: its account is deleted", ErrRevoked)
)

// GetHighest passes the highest version of key to onDone that any write has announced, saved or not, and the era of its range.
func (c *Client) GetHighest(key keyspace.Key, timeout time.Duration, onDone func(record.Version, uint16, error)) env.Cancel {
	return c.readHighest(key, c.computeDeadline(timeout), func(highest *record.Record, err error) {
		onDone(getVersion(highest), c.findEra(key), err)
	}).Stop
}

// isRevoked reports whether control, which may be nil, excludes the signer of r. A revocation that the client has seen counts
// too, even if a rollback has lost it.
func (c *Client) isRevoked(r, control *record.Record) bool {
	seen := c.cache.getRecord(record.MaskItem(r.Key()), 0)
	return r.IsRevokedBy(control) || seen != nil && r.IsRevokedBy(seen)
}

// checkSigner returns found, the result for a name of an account, unless control excludes it.
func (c *Client) checkSigner(found, control GetResult) GetResult {
	switch {
	case control.Record.IsAccountDeletion() || found.Record.IsAccountDeletion():
		return GetResult{Err: ErrAccountDeleted}
	case found.Err != nil:
	case control.Err != nil:
		return control
	case found.Record == nil:
	case c.isRevoked(found.Record, control.Record):
		err := fmt.Errorf("%w: %w: device %s has signed the latest version; write the name again", ErrUnavailable, ErrSignerRevoked,
			found.Record.Certificate.Device)
		return GetResult{Err: err}
	}
	return found
}

// ResolveListed returns what Get would for r, a record in the listing of an account, or nil if only Get can tell.
func (c *Client) ResolveListed(listing *quorum.Listing, r *record.Record) *GetResult {
	control := listing.GetControl().Record
	isOutdated := func(listed *record.Record) bool {
		return c.cache.getMinVersion(listed.Key()).Compare(listed.Version()) > 0
	}
	if listing.IsPartial || r.ExpiresAt != 0 || !r.IsValidIn(listing.Eras) || isOutdated(r) || isOutdated(control) {
		return nil
	}
	for _, listed := range []*record.Record{r, control} {
		if c.cache.getMinVersion(listed.Key()) != listed.Version() {
			c.cache.remember(observation{GetResult: GetResult{Record: listed, Era: listing.Eras.Current}})
		}
	}
	return new(c.checkSigner(GetResult{Record: r}, GetResult{Record: control}))
}

// Get passes a version of key to onDone that is no older than the last saved write, nor than any version that this client
// has returned or saved. For the record of a device, it also reads the control record of the account, so that it obeys every
// revocation that was saved before the call.
func (c *Client) Get(key keyspace.Key, options GetOptions, onDone func(GetResult)) env.Cancel {
	var found, control *GetResult
	var cancelControl env.Cancel
	deadline := c.computeDeadline(options.Timeout)
	readControl := func() {
		cancelControl = c.getUnchecked(record.MaskItem(key), GetOptions{Timeout: c.getRemainingTime(deadline), AllowsRollback: true}, func(result GetResult) {
			control = &result
			if found != nil {
				onDone(c.checkSigner(*found, *control))
			}
		})
	}
	cancelName := c.getUnchecked(key, options, func(result GetResult) {
		found = &result
		switch {
		case control != nil:
			onDone(c.checkSigner(*found, *control))
		case cancelControl != nil:
		case result.Record != nil && result.Record.Certificate != nil && !record.IsControlKey(key):
			readControl()
		default:
			onDone(result)
		}
	})
	if options.IsInAccount {
		readControl()
	}
	return func() {
		cancelName()
		cancelControl.Stop()
	}
}

// accountWatch follows one name of an account. It passes a state on only after a later read of the control record.
type accountWatch struct {
	client   *Client
	key      keyspace.Key
	onChange func(GetResult)
	// latest is the state of the name, and delivered the latest result. Both are nil at first.
	latest, delivered *GetResult
	cancelRead        env.Cancel
}

// WatchAddress is WatchUntil for name of owner. In an account, it follows revocations too.
func (c *Client) WatchAddress(owner identity.ID, name string, hasEnded func() bool, onChange func(GetResult)) env.Cancel {
	key := record.DeriveKey(owner, name)
	if !record.IsAccount(owner) {
		return c.WatchUntil(key, hasEnded, onChange)
	}
	w := &accountWatch{client: c, key: key, onChange: onChange}
	var cancelControl env.Cancel
	cancelName := c.WatchUntil(key, hasEnded, func(result GetResult) {
		w.latest = &result
		if cancelControl == nil && !errors.Is(result.Err, ErrQuota) {
			cancelControl = c.watches.AddAuxiliary(record.MaskItem(key), hasEnded, func(watch.Result) { w.checkProgress() })
		}
		w.checkProgress()
	})
	return func() {
		cancelName()
		cancelControl.Stop()
		w.cancelRead.Stop()
	}
}

// checkProgress starts one read at a time, so that a stream of versions cannot keep it from ending.
func (w *accountWatch) checkProgress() {
	checked := w.latest
	switch {
	case checked.Err != nil:
		w.cancelRead.Stop()
		w.cancelRead = nil
		w.deliver(*checked)
	case w.cancelRead == nil:
		w.cancelRead = w.client.Get(record.MaskItem(w.key), GetOptions{AllowsRollback: true}, func(control GetResult) {
			w.cancelRead = nil
			if control.Err != nil {
				w.cancelRead = w.client.env.After(time.Second, func() {
					w.cancelRead = nil
					w.checkProgress()
				})
			} else if w.latest != checked {
				w.checkProgress()
			}
			w.deliver(w.client.checkSigner(*checked, control))
		})
	}
}

func (w *accountWatch) deliver(result GetResult) {
	describe := func(r GetResult) any {
		return [...]any{getVersion(r.Record), r.Expired, r.Err == nil, errors.Is(r.Err, ErrSignerRevoked), errors.Is(r.Err, ErrRevoked)}
	}
	if w.delivered == nil || describe(*w.delivered) != describe(result) {
		w.delivered = &result
		w.onChange(result)
	}
}

// startInAccount starts the running write with the certificates of a cached control record, or else of the current one.
func (q *putQueue) startInAccount() {
	control := q.client.GetCached(record.MaskItem(q.key)).Record
	if control != nil && q.certify(control) == nil {
		q.startUnderSaved(control)
	} else {
		q.startUnderCurrent()
	}
}

func (q *putQueue) startUnderCurrent() {
	q.readControl(func(control *record.Record) {
		err := q.certify(control)
		if err == nil {
			q.startUnderSaved(control)
			return
		}
		q.checked = q.running
		q.finishWrite(err)
	})
}

// readControl passes the control record to onDone, which is nil for an account that was never created, or ends the write.
func (q *putQueue) readControl(onDone func(*record.Record)) {
	c, w := q.client, q.running
	w.describeStep("while reading the devices of the account")
	w.cancelStep = c.Get(record.MaskItem(q.key), GetOptions{Timeout: c.getRemainingTime(w.deadline), AllowsRollback: true}, func(control GetResult) {
		if control.Err != nil {
			q.finishWrite(control.Err)
		} else {
			onDone(control.Record)
		}
	})
}

// certify gives the puts of the running write, which have one signer, its certificate in control.
func (q *putQueue) certify(control *record.Record) error {
	w := q.running
	var value record.AccountControl
	if control != nil {
		value = control.DecodeAccountControl()
	}
	index := value.FindDevice(w.last.owner.ID())
	switch {
	case control != nil && control.Kind == record.KindRevocation:
		return fmt.Errorf("%w: %w", ErrSuperseded, ErrAccountDeleted)
	case index < 0:
		return fmt.Errorf("%w: account %s has no device %s", ErrSignerRevoked, w.last.draft.Owner, w.last.owner.ID())
	}
	q.generation = record.GetControlGeneration(control.Sequence)
	for _, p := range w.puts {
		p.draft.Certificate = &record.Certificate{
			Root: control.Certificate.Root, Device: p.owner.ID(), Signature: value.Devices[index].Signature, Generation: q.generation,
		}
	}
	return nil
}

// handleOutdatedCertificate handles err of the running write if an outdated certificate can be its cause, and reports whether it
// does. The puts start again if the account has a later generation, unless their record is sent.
func (q *putQueue) handleOutdatedCertificate(err error) bool {
	w := q.running
	isRefusal := errors.Is(err, ErrSuperseded) || errors.Is(err, record.ErrInvalid) || errors.Is(err, ErrQuota)
	if !w.last.isInAccount() || !isRefusal || q.checked == w {
		return false
	}
	q.checked = w
	w.stop(false)
	q.readControl(func(control *record.Record) {
		switch {
		case control == nil:
			q.finishWrite(err)
		case control.Kind != record.KindRevocation && record.GetControlGeneration(control.Sequence) <= q.generation:
			q.finishWrite(cmp.Or(q.certify(control), err))
		case w.isSent:
			q.finishWrite(cmp.Or(q.certify(control), fmt.Errorf("%w: the devices of the account changed during the write", ErrUnavailable)))
		default:
			q.waiting = slices.Concat(w.puts, q.waiting)
			q.endWrite(false)
		}
	})
	return true
}

func (p *put) isInAccount() bool { return p.owner != nil && record.IsAccount(p.draft.Owner) }
