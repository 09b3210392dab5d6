package store

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// A record covers the promises of its name up to its own version: it tells later writers all that they would. So a store
// drops them, and a record stands for its promise key in every comparison. Nothing covers a fence, and a promise covers
// no record. A key does not show its role, so each rule below needs one entry from the local store. See spec/promise.pml.

// CountPromises returns the number of promises and fences, which Usage includes.
func (s *Store) CountPromises() uint64 { return s.index.promiseCount }

// GetNameUsage is Usage, but counts the entries of one name once.
func (s *Store) GetNameUsage(prefix keyspace.Prefix) (nameCount, byteCount uint64) {
	selected := s.index.selectRange(prefix)
	return selected.recordCount - selected.repeatedCount, selected.byteCount
}

// hasLowerRole reports whether the bucket n has an entry of the name of promise with a lower role. The entries of a
// name share a bucket, unless more than bucketSize keys share record.SharedKeyBits.
func (n *node) hasLowerRole(promise *Entry) bool {
	for role := range promise.Role {
		key := role.DeriveKey(promise.Role.DeriveKey(promise.Key))
		_, found := n.search(&key)
		if found {
			return true
		}
	}
	return false
}

// FindCovering returns the entry of key, or a higher one that covers it: a local record whose promise has that key, or
// the control record of its collection.
func (s Index) FindCovering(key keyspace.Key) Entry {
	entry, _ := s.Lookup(key)
	if other := s.root.find(record.RolePromise.DeriveKey(key)); other != nil && other.isRecord && other.Version.Compare(entry.Version) > 0 {
		entry = *other
	}
	if control := s.root.findControl(key); control != nil && control.Version.Compare(entry.Version) > 0 {
		return *control
	}
	return entry
}

// FindCovering is Index.FindCovering.
func (s *Store) FindCovering(key keyspace.Key) Entry { return Index{s.index}.FindCovering(key) }

// Covers reports whether s holds local, an entry of the local store, or something that replaces it.
func (s Index) Covers(local Entry) bool {
	entry, _ := s.Lookup(local.Key)
	if local.Role == record.RolePromise && entry.Version.Compare(local.Version) < 0 {
		entry, _ = s.Lookup(record.RolePromise.DeriveKey(local.Key))
	}
	control := s.root.findControl(local.Key)
	return entry.Version.Compare(local.Version) >= 0 || control != nil && control.Version.Compare(local.Version) > 0
}

// Merge returns s as a store would be after it had received entries, which are newer.
func (s Index) Merge(entries ...Entry) Index {
	s = s.With(entries...)
	for _, entry := range entries {
		for _, key := range s.root.listCovered(entry) {
			s = s.Without(key)
		}
	}
	return s
}

// listCovered returns the keys below n that entry covers: a local promise, or the items of a control record.
func (n *node) listCovered(entry Entry) (keys []keyspace.Key) {
	promise := n.find(record.RolePromise.DeriveKey(entry.Key))
	if promise != nil && promise.Role == record.RolePromise && promise.Version.Compare(entry.Version) <= 0 {
		keys = append(keys, promise.Key)
	}
	if record.IsControlKey(entry.Key) && entry.Version.CoversItems() {
		n.selectRange(entry.Key.Prefix(record.SharedKeyBits)).walk(func(item *Entry) bool {
			if record.IsCoveredBy(item.Key, entry.Key) && item.Version.Compare(entry.Version) < 0 {
				keys = append(keys, item.Key)
			}
			return true
		})
	}
	return keys
}

// findControl returns the control record below n that can cover key, or nil. See spec/inbox.pml.
func (n *node) findControl(key keyspace.Key) *Entry {
	if record.GetItemID(key) == (record.ItemID{}) {
		return nil
	}
	if control := n.find(record.MaskItem(key)); control != nil && control.Version.CoversItems() {
		return control
	}
	return nil
}
