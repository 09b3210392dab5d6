package lookup

import (
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
)

const (
	// clockShift converts Unix milliseconds to a sequence number.
	clockShift   = 8
	maxEraOffset = 1<<record.EraShift - 1
	// maxClockSequence leaves half of an era for steps, however wrong the clock is.
	maxClockSequence = 1 << (record.EraShift - 1)
	// maxSequenceStep limits the random step that keeps two devices from choosing the same number.
	// It equals about one second of the clock.
	maxSequenceStep = 1 << 18
	// maxIssuedSequences limits the keys with an unfinished or failed write that a client remembers.
	maxIssuedSequences = 32 << 10
)

// ErrRevoked accompanies ErrSuperseded if the latest version of the key is a revocation.
var ErrRevoked = errors.New("the name is permanently revoked")

var errWriteRevoked = fmt.Errorf("%w: %w", ErrSuperseded, ErrRevoked)

// ReserveSequence passes a sequence number to onDone that outranks every stored version of key, and
// every earlier write and reservation of this client, whatever its outcome. A certificate could lack a stored version.
func (c *Client) ReserveSequence(key keyspace.Key, timeout time.Duration, onDone func(uint64, error)) env.Cancel {
	return c.readQuorum(key, GetOptions{Timeout: timeout, isForWrite: true}, func(seen observation) {
		if seen.Err != nil && !errors.Is(seen.Err, ErrReopened) {
			onDone(0, seen.Err)
			return
		}
		issued, _ := c.issuedSequences.Get(key)
		if issued>>record.EraShift > uint64(seen.era) {
			// Members refuse a future era, so following it would fail every write.
			issued = 0
		}
		known := max(getVersion(seen.Record).Sequence, c.cache.getMinVersion(key).Sequence, issued)
		if known == record.RevocationSequence {
			onDone(0, errWriteRevoked)
			return
		}
		sequence := c.chooseSequence(known, seen.era)
		if sequence == known {
			onDone(0, fmt.Errorf("%w: sequence %d is the last of its era", ErrSuperseded, known))
			return
		}
		c.issuedSequences.Add(key, sequence)
		onDone(sequence, nil)
	})
}

// chooseSequence returns a number above known, if its era has one. It follows the clock, so that it
// also outranks most failed writes that neither this client nor the quorum knows.
func (c *Client) chooseSequence(known uint64, era uint16) uint64 {
	eraStart := max(uint64(era), known>>record.EraShift) << record.EraShift
	base := max(known, eraStart+convertToSequence(c.env.WallTime()))
	return base + min(1+c.env.Random().Uint64N(maxSequenceStep), eraStart+maxEraOffset-base)
}

func convertToSequence(wallTime time.Time) uint64 {
	return min(uint64(max(wallTime.UnixMilli(), 0)), maxClockSequence>>clockShift) << clockShift
}

// IsAheadOfClock reports whether a client that does not know sequence might choose a lower one at wallTime.
func IsAheadOfClock(sequence uint64, wallTime time.Time) bool {
	return sequence != record.RevocationSequence && sequence&maxEraOffset > convertToSequence(wallTime)
}

// MarkIssued makes later reservations of key outrank sequence, unless it is that of a revocation.
func (c *Client) MarkIssued(key keyspace.Key, sequence uint64) {
	if issued, _ := c.issuedSequences.Get(key); sequence > issued && sequence != record.RevocationSequence {
		c.issuedSequences.Add(key, sequence)
	}
}

// markStored records that a quorum holds e or a newer version, which every later read finds.
func (c *Client) markStored(e entry) {
	c.cache.remember(observation{GetResult: GetResult{Record: e.record}, isConfirmed: true})
	if issued, _ := c.issuedSequences.Peek(e.key); issued <= e.record.Sequence {
		c.issuedSequences.Remove(e.key)
	}
}
