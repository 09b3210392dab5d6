package replica

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/storage/store"
)

// registers holds the entries of one name, by record.Role. An absent one is zero.
//
// A member only merges them by maximum and reports them, and the writer decides. A promise never makes it refuse or hide a
// record: one below a promise may have been saved before it. spec/register.pml is the model.
type registers [record.RoleCount]store.Entry

func (v *Replica) findRegisters(nameKey keyspace.Key) (held registers) {
	for role := range record.RoleCount {
		held[role], _ = v.store.Lookup(role.DeriveKey(nameKey))
	}
	return held
}

// findHighest returns the entry with the highest version. Among equal ones, it prefers the fence.
func (held registers) findHighest() store.Entry {
	slices.Reverse(held[:])
	return slices.MaxFunc(held[:], func(a, b store.Entry) int { return a.Version.Compare(b.Version) })
}

// needs reports whether to store r. A promise must be above the record too, or any reader could add one to any name.
func (held registers) needs(r *record.Record, terms message.WriteTerms) bool {
	version := r.Version()
	if r.Role == record.RoleFence && terms.Yields && held.findHighest().Version.Compare(terms.Seen) > 0 {
		return false
	}
	return version.Compare(held[r.Role].Version) > 0 && version.Compare(held[record.RoleRecord].Version) > 0
}

// addStanding completes vote, the acknowledgement of write, and returns what to attach to it, or nil.
func (v *Replica) addStanding(vote *message.Vote, write *message.Write) *record.Record {
	if write.NeedsTime {
		vote.Deadline = v.readClock()
	}
	for _, r := range write.Records {
		held := v.findRegisters(r.NameKey())
		if conflicting := v.findConflicting(held, r, write.WriteTerms); conflicting.Version.Sequence != 0 {
			vote.Standing, vote.Version = message.StandingContested, conflicting.Version
			return v.loadConflicting(conflicting, r)
		}
		// A member that allows newer versions does not report them, which keeps the votes equal.
		if write.AllowsNewer || held[record.RoleRecord].Version != r.Version() {
			vote.Standing = message.StandingAccepted
		}
	}
	if first := write.Records[0]; first.Role == record.RoleFence {
		base, _ := v.store.Lookup(first.NameKey())
		vote.Version = base.Version
		if base.Version.Compare(write.Base) > 0 {
			return v.loadRecord(base.Key)
		}
	}
	return nil
}

// findConflicting returns the entry that contests r, which the store has merged, or a zero one. message.Write.FindContested
// recognizes its record.
func (v *Replica) findConflicting(held registers, r *record.Record, terms message.WriteTerms) store.Entry {
	version, stored, fence, highest := r.Version(), held[record.RoleRecord], held[record.RoleFence], held.findHighest()
	promise, isTieOrOlder := held[record.RolePromise], stored.Version.Sequence >= r.Sequence && stored.Version != version
	switch {
	case r.IsFinal():
	case r.Role == record.RoleFence && stored.Version.Sequence >= r.Sequence:
		return stored
	case r.Role == record.RoleFence && fence.Version.Compare(version) < 0:
		// The member has yielded.
		return highest
	case r.Role == record.RoleFence && (fence.Version != version || !v.holdsProof(fence.Key, r.Signature)):
		return fence
	case r.Role == record.RoleFence && r.IsAccountControl() && promise.Version.Sequence >= r.Sequence && promise.Version != version:
		// Another change may have sent a record of this generation. A transfer of r can have replaced its fence.
		return promise
	case r.Role == record.RoleFence:
	case terms.FenceProof != identity.Signature{} && fence.Version == version && !v.holdsProof(fence.Key, terms.FenceProof):
		return fence
	case terms.AllowsNewer && r.Role == record.RolePromise && stored.Version.IsRevocation():
		return stored
	case terms.AllowsNewer && fence.Version.Compare(version) > 0:
		return fence
	case terms.RejectsTie && isTieOrOlder && stored.Version.Sequence == r.Sequence:
		return stored
	case terms.AllowsNewer:
	case highest.Version != version:
		return highest
	case isTieOrOlder:
		return stored
	}
	return store.Entry{}
}

// holdsProof reports whether the stored fence of key is that of the writer that has made proof. Two devices can
// sign equal records, such as the next value of a counter, and their fences then differ only by their salts.
func (v *Replica) holdsProof(key keyspace.Key, proof identity.Signature) bool {
	stored := v.loadRecord(key)
	return stored != nil && stored.Signature == proof
}

// loadConflicting returns what proves that conflicting contests r. A promise does not contest a fence that it has reached.
func (v *Replica) loadConflicting(conflicting store.Entry, r *record.Record) *record.Record {
	if r.Role == record.RoleFence && conflicting.Version.Sequence >= r.Sequence {
		return v.loadRecord(conflicting.Key)
	}
	return v.loadWithoutValue(conflicting.Key)
}

// loadWithoutValue is loadRecord, but returns the promise of a named record with a value, which is smaller.
func (v *Replica) loadWithoutValue(key keyspace.Key) *record.Record {
	stored := v.loadRecord(key)
	if stored != nil && len(stored.Value) > 0 {
		stored, _ = stored.BuildPromise(v.networkID, record.RolePromise, 0) // It fails only for a blob.
	}
	return stored
}
