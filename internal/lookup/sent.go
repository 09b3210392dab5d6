package lookup

import (
	"bytes"
	"errors"
	"fmt"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
)

// reservationRetention exceeds the time in which the slowest limited clock passes a sequence of the fastest one.
const reservationRetention = 2 * maxClockWait

// ErrSequenceNotSaved accompanies ErrUnavailable for a write that was not sent because its SequenceLog failed.
var ErrSequenceNotSaved = errors.New("sequence number not saved in the data or cache directory")

// SentSequence identifies a write that may be on a few members, where a quorum read can miss it.
type SentSequence struct {
	Key      keyspace.Key
	Sequence uint64
}

// SequenceLog keeps a set of SentSequence across restarts. It applies changes in the order of the calls.
type SequenceLog interface {
	// Add passes nil to onDurable, in a later callback, once sequences survive a power loss.
	Add(sequences []SentSequence, onDurable func(error))
	// Remove need not be durable.
	Remove(sequence SentSequence)
}

// sentSequences holds the highest sent sequence of each key until a quorum has that or a newer version.
// No clock can tell that an entry is obsolete, because the clock may go back.
type sentSequences struct {
	highest map[keyInEra]uint64
	// attempted is highest without the reservations of this process. The log has no hashes, so a loaded entry has the highest.
	attempted map[keyInEra]record.Version
	// log is nil for a client without a directory.
	log SequenceLog
}

// UseSequenceLog makes the writes of c outrank loaded, which is the content of log, and makes each
// write wait until log has its sequence. A further call adds to loaded.
func (c *Client) UseSequenceLog(log SequenceLog, loaded []SentSequence) {
	c.sent.log = log
	for _, sequence := range loaded {
		c.sent.keepHighest(sequence)
		// The entry of a reservation is one below its sequence.
		c.markReserved(sequence.Key, sequence.Sequence+1)
		c.sent.markAttempted(sequence.Key, record.Version{Sequence: sequence.Sequence, Hash: [16]byte(bytes.Repeat([]byte{0xff}, 16))})
	}
}

// add reports whether entries may be sent at once. Otherwise it runs onDurable later.
func (s *sentSequences) add(entries []entry, onDurable func(error)) (isDurable bool) {
	var added []SentSequence
	for _, e := range entries {
		if !e.record.IsFinal() {
			added = append(added, SentSequence{e.key, e.record.Sequence})
			s.markAttempted(e.key, e.record.Version())
		}
	}
	if isDurable = s.log == nil || len(added) == 0; isDurable {
		for _, sequence := range added {
			s.keepHighest(sequence)
		}
		return true
	}
	s.log.Add(added, func(err error) {
		for index := 0; err == nil && index < len(added); index++ {
			s.keepHighest(added[index])
		}
		onDurable(err)
	})
	return false
}

func (s *sentSequences) markAttempted(key keyspace.Key, version record.Version) {
	if slot := newKeyInEra(key, version.Sequence); version.Compare(s.attempted[slot]) > 0 {
		s.attempted[slot] = version
	}
}

// logSequence passes sequence to onDone once the reservations after a restart outrank it. Its write may never
// come, or come through another client, so the log keeps it only until every limited clock has passed it.
func (r *reservation) logSequence(sequence uint64, onDone func(uint64, error)) {
	// After a restart, each entry counts as sent, and would refuse a conditional record with this very sequence.
	e, sent, reserved := r.client.env, &r.client.sent, SentSequence{r.key, sequence - 1}
	isPending := true
	finish := func(err error) {
		if !isPending {
			return
		}
		if r.stop(); err != nil {
			onDone(0, fmt.Errorf("%w: %w: %w", ErrUnavailable, ErrSequenceNotSaved, err))
		} else {
			onDone(sequence, nil)
		}
	}
	cancelTimeout := e.After(r.client.getRemainingTime(r.deadline), func() { finish(errors.New("timeout")) })
	r.cancelWait = func() {
		isPending = false
		cancelTimeout()
	}
	sent.log.Add([]SentSequence{reserved}, func(err error) {
		if err == nil && r.measureExcess(sequence) > 0 {
			sent.keepHighest(reserved)
		} else {
			e.After(reservationRetention, func() {
				if sent.highest[newKeyInEra(r.key, sequence)] != reserved.Sequence {
					sent.log.Remove(reserved)
				}
			})
		}
		finish(err)
	})
}

// keepHighest keeps the higher of logged and the present entry of its key, and removes the other from the log.
func (s *sentSequences) keepHighest(logged SentSequence) {
	slot := newKeyInEra(logged.Key, logged.Sequence)
	previous, exists := s.highest[slot]
	s.highest[slot] = max(previous, logged.Sequence)
	if exists && previous != logged.Sequence && s.log != nil {
		s.log.Remove(SentSequence{logged.Key, min(previous, logged.Sequence)})
	}
}

// removeUpTo removes the entry that covered, which a quorum holds, makes obsolete.
func (s *sentSequences) removeUpTo(covered SentSequence) {
	slot := newKeyInEra(covered.Key, covered.Sequence)
	if s.attempted[slot].Sequence <= covered.Sequence {
		delete(s.attempted, slot)
	}
	if highest, exists := s.highest[slot]; exists && highest <= covered.Sequence && covered.Sequence != record.RevocationSequence {
		delete(s.highest, slot)
		if s.log != nil {
			s.log.Remove(SentSequence{covered.Key, highest})
		}
	}
}
