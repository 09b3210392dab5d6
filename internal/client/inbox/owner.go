package inbox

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
	"pollen.example/pollen/internal/format/wire"
)

const (
	// acknowledgementLead is the distance from the floor to the generation of an acknowledgement. It outranks the entry of a
	// sender whose control record is one ahead, and that sender's repetition in the next generation.
	acknowledgementLead = record.OpenGenerationCount + 2
	// A rotation is due when the acknowledgements outnumber the entries by rotationThreshold, and the previous one is
	// minRotationInterval old, so that few appends overlap two. At urgentThreshold it is due at any age.
	rotationThreshold, urgentThreshold = 32, 1024
	minRotationInterval                = 5 * time.Second
	// rotationTimeout suffices for carrying the largest inbox at 10 entries a second.
	rotationTimeout = 15 * time.Minute
	// maxFloodAcknowledgements limits the size of an overfull inbox, in which no rotation frees the acknowledgements.
	maxFloodAcknowledgements = 4096
	// maxDiscardRotations retire every generation that has accepted entries.
	maxDiscardRotations = 1 + record.OpenGenerationCount
)

// DefaultLimits are those of an inbox whose owner names none.
var DefaultLimits = record.InboxLimits{StrangerCapacity: 256, TicketCapacity: 64, WorkBits: 18}

// ownerOperation is an operation that signs with the owner's key.
type ownerOperation struct {
	*operation

	key     *identity.Key
	options lookup.WriteOptions
	// sent is the control record of the latest writeEffect, or nil.
	sent *record.Record
	// discardsOverflow lets a rotation drop the entries of the senders that have exceeded their capacity.
	discardsOverflow bool
}

// newOwnerOperation uses the Timeout, CheckCancelled and OnAttempt of options.
func (c *Client) newOwnerOperation(owner *identity.Key, name string, options lookup.WriteOptions) *ownerOperation {
	return &ownerOperation{operation: c.newOperation(owner.ID(), name, options.Timeout), key: owner, options: options}
}

// withOutcome returns onDone, with lookup.ErrOutcomeUnknown in the error of any step after writeEffect.
func (o *ownerOperation) withOutcome(onDone func(error)) func(error) {
	return func(err error) { onDone(lookup.AddOutcome(err, o.sent != nil)) }
}

// writeEffect is write for the records by which the call takes effect. A control record that is sent after the caller has
// given up could outrank its later calls.
func (o *ownerOperation) writeEffect(control *record.Record, records []*record.Record, onDone func(error)) {
	if o.options.CheckCancelled != nil && o.options.CheckCancelled() != nil {
		o.cancelStep = o.Env.After(0, func() { onDone(o.options.CheckCancelled()) })
		return
	}
	o.sent = control
	if o.options.OnAttempt != nil {
		o.options.OnAttempt(control)
	}
	o.write(control, records, onDone)
}

// writeControl passes control to onDone if it is saved, and else nil.
func (o *ownerOperation) writeControl(control *record.Record, onDone func(saved *record.Record, err error)) {
	o.writeEffect(control, nil, func(err error) {
		if err != nil {
			onDone(nil, err)
		} else {
			onDone(control, nil)
		}
	})
}

// DiscardOverflow removes entries of the strangers, or of a ticket, until they no longer exceed what members list.
func (c *Client) DiscardOverflow(owner *identity.Key, name string, options lookup.WriteOptions, onDone func(error)) env.Cancel {
	o := c.newOwnerOperation(owner, name, options)
	o.discardsOverflow, o.restartsTimeout = true, options.Timeout == 0
	o.discardOverflow(maxDiscardRotations, o.withOutcome(onDone))
	return o.stop
}

func (o *ownerOperation) discardOverflow(rotationCount int, onDone func(error)) {
	o.list(lookup.ListOptions{}, func(listing *quorum.Listing, err error) {
		if !hasItems(err) || len(listing.OverfullTags) == 0 || rotationCount == 0 {
			onDone(err)
			return
		}
		o.rotate(listing, buildRotation(listing), func(_ *record.Record, err error) {
			if err != nil && !errors.Is(err, record.ErrInvalid) {
				onDone(err)
			} else {
				o.discardOverflow(rotationCount-1, onDone)
			}
		})
	})
}

// buildRotation returns the announcement of a control record that keeps the limits of listing.
func buildRotation(listing *quorum.Listing) record.Announcement {
	return record.Announcement{InboxLimits: listing.GetControl().Record.DecodeInboxControl().InboxLimits, IsRotation: true}
}

// signControl returns the control record of floor. A change of the limits outranks the concurrent rotation of another device.
func (o *ownerOperation) signControl(floor uint64, announced record.Announcement) *record.Record {
	draft := record.Record{Kind: record.KindInbox, Owner: o.owner, Name: o.name, Sequence: record.BuildInboxSequence(floor, record.StateControl)}
	now := uint64(max(o.Env.WallTime().Unix(), 0))
	signed, err := record.SignWithHashBit(draft, o.NetworkID, o.key, !announced.IsRotation, func(attempt uint64) wire.Value {
		return &record.InboxControl{InboxLimits: announced.InboxLimits, SignedAt: now + attempt}
	})
	if err != nil {
		panic(fmt.Sprintf("sign the control record of floor %d: %v", floor, err))
	}
	return signed
}

func (o *ownerOperation) signAcknowledgement(id record.ItemID, generation uint64) *record.Record {
	return o.sign(o.key, record.KindAcknowledgement, record.BuildInboxSequence(generation, record.StateAcknowledged), id[:])
}

// Acknowledge removes the entries of ids for good. An ID that is not in the inbox is no error.
func (c *Client) Acknowledge(owner *identity.Key, name string, ids []record.ItemID, options lookup.WriteOptions, onDone func(error)) env.Cancel {
	o := c.newOwnerOperation(owner, name, options)
	if slices.Contains(ids, record.ItemID{}) {
		return c.Env.After(0, func() { onDone(fmt.Errorf("%w: an entry id is zero", record.ErrInvalid)) })
	}
	o.restartsTimeout = options.Timeout == 0
	o.acknowledge(slices.DeleteFunc(slices.Clone(ids), record.ItemID.IsAnnouncement), o.withOutcome(onDone))
	return o.stop
}

func (o *ownerOperation) acknowledge(ids []record.ItemID, onDone func(error)) {
	o.list(lookup.ListOptions{PartialTimeout: o.getRemainingTime() / 2}, func(listing *quorum.Listing, err error) {
		if !hasItems(err) {
			onDone(err)
			return
		}
		control, after, acknowledgedCount := listing.GetControl().Record, listing.Clone(), countAcknowledged(listing)
		var acknowledgements []*record.Record
		var quotaErr error
		for _, id := range ids {
			key, generation := record.DeriveItemKey(o.getKey(), id), o.getFloor(control)+acknowledgementLead
			if listing.IsOverfull(key) && acknowledgedCount+len(acknowledgements) >= maxFloodAcknowledgements {
				quotaErr = fmt.Errorf("%w: the overfull inbox has %d acknowledgements: discard its overflow", lookup.ErrQuota, maxFloodAcknowledgements)
				continue
			}
			// Only a faulty member stores an entry of a future generation.
			if entry := listing.GetRecord(key); entry != nil {
				generation = max(generation, getGeneration(entry))
			}
			signed := o.signAcknowledgement(id, generation)
			acknowledgements = append(acknowledgements, signed)
			after.Add(record.Item{Key: key, Version: signed.Version()}, signed)
		}
		o.writeEffect(control, acknowledgements, func(err error) {
			switch {
			case errors.Is(err, record.ErrInvalid):
				// A repetition is no progress.
				if o.restartsTimeout {
					o.restartsTimeout, o.deadline = false, o.Env.Now()+lookup.DefaultTimeout
				}
				o.acknowledge(ids, onDone)
			case err != nil || listing.IsPartial || !o.isRotationDue(after):
				onDone(cmp.Or(err, quotaErr))
			default:
				o.startRotation(listing, func() { onDone(nil) })
			}
		})
	})
}

func countAcknowledged(listing *quorum.Listing) (count int) {
	for _, item := range listing.ListItems() {
		_, state := record.SplitInboxSequence(item.Version.Sequence)
		if state == record.StateAcknowledged {
			count++
		}
	}
	return count
}

// startRotation retires the floor of listing. onDone runs when that ends, because a short-lived client would otherwise never
// carry some hundred entries. With a set timeout, it runs after half of the remaining time, and the rotation goes on. A later
// call repeats a failed one.
func (o *ownerOperation) startRotation(listing *quorum.Listing, onDone func()) {
	isWaiting := true
	var cancelTimer env.Cancel
	if !o.restartsTimeout {
		cancelTimer = o.Env.After(o.getRemainingTime()/2, func() {
			isWaiting = false
			onDone()
		})
	}
	o.cancelStep = func() {
		isWaiting = false
		cancelTimer.Stop()
	}
	if o.rotating == nil {
		o.rotating = map[keyspace.Key]bool{}
	}
	o.rotating[o.getKey()] = true
	rotation := o.newOwnerOperation(o.key, o.name, lookup.WriteOptions{Timeout: rotationTimeout})
	rotation.restartsTimeout = o.restartsTimeout
	rotation.rotate(listing, buildRotation(listing), func(*record.Record, error) {
		delete(o.rotating, o.getKey())
		if isWaiting {
			o.stop()
			onDone()
		}
	})
}

func (o *ownerOperation) isRotationDue(listing *quorum.Listing) bool {
	control, excess := listing.GetControl().Record, 0
	for _, item := range listing.ListItems() {
		generation, state := record.SplitInboxSequence(item.Version.Sequence)
		switch {
		case record.GetItemID(item.Key).IsAnnouncement():
		case generation > o.getFloor(control)+acknowledgementLead:
			// A faulty member has supplied this entry, and no rotation would free its acknowledgement.
		case state == record.StateAcknowledged:
			excess++
		case state != record.StateControl:
			excess--
		}
	}
	signedAt := time.Unix(int64(min(control.DecodeInboxControl().SignedAt, record.MaxExpiresAt)), 0)
	isOld := o.Env.WallTime().Sub(signedAt).Abs() > minRotationInterval+time.Second
	return !o.rotating[o.getKey()] && (excess >= urgentThreshold || excess >= rotationThreshold && isOld)
}

// rotate saves the control record of listing, so that later configurations keep its floor closed too, and the announcement
// of the next. It then retires the floor. onDone receives the next control record if that is saved.
func (o *ownerOperation) rotate(listing *quorum.Listing, next record.Announcement, onDone func(saved *record.Record, err error)) {
	control := listing.GetControl().Record
	next.Peak = record.FindPeakCapacities(listing.ListItems(), control.DecodeInboxControl().InboxLimits, next.InboxLimits)
	o.write(control, []*record.Record{o.signAcknowledgement(next.BuildID(), o.getFloor(control)+1)}, func(err error) {
		if err != nil {
			onDone(nil, err)
		} else {
			o.retireFloor(control, next, onDone)
		}
	})
}

// retireFloor raises the floor of control, which is saved, unless another device has replaced control, or an era has begun.
func (o *ownerOperation) retireFloor(control *record.Record, next record.Announcement, onDone func(saved *record.Record, err error)) {
	floor := o.getFloor(control)
	o.list(lookup.ListOptions{MinControl: control.Sequence}, func(listing *quorum.Listing, err error) {
		if o.discardsOverflow && hasItems(err) && len(listing.OverfullTags) > 0 {
			err = nil
		}
		if err != nil || listing.GetControl().Version != control.Version() || o.getFloor(control) != floor {
			onDone(nil, err)
			return
		}
		var carried []*record.Record
		sequence := record.BuildInboxSequence(floor+1, record.StateCarried)
		for _, item := range listing.ListItems() {
			r := listing.GetRecord(item.Key)
			// The copy that another device has carried may not be saved.
			if r != nil && r.Kind == record.KindEntry && !listing.IsOverfull(item.Key) && (getGeneration(r) <= floor || r.Sequence == sequence) {
				carried = append(carried, o.sign(o.key, record.KindEntry, sequence, r.Value))
			}
		}
		o.write(control, carried, func(err error) {
			if err != nil {
				onDone(nil, err)
			} else {
				o.writeControl(o.signControl(floor+1, next), onDone)
			}
		})
	})
}
