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

	key *identity.Key
	// discardsOverflow lets a rotation drop the entries of the senders that have exceeded their capacity.
	discardsOverflow bool
}

// Create saves the inbox with limits, which must be valid. An existing one keeps its entries.
func (c *Client) Create(owner *identity.Key, name string, limits record.InboxLimits, timeout time.Duration, onDone func(error)) env.Cancel {
	o := ownerOperation{operation: c.newOperation(owner.ID(), name, timeout), key: owner}
	o.create(limits, onDone)
	return o.stop
}

// create repeats until it finds limits, because the control record of another device may have the same floor.
func (o ownerOperation) create(limits record.InboxLimits, onDone func(error)) {
	repeat := func(err error) {
		if err != nil && !errors.Is(err, record.ErrInvalid) {
			onDone(err)
		} else {
			o.create(limits, onDone)
		}
	}
	o.list(lookup.ListOptions{}, func(listing *quorum.Listing, err error) {
		switch {
		case errors.Is(err, lookup.ErrNotFound) || errors.Is(err, lookup.ErrReopened):
			eraFloor, _ := record.SplitInboxSequence(uint64(listing.Eras.Current) << record.EraShift)
			o.write(o.signControl(eraFloor+1, limits, true), nil, repeat)
		case !hasItems(err):
			onDone(err)
		case listing.GetControl().Record.DecodeInboxControl().InboxLimits == limits:
			o.write(listing.GetControl().Record, nil, onDone)
		case o.isOverfull(listing, limits):
			onDone(fmt.Errorf("%w: the inbox has too many entries to be listed with capacities of %d for strangers and %d for a ticket: acknowledge some first",
				lookup.ErrQuota, limits.StrangerCapacity, limits.TicketCapacity))
		default:
			o.rotate(listing.GetControl().Record, limits, repeat)
		}
	})
}

// isOverfull reports whether members would omit entries of listing under limits, which no rotation could then change back.
func (o ownerOperation) isOverfull(listing *quorum.Listing, limits record.InboxLimits) bool {
	control := o.signControl(getGeneration(listing.GetControl().Record), limits, true)
	listed := record.TruncateItems(listing.ListItems(), func() *record.Record { return control })
	return slices.ContainsFunc(listed, record.Item.IsOverflowMarker)
}

// DiscardOverflow removes entries of the strangers, or of a ticket, until they no longer exceed what members list.
func (c *Client) DiscardOverflow(owner *identity.Key, name string, timeout time.Duration, onDone func(error)) env.Cancel {
	o := ownerOperation{operation: c.newOperation(owner.ID(), name, timeout), key: owner, discardsOverflow: true}
	o.discardOverflow(maxDiscardRotations, onDone)
	return o.stop
}

func (o ownerOperation) discardOverflow(rotationCount int, onDone func(error)) {
	o.list(lookup.ListOptions{}, func(listing *quorum.Listing, err error) {
		if !hasItems(err) || len(listing.OverfullTags) == 0 || rotationCount == 0 {
			onDone(err)
			return
		}
		control := listing.GetControl().Record
		o.rotate(control, control.DecodeInboxControl().InboxLimits, func(err error) {
			if err != nil && !errors.Is(err, record.ErrInvalid) {
				onDone(err)
			} else {
				o.discardOverflow(rotationCount-1, onDone)
			}
		})
	})
}

// signControl returns the control record of floor. Hashes order those of one floor, and one that changesLimits must outrank
// the concurrent rotation of another device. So it advances SignedAt until the top bit of the hash equals changesLimits.
func (o ownerOperation) signControl(floor uint64, limits record.InboxLimits, changesLimits bool) *record.Record {
	for signedAt := uint64(max(o.Env.WallTime().Unix(), 0)); ; signedAt++ {
		value := wire.Encode(&record.InboxControl{InboxLimits: limits, SignedAt: signedAt})
		signed := o.sign(o.key, record.KindInbox, record.BuildInboxSequence(floor, record.StateControl), value)
		isHashHigh := signed.Version().Hash[0] >= 0x80
		if isHashHigh == changesLimits {
			return signed
		}
	}
}

// Acknowledge removes the entries of ids for good. An ID that is not in the inbox is no error.
func (c *Client) Acknowledge(owner *identity.Key, name string, ids []record.ItemID, timeout time.Duration, onDone func(error)) env.Cancel {
	o := ownerOperation{operation: c.newOperation(owner.ID(), name, timeout), key: owner}
	if slices.Contains(ids, record.ItemID{}) {
		return c.Env.After(0, func() { onDone(fmt.Errorf("%w: an entry id is zero", record.ErrInvalid)) })
	}
	o.acknowledge(ids, onDone)
	return o.stop
}

func (o ownerOperation) acknowledge(ids []record.ItemID, onDone func(error)) {
	o.list(lookup.ListOptions{PartialTimeout: o.getRemainingTime() / 2}, func(listing *quorum.Listing, err error) {
		if !hasItems(err) {
			onDone(err)
			return
		}
		control, after, acknowledgedCount := listing.GetControl().Record, listing.Clone(), countAcknowledged(listing)
		var acknowledgements []*record.Record
		var quotaErr error
		for _, id := range ids {
			key, generation := record.DeriveItemKey(o.getKey(), id), getGeneration(control)+acknowledgementLead
			if listing.IsOverfull(key) && acknowledgedCount+len(acknowledgements) >= maxFloodAcknowledgements {
				quotaErr = fmt.Errorf("%w: the overfull inbox has %d acknowledgements: discard its overflow", lookup.ErrQuota, maxFloodAcknowledgements)
				continue
			}
			// Only a faulty member stores an entry of a future generation.
			if entry := listing.GetRecord(key); entry != nil {
				generation = max(generation, getGeneration(entry))
			}
			signed := o.sign(o.key, record.KindAcknowledgement, record.BuildInboxSequence(generation, record.StateAcknowledged), id[:])
			acknowledgements = append(acknowledgements, signed)
			after.Add(record.Item{Key: key, Version: signed.Version()}, signed)
		}
		o.write(control, acknowledgements, func(err error) {
			switch {
			case errors.Is(err, record.ErrInvalid):
				o.acknowledge(ids, onDone)
			case err != nil || listing.IsPartial || !o.isRotationDue(after):
				onDone(cmp.Or(err, quotaErr))
			default:
				o.startRotation(control, func() { onDone(nil) })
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

// startRotation retires the floor of control, which is saved. onDone runs when that ends, or after half of the remaining time.
// The rotation then goes on, because carrying some hundred entries takes longer. A later call repeats a failed one.
func (o ownerOperation) startRotation(control *record.Record, onDone func()) {
	isWaiting := true
	cancelTimer := o.Env.After(o.getRemainingTime()/2, func() {
		isWaiting = false
		onDone()
	})
	o.cancelStep = func() {
		isWaiting = false
		cancelTimer()
	}
	if o.rotating == nil {
		o.rotating = map[keyspace.Key]bool{}
	}
	o.rotating[o.getKey()] = true
	rotation := ownerOperation{operation: o.newOperation(o.owner, o.name, rotationTimeout), key: o.key}
	rotation.retireFloor(control, control.DecodeInboxControl().InboxLimits, func(error) {
		delete(o.rotating, o.getKey())
		if isWaiting {
			o.stop()
			onDone()
		}
	})
}

func (o ownerOperation) isRotationDue(listing *quorum.Listing) bool {
	control, excess := listing.GetControl().Record, 0
	for _, item := range listing.ListItems() {
		generation, state := record.SplitInboxSequence(item.Version.Sequence)
		switch {
		case generation > getGeneration(control)+acknowledgementLead:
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

// rotate saves control, so that later configurations keep its floor closed too, and then retires that.
func (o ownerOperation) rotate(control *record.Record, limits record.InboxLimits, onDone func(error)) {
	o.write(control, nil, func(err error) {
		if err != nil {
			onDone(err)
		} else {
			o.retireFloor(control, limits, onDone)
		}
	})
}

// retireFloor raises the floor of control, which is saved, unless another device has done so.
func (o ownerOperation) retireFloor(control *record.Record, limits record.InboxLimits, onDone func(error)) {
	floor := getGeneration(control)
	o.list(lookup.ListOptions{MinControl: control.Sequence}, func(listing *quorum.Listing, err error) {
		if o.discardsOverflow && hasItems(err) && len(listing.OverfullTags) > 0 {
			err = nil
		}
		if err != nil || listing.GetControl().Version.Sequence != control.Sequence {
			onDone(err)
			return
		}
		var carried []*record.Record
		sequence := record.BuildInboxSequence(floor+1, record.StateCarried)
		for _, item := range listing.ListItems() {
			r := listing.GetRecord(item.Key)
			// The copy that another device has carried may not be saved.
			if r != nil && r.Kind == record.KindEntry && !listing.IsOverfull(item.Key) && (getGeneration(r) == floor || r.Sequence == sequence) {
				carried = append(carried, o.sign(o.key, record.KindEntry, sequence, r.Value))
			}
		}
		o.write(control, carried, func(err error) {
			if err != nil {
				onDone(err)
			} else {
				o.write(o.signControl(floor+1, limits, limits != control.DecodeInboxControl().InboxLimits), nil, onDone)
			}
		})
	})
}
