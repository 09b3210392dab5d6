package replica

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

// checkDeviceRecord applies the revocations and the limit of an account to r, a record or promise. See spec/account.pml.
func (v *Replica) checkDeviceRecord(r *record.Record, eras record.Eras) message.VoteStatus {
	key := r.NameKey()
	control := v.loadRecord(record.MaskItem(key))
	if !control.IsValidIn(eras) {
		control = nil
	}
	if r.IsRevokedBy(control) || control != nil && r.GetGeneration() < control.DecodeAccountControl().MinGeneration {
		return message.VoteInvalid
	}
	if v.findRegisters(key) != (registers{}) {
		return message.VoteSaved
	}
	names, currentNames := map[record.ItemID]bool{}, map[record.ItemID]bool{}
	for entry := range v.store.Entries(key.Prefix(record.SharedKeyBits)) {
		if !record.IsCoveredBy(entry.Key, record.MaskItem(key)) {
			continue
		}
		names[record.GetItemID(entry.Key)] = true
		if entry.Version.Sequence>>record.GenerationShift >= r.GetGeneration() {
			currentNames[record.GetItemID(entry.Key)] = true
		}
	}
	// A store does not tell a new name from a rewritten one, so the allowances of all generations add up. A revoked device
	// can have exceeded that sum, and so a generation with few names has space in any case.
	revision := r.GetGeneration() & record.MaxRevision
	if control != nil {
		// After a rollback, devices sign in revision 0.
		revision = max(revision, control.Sequence&record.MaxRevision)
	}
	if len(names) >= int(revision)*record.MaxAccountNames && len(currentNames) >= record.MaxAccountNames {
		return message.VoteFull
	}
	return message.VoteSaved
}
