// Package stored is the format in which a peer keeps its memberships, and what belongs to them, in the state entries of
// its store. A change is durable after the next Store.Sync.
package stored

import (
	"encoding/hex"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/storage/store"
)

const (
	membershipStatePrefix = "group/membership/"
	commitStatePrefix     = "group/commit/"
	listStatePrefix       = "group/list/"

	stateFormatVersion = 1
)

// Table holds the state entries of one kind, each under a key that follows from its value.
type Table[V wire.Value] struct {
	store      *store.Store
	namePrefix string
	newValue   func() V
	getKey     func(V) string
}

// OpenMemberships returns the memberships of the current identity.
func OpenMemberships(s *store.Store) Table[*Membership] {
	return Table[*Membership]{
		s, membershipStatePrefix, func() *Membership { return new(Membership) },
		func(m *Membership) string { return encodeHash(m.Own.Config) },
	}
}

// OpenCommits returns the first configurations of resets, which their loaders may have opened.
func OpenCommits(s *store.Store) Table[*ring.Proof] {
	return Table[*ring.Proof]{
		s, commitStatePrefix, func() *ring.Proof { return new(ring.Proof) },
		func(first *ring.Proof) string { return encodeHash(first.Config()) },
	}
}

// OpenLists returns the candidate lists, one for each prefix.
func OpenLists(s *store.Store) Table[*ring.CandidateList] {
	return Table[*ring.CandidateList]{
		s, listStatePrefix, func() *ring.CandidateList { return new(ring.CandidateList) },
		func(list *ring.CandidateList) string { return list.Prefix.String() },
	}
}

func encodeHash(config *ring.Config) string {
	hash := config.Hash()
	return hex.EncodeToString(hash[:])
}

// Write adds value, or replaces the entry with its key.
func (t Table[V]) Write(value V) {
	t.store.EncodeState(t.namePrefix+t.getKey(value), stateFormatVersion, value)
}

// Delete removes the entry with the key of value.
func (t Table[V]) Delete(value V) { t.store.SetState(t.namePrefix+t.getKey(value), nil) }

// ReadAll returns the entries in the order of their keys.
func (t Table[V]) ReadAll() (values []V, err error) {
	for _, name := range t.store.StateNames(t.namePrefix) {
		value := t.newValue()
		if err := t.store.DecodeState(name, stateFormatVersion, value); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
