// Package account is the root key's side of accounts: it changes their devices, lists their names and deletes them. All
// functions and callbacks run on the thread of the env.Env, and no callback runs from inside the function that received it.
package account

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
)

// reservedRevisionCount is the number of the last revisions of a control record, which only revocations may use.
const reservedRevisionCount = 1024

var (
	errNoAccount = fmt.Errorf("%w: the root key has not created this account", lookup.ErrNotFound)
	errConflict  = errors.New("the control record has changed")
)

// Client runs the operations on accounts.
type Client struct {
	Env       env.Env
	Lookup    *lookup.Client
	NetworkID [32]byte
}

// Change describes a new control record.
type Change struct {
	Root *identity.Key
	// MayCreate allows the change of an account that does not exist.
	MayCreate      bool
	Added, Revoked []identity.ID
	Timeout        time.Duration
	// OnAttempt, if set, receives each control record before it leaves the client.
	OnAttempt func(*record.Record)
	// CheckCancelled is that of lookup.WriteOptions.
	CheckCancelled func() error
}

// change is the operation of Apply.
type change struct {
	*Client
	Change

	key        keyspace.Key
	deadline   time.Duration
	onDone     func([]identity.ID, error)
	cancelStep env.Cancel
	// sentGeneration is that of the first control record that has left the client, or zero.
	sentGeneration uint64
}

// Apply saves a control record with options, and passes its devices to onDone. It loses no concurrent change. It writes even
// if the record that it reads has the change already, because that one may not be saved.
func (c *Client) Apply(options Change, onDone func(devices []identity.ID, err error)) env.Cancel {
	o := &change{Client: c, Change: options, key: record.DeriveKey(record.DeriveAccount(options.Root.ID()), ""), onDone: onDone}
	o.deadline = c.Env.Now() + cmp.Or(options.Timeout, lookup.DefaultTimeout)
	o.read()
	return func() { o.cancelStep() }
}

func (o *change) getRemainingTime() time.Duration {
	return max(o.deadline-o.Env.Now(), time.Nanosecond)
}

func (o *change) fail(err error) { o.onDone(nil, lookup.AddOutcome(err, o.sentGeneration != 0)) }

func (o *change) read() {
	o.cancelStep = o.Lookup.Get(o.key, lookup.GetOptions{Timeout: o.getRemainingTime(), AllowsRollback: true}, func(base lookup.GetResult) {
		// A range that has discarded its records tests no condition.
		isReopened := errors.Is(base.Err, lookup.ErrReopened) && o.MayCreate
		err := checkControl(base.Record, base.Err)
		if err != nil && !isReopened && (!errors.Is(err, errNoAccount) || !o.MayCreate) {
			o.fail(err)
			return
		}
		o.cancelStep = o.Lookup.GetHighest(o.key, o.getRemainingTime(), func(highest record.Version, era uint16, err error) {
			if err != nil || highest.IsRevocation() {
				o.fail(cmp.Or(err, lookup.ErrAccountDeleted))
			} else {
				o.write(base.Record, record.GetNextControlSequence(highest.Sequence, era), !isReopened)
			}
		})
	})
}

func checkControl(control *record.Record, err error) error {
	switch {
	case err != nil:
		return err
	case control == nil:
		return errNoAccount
	case control.Kind == record.KindRevocation:
		return lookup.ErrAccountDeleted
	}
	return nil
}

// buildValue returns the value of base, which may be nil, with the change.
func (o *change) buildValue(base *record.Record, sequence uint64) (value record.AccountControl, err error) {
	generation, lastRevision := record.GetControlGeneration(sequence), uint64(record.MaxRevision-reservedRevisionCount)
	if base != nil {
		value = base.DecodeAccountControl()
	}
	if o.mayBeUndone(value) {
		return value, fmt.Errorf("%w: a concurrent change of the devices may have undone this one", lookup.ErrUnavailable)
	}
	value.IsSaved, value.FirstUnsavedGeneration = false, cmp.Or(value.FirstUnsavedGeneration, generation)
	for _, id := range o.Added {
		if record.IsAccount(id) || id.HasSmallOrder() {
			return value, fmt.Errorf("%w: device %s is not the public key of a secret one", record.ErrInvalid, id)
		}
		if value.FindDevice(id) < 0 {
			value.Devices = append(value.Devices, record.Device{ID: id, FirstGeneration: generation})
		}
	}
	if len(o.Revoked) > 0 {
		value.Devices = slices.DeleteFunc(value.Devices, func(device record.Device) bool { return slices.Contains(o.Revoked, device.ID) })
		value.MinGeneration, lastRevision = generation, record.MaxRevision
	}
	if revision := sequence % (1 << record.GenerationShift); len(value.Devices) > record.MaxDevices || revision > lastRevision {
		return value, fmt.Errorf("%w: the account would have %d devices and %d changes, limits are %d and %d",
			lookup.ErrQuota, len(value.Devices), revision, record.MaxDevices, lastRevision)
	}
	return value, nil
}

// mayBeUndone reports whether base can result from an earlier attempt of o and a later, opposite change. Another attempt
// would then apply o twice.
func (o *change) mayBeUndone(base record.AccountControl) bool {
	isRevokedSince := func(id identity.ID) bool { return base.FindDevice(id) < 0 && base.MinGeneration > o.sentGeneration }
	isAddedSince := func(device record.Device) bool {
		return slices.Contains(o.Revoked, device.ID) && device.FirstGeneration > o.sentGeneration
	}
	return o.sentGeneration != 0 && (slices.ContainsFunc(o.Added, isRevokedSince) || slices.ContainsFunc(base.Devices, isAddedSince))
}

func (o *change) write(base *record.Record, sequence uint64, isConditional bool) {
	var signed *record.Record
	value, err := o.buildValue(base, sequence)
	if err == nil {
		signed, err = record.SignAccountControl(o.NetworkID, o.Root, sequence, value)
	}
	if err != nil {
		o.fail(err)
		return
	}
	options := lookup.WriteOptions{Timeout: o.getRemainingTime(), CheckCancelled: o.CheckCancelled}
	options.OnAttempt = func(sent *record.Record) {
		o.sentGeneration = cmp.Or(o.sentGeneration, record.GetControlGeneration(sequence))
		if o.OnAttempt != nil {
			o.OnAttempt(sent)
		}
	}
	if isConditional {
		options.Condition = func(current lookup.GetResult) error {
			if quorum.NewCandidate(current.Record).Version != quorum.NewCandidate(base).Version {
				return errConflict
			}
			return nil
		}
	}
	o.cancelStep = o.Lookup.Write([]*record.Record{signed}, options, func(err error) {
		switch {
		case err == nil:
			o.markSaved(value, sequence)
		case errors.Is(err, errConflict) || errors.Is(err, lookup.ErrSuperseded):
			o.cancelStep = o.Env.After(time.Duration(o.Env.Random().Int64N(int64(time.Second/2))), o.read)
		default:
			o.fail(err)
		}
	})
}

// markSaved tells the devices that the control record with value and sequence is saved. They could not find that out after
// a later change has left its fence.
func (o *change) markSaved(value record.AccountControl, sequence uint64) {
	value.IsSaved, value.FirstUnsavedGeneration = true, 0
	marked, err := record.SignAccountControl(o.NetworkID, o.Root, sequence, value)
	if err != nil {
		o.fail(err)
		return
	}
	o.cancelStep = o.Lookup.StoreControl(marked, o.getRemainingTime(), func(_ bool, err error) {
		if err != nil {
			o.fail(err)
		} else {
			o.onDone(listDevices(value), nil)
		}
	})
}

func listDevices(value record.AccountControl) (ids []identity.ID) {
	for _, device := range value.Devices {
		ids = append(ids, device.ID)
	}
	return ids
}

// ListDevices passes the devices of account to onDone.
func (c *Client) ListDevices(account identity.ID, timeout time.Duration, onDone func([]identity.ID, error)) env.Cancel {
	return c.Lookup.Get(record.DeriveKey(account, ""), lookup.GetOptions{Timeout: timeout}, func(control lookup.GetResult) {
		err := checkControl(control.Record, control.Err)
		if err != nil {
			onDone(nil, err)
		} else {
			onDone(listDevices(control.Record.DecodeAccountControl()), nil)
		}
	})
}

// Name is a name of an account. Result is its state, or nil if that needs a read.
type Name struct {
	Name   string
	Result *lookup.GetResult
}

// ListNames passes the sorted names to onDone that had a saved record before the call, except those whose Result would be a deletion.
// With lookup.ErrIncomplete it passes some of them.
func (c *Client) ListNames(account identity.ID, timeout time.Duration, onDone func([]Name, error)) env.Cancel {
	return c.Lookup.List(record.DeriveKey(account, ""), lookup.ListOptions{Timeout: timeout}, func(listing *quorum.Listing, err error) {
		if err == nil || errors.Is(err, lookup.ErrIncomplete) {
			err = cmp.Or(checkControl(listing.GetControl().Record, nil), err)
		}
		if err != nil && !errors.Is(err, lookup.ErrIncomplete) {
			onDone(nil, err)
			return
		}
		var names []Name
		for _, item := range listing.ListItems() {
			r := listing.GetRecord(item.Key)
			if !r.IsSignedByDevice() || !r.IsValidIn(listing.Eras) {
				continue
			}
			if result := c.Lookup.ResolveListed(listing, r); result == nil || result.Classify() != lookup.OutcomeDeleted {
				names = append(names, Name{r.Name, result})
			}
		}
		slices.SortFunc(names, func(a, b Name) int { return cmp.Compare(a.Name, b.Name) })
		onDone(names, err)
	})
}

// Delete saves the final control record of the account of root. Members drop all its names, and refuse new ones. It fails
// for a key that has no account, so that the key of a device does not pass for the root key.
func (c *Client) Delete(root *identity.Key, options lookup.WriteOptions, onDone func(error)) env.Cancel {
	signed, err := record.SignAccountControl(c.NetworkID, root, record.RevocationSequence, record.AccountControl{})
	if err != nil {
		return c.Env.After(0, func() { onDone(err) })
	}
	var cancelStep env.Cancel
	deadline := c.Env.Now() + cmp.Or(options.Timeout, lookup.DefaultTimeout)
	cancelStep = c.Lookup.Get(signed.Key(), lookup.GetOptions{Timeout: options.Timeout, AllowsRollback: true}, func(control lookup.GetResult) {
		err := checkControl(control.Record, control.Err)
		if err != nil && !errors.Is(err, lookup.ErrAccountDeleted) && !errors.Is(err, lookup.ErrReopened) {
			onDone(err)
			return
		}
		options.Timeout = max(deadline-c.Env.Now(), time.Nanosecond)
		cancelStep = c.Lookup.Write([]*record.Record{signed}, options, onDone)
	})
	return func() { cancelStep() }
}
