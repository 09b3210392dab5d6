package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pollen.example/pollen/internal/format/wire"
)

// MaxStateSize limits the name plus the value of one state blob, in bytes.
const MaxStateSize = maxPayloadSize - 16

// stateTable tracks the state blobs. Only changed blobs are held in memory, and only their
// latest value reaches the log.
type stateTable struct {
	loggedStates map[string]location
	// changedStates overrides loggedStates. An empty value is a deletion.
	changedStates map[string][]byte
}

// SetState stores a copy of value under name. An empty value deletes the blob. A blob over
// MaxStateSize fails the Store permanently, because no later Sync could be truthful.
func (s *Store) SetState(name string, value []byte) {
	if size := len(name) + len(value); size > MaxStateSize {
		_ = s.fail(fmt.Errorf("state %q is %d bytes, limit is %d", name, size, MaxStateSize))
		return
	}
	s.changedStates[name] = bytes.Clone(value)
	s.scheduleCommit()
}

// DeleteStates deletes the blobs whose names start with one of namePrefixes.
func (s *Store) DeleteStates(namePrefixes ...string) {
	for _, namePrefix := range namePrefixes {
		for _, name := range s.StateNames(namePrefix) {
			s.SetState(name, nil)
		}
	}
}

// State returns a copy of the blob name. It returns nil if there is none, or if reading it
// failed, which Err then reports.
func (s *Store) State(name string) []byte {
	if value, isChanged := s.changedStates[name]; isChanged {
		return append([]byte(nil), value...)
	}
	var state stateChange
	if at, found := s.loggedStates[name]; !found || s.readValue(at, &state) != nil {
		return nil
	}
	return state.value
}

// StateNames returns the sorted names of the blobs that start with namePrefix.
func (s *Store) StateNames(namePrefix string) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(s.loggedStates)), maps.Keys(s.changedStates))
	names = slices.DeleteFunc(names, func(name string) bool {
		value, isChanged := s.changedStates[name]
		return !strings.HasPrefix(name, namePrefix) || isChanged && len(value) == 0
	})
	slices.Sort(names)
	return slices.Compact(names)
}

// logChangedStates moves the changed blobs to the pending frames.
func (s *Store) logChangedStates() {
	for _, name := range slices.Sorted(maps.Keys(s.changedStates)) {
		state := &stateChange{name, s.changedStates[name]}
		s.indexState(state, s.appendPending(frameState, state))
	}
	clear(s.changedStates)
}

func (s *Store) indexState(state *stateChange, at location) {
	if len(state.value) == 0 {
		delete(s.loggedStates, state.name)
	} else {
		s.loggedStates[state.name] = at
	}
}

func addFormatVersion(expected uint8, value wire.Value) wire.Value {
	return wire.Func(func(c *wire.Codec) {
		c.Version(expected, "state was written by a newer release")
		value.Code(c)
	})
}

// EncodeState sets the state entry name to formatVersion followed by the encoding of value.
func (s *Store) EncodeState(name string, formatVersion uint8, value wire.Value) {
	s.SetState(name, wire.Encode(addFormatVersion(formatVersion, value)))
}

// DecodeState reads an entry that EncodeState wrote. It leaves value unchanged if there is none.
func (s *Store) DecodeState(name string, formatVersion uint8, value wire.Value) error {
	data := s.State(name)
	if data == nil {
		return nil
	}
	if err := wire.Decode(data, addFormatVersion(formatVersion, value)); err != nil {
		return fmt.Errorf("read state %q: %w", name, err)
	}
	return nil
}
