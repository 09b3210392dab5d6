package store

import (
	"encoding/hex"
	"strings"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/wire"
)

// A rival is a record that has lost to another one with the same sequence, by its hash. It may have been saved, so the
// winner must not be acknowledged. Its signed header proves that to other stores. It is kept in a state blob and is part
// of no digest, so release 770dcd6 opens and compares such a store like any other.

const (
	rivalStatePrefix = "rival/"
	// maxRivalCount limits the headers of a store. Any owner can create ties.
	maxRivalCount = 1024
)

func buildRivalStateName(key keyspace.Key) string {
	return rivalStatePrefix + hex.EncodeToString(key[:])
}

// NeedsRival reports whether rival has lost to the stored record of its key, and AddRival would keep it.
func (s *Store) NeedsRival(rival *record.Record) bool {
	entry, hasLost := s.findWinner(rival)
	if !hasLost {
		return false
	} else if kept := s.GetRival(entry.Key); kept != nil {
		return kept.Sequence != rival.Sequence || !entry.IsContested
	}
	return len(s.StateNames(rivalStatePrefix)) < maxRivalCount
}

// AddRival keeps the header of rival, whose signature the caller has verified, and marks the winner as contested.
func (s *Store) AddRival(rival *record.Record) {
	if s.NeedsRival(rival) {
		s.SetState(buildRivalStateName(rival.Key()), wire.Encode(rival.Prune()))
		s.markContested(rival)
	}
}

// findWinner returns the entry of the key of rival, and whether that has replaced rival and still has its value.
func (s *Store) findWinner(rival *record.Record) (entry Entry, hasLost bool) {
	entry, _ = s.Lookup(rival.Key())
	return entry, entry.Version.Sequence == rival.Sequence && entry.Version.Compare(rival.Version()) > 0 && !entry.Pruned
}

func (s *Store) markContested(rival *record.Record) {
	if entry, hasLost := s.findWinner(rival); hasLost {
		entry.IsContested = true
		s.index.insert(&entry, 0)
	}
}

// markContestedEntries restores the marks that a compaction has removed from the log.
func (s *Store) markContestedEntries() {
	for _, name := range s.StateNames(rivalStatePrefix) {
		if rival := s.loadRival(name); rival != nil {
			s.markContested(rival)
		}
	}
}

func (s *Store) loadRival(name string) *record.Record {
	rival := new(record.Record)
	if wire.Decode(s.State(name), rival) != nil {
		return nil
	}
	return rival
}

// GetRival returns the header of the rival of key, or nil.
func (s *Store) GetRival(key keyspace.Key) *record.Record {
	return s.loadRival(buildRivalStateName(key))
}

// ListContestedKeys returns the keys of prefix that have a rival. It deletes the headers whose winner is gone.
func (s *Store) ListContestedKeys(prefix keyspace.Prefix) (keys []keyspace.Key) {
	for _, name := range s.StateNames(rivalStatePrefix) {
		var key keyspace.Key
		decoded, _ := hex.DecodeString(strings.TrimPrefix(name, rivalStatePrefix)) // A malformed name matches no entry.
		copy(key[:], decoded)
		if entry, _ := s.Lookup(key); !entry.IsContested || entry.Pruned {
			s.SetState(name, nil)
		} else if prefix.Contains(key) {
			keys = append(keys, key)
		}
	}
	return keys
}
