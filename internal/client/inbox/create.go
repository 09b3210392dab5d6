package inbox

import (
	"errors"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
)

// creation is the operation of Create. A control record cannot skip a floor, so it outranks another by further rotations.
// spec/inbox_limits.pml is the model.
type creation struct {
	*ownerOperation

	limits record.InboxLimits
	onDone func(error)
	// minFloor is above each announcement of other limits that must not outrank the call. It is zero until the first listing.
	minFloor uint64
	// saved is the version of the latest control record that the call has saved.
	saved record.Version
}

// Create saves the inbox with limits, which must be valid. An existing one keeps its entries. The limits outrank those of
// every call that has ended before, even with an error.
func (c *Client) Create(owner *identity.Key, name string, limits record.InboxLimits, options lookup.WriteOptions, onDone func(error)) env.Cancel {
	o := &creation{ownerOperation: c.newOwnerOperation(owner, name, options), limits: limits}
	o.onDone, o.restartsTimeout = o.withOutcome(onDone), options.Timeout == 0
	o.read()
	return o.stop
}

func (o *creation) read() {
	o.list(lookup.ListOptions{PartialTimeout: o.getRemainingTime() / 3}, func(listing *quorum.Listing, err error) {
		isAbsent := errors.Is(err, lookup.ErrNotFound) || errors.Is(err, lookup.ErrReopened)
		isAnnouncement := func(key keyspace.Key) bool { return record.GetItemID(key).IsAnnouncement() }
		if !isAbsent && !hasItems(err) || slices.ContainsFunc(listing.Undecided, isAnnouncement) {
			o.onDone(err)
			return
		}
		o.raiseMinFloor(listing)
		switch control := listing.GetControl(); {
		case isAbsent:
			o.writeFirstControl(listing.Eras.Current)
		case o.mayBeReplacedBy(control.Record):
			o.onDone(fmt.Errorf("%w: a concurrent call has set other limits, which may have replaced those of this one", lookup.ErrUnavailable))
		case control.Record.DecodeInboxControl().InboxLimits != o.limits || getGeneration(control.Record) < o.minFloor:
			// A call that begins after the limits are in effect must outrank their repetition, as it does a rotation.
			o.rotate(listing, record.Announcement{InboxLimits: o.limits, IsRotation: o.sent != nil}, o.handleWrite)
		case control.Version != o.saved:
			// A rotation that has missed this record is in the listing after it is saved.
			o.writeControl(control.Record, o.handleWrite)
		default:
			o.onDone(nil)
		}
	})
}

// mayBeReplacedBy reports whether control can be that of a call that has followed the record that o has sent. Another
// rotation would then apply o twice.
func (o *creation) mayBeReplacedBy(control *record.Record) bool {
	return o.sent != nil && control.DecodeInboxControl().InboxLimits != o.limits &&
		(control.Sequence > o.sent.Sequence || getGeneration(control) >= o.minFloor)
}

// raiseMinFloor ignores the calls that begin after the first listing. They are concurrent, and two would otherwise never end.
func (o *creation) raiseMinFloor(listing *quorum.Listing) {
	isFirst := o.minFloor == 0
	// A rollback may have lost announcements of the earlier eras.
	o.minFloor = max(o.minFloor, getFirstFloor(listing.Eras.Current))
	for _, item := range listing.ListItems() {
		id := record.GetItemID(item.Key)
		if announced := id.DecodeAnnouncement(); id.IsAnnouncement() && announced.InboxLimits != o.limits && (isFirst || announced.IsRotation) {
			floor, _ := record.SplitInboxSequence(item.Version.Sequence)
			o.minFloor = max(o.minFloor, floor+1)
		}
	}
}

// getFirstFloor returns the lowest floor of a control record of era.
func getFirstFloor(era uint16) uint64 {
	eraFloor, _ := record.SplitInboxSequence(uint64(era) << record.EraShift)
	return eraFloor + 1
}

func (o *creation) writeFirstControl(era uint16) {
	announcement := record.Announcement{InboxLimits: o.limits, Peak: record.FindPeakCapacities(nil, o.limits)}
	o.write(o.signAcknowledgement(announcement.BuildID(), getFirstFloor(era)), nil, func(err error) {
		if err != nil {
			o.handleWrite(nil, err)
		} else {
			o.writeControl(o.signControl(getFirstFloor(era), announcement), o.handleWrite)
		}
	})
}

// handleWrite reads again unless the write has failed, because the control record of another device may have the same floor.
func (o *creation) handleWrite(saved *record.Record, err error) {
	if err != nil && !errors.Is(err, record.ErrInvalid) {
		o.onDone(err)
		return
	}
	if o.restartsTimeout {
		// A repetition is no progress.
		o.restartsTimeout, o.deadline = saved != nil, o.Env.Now()+lookup.DefaultTimeout
	}
	o.saved = quorum.NewCandidate(saved).Version
	o.read()
}
