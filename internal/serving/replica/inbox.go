package replica

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

// checkCollections returns the first refusal of checkCollection, or VoteSaved.
func (v *Replica) checkCollections(records []*record.Record, eras record.Eras) message.VoteStatus {
	for _, r := range records {
		status := v.checkCollection(r, records, eras)
		if status != message.VoteSaved {
			return status
		}
	}
	return message.VoteSaved
}

// checkCollection returns VoteSaved if the control record allows r. A writer puts its own control record first in records.
// The check applies to a stored record too: a transfer may have supplied that after the control record had excluded it.
func (v *Replica) checkCollection(r *record.Record, records []*record.Record, eras record.Eras) message.VoteStatus {
	if r.IsSignedByDevice() {
		return v.checkDeviceRecord(r, eras)
	}
	if r.Kind != record.KindEntry && r.Kind != record.KindAcknowledgement {
		return message.VoteSaved
	}
	controlKey := record.MaskItem(r.Key())
	control := records[0]
	stored, _ := v.store.Lookup(controlKey)
	if control.Key() != controlKey || stored.Version.Compare(control.Version()) > 0 {
		control = v.loadRecord(controlKey)
	}
	if control == nil && record.GetItemID(r.Key()).IsAnnouncement() {
		return message.VoteSaved
	}
	if control == nil {
		return message.VoteInvalid
	}
	return v.checkInboxRecord(r, control, len(records), eras.Current)
}

// checkInboxRecord applies the generations and the limits of an inbox to r, one of recordCount records. See spec/inbox.pml.
func (v *Replica) checkInboxRecord(r, control *record.Record, recordCount int, era uint16) message.VoteStatus {
	floor := control.GetInboxFloor(era)
	generation, state := record.SplitInboxSequence(r.Sequence)
	switch {
	case generation <= floor || state == record.StateAppended && generation > floor+record.OpenGenerationCount:
		return message.VoteInvalid
	case state != record.StateAppended:
		return message.VoteSaved
	}
	key, limits := r.Key(), control.DecodeInboxControl()
	tag := record.GetItemID(key).GetTicketTag()
	if tag == 0 && record.CountEntryWorkBits(key, r.Sequence, r.DecodeEnvelope().Work) < limits.WorkBits {
		return message.VoteInvalid
	}
	counts := map[uint32]int{}
	for _, item := range v.listItems(record.MaskItem(key), control) {
		_, itemState := record.SplitInboxSequence(item.Version.Sequence)
		switch {
		case item.Key == key && (itemState != record.StateAcknowledged || item.Version.Sequence > r.Sequence):
			return message.VoteSaved
		case itemState != record.StateControl && itemState != record.StateAcknowledged:
			counts[record.GetItemID(item.Key).GetTicketTag()]++
		}
	}
	// The other records of the write count in advance, except one for the control record.
	counts[tag] += max(recordCount-2, 0)
	isFull := counts[tag] >= int(limits.StrangerCapacity)
	if tag != 0 {
		isFull = counts[tag] >= int(limits.TicketCapacity) || countTicketEntries(counts, int(limits.TicketCapacity)) >= record.MaxInboxCapacity
	}
	if isFull {
		return message.VoteFull
	}
	return message.VoteSaved
}

// countTicketEntries sums the counts of the ticket tags, each up to ticketCapacity. The holder of a ticket can exceed that
// by giving each member other entries, which transfers merge, and must not use the capacity of other tickets in this way.
func countTicketEntries(counts map[uint32]int, ticketCapacity int) (total int) {
	for tag, count := range counts {
		if tag != 0 {
			total += min(count, ticketCapacity)
		}
	}
	return total
}
