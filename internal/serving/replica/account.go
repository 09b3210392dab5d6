package replica

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

// checkDeviceRecord applies the revocations and the limit of an account to r, a record or promise. See spec/account.pml.
func (v *Replica) checkDeviceRecord(r *record.Record) message.VoteStatus {
	key := r.NameKey()
	control := v.loadRecord(record.MaskItem(key))
	if control != nil && (control.Kind == record.KindRevocation || r.GetGeneration() < control.DecodeAccountControl().MinGeneration) {
		return message.VoteInvalid
	}
	if v.findRegisters(key) != (registers{}) {
		return message.VoteSaved
	}
	// Earlier generations do not count, so a revoked device cannot have filled the account.
	names := map[record.ItemID]bool{}
	for entry := range v.store.Entries(key.Prefix(record.SharedKeyBits)) {
		if record.IsCoveredBy(entry.Key, record.MaskItem(key)) && entry.Version.Sequence>>record.GenerationShift >= r.GetGeneration() {
			names[record.GetItemID(entry.Key)] = true
		}
	}
	if len(names) >= record.MaxAccountNames {
		return message.VoteFull
	}
	return message.VoteSaved
}
