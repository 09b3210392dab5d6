package lookup

import (
	"crypto/sha256"
	"encoding/binary"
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
	// maxSequenceLead, 750 ms, limits how far the random steps take a sequence ahead of the clock.
	maxSequenceLead = 750 << clockShift
	// maxStepWhileAhead limits the random step of a key that is further ahead. It lets the clock catch
	// up with a key that is written up to 30 times a second.
	maxStepWhileAhead = 1 << 14
	// residueCount is the modulus of deriveResidue. It allows a key 2,000 writes a second without a lead.
	residueCount = 1 << 7
	// maxReservations limits the keys with an unsent sequence that a client remembers.
	maxReservations = 32 << 10
)

// ErrRevoked accompanies ErrSuperseded if the latest version of the key is a revocation.
var ErrRevoked = errors.New("the name is permanently revoked")

var errWriteRevoked = fmt.Errorf("%w: %w", ErrSuperseded, ErrRevoked)

// keyInEra separates the sequences of a key by era. Members refuse a future era, so a sequence
// of one must neither be followed nor hide those of the current era.
type keyInEra struct {
	key keyspace.Key
	era uint16
}

func newKeyInEra(key keyspace.Key, sequence uint64) keyInEra {
	return keyInEra{key, uint16(sequence >> record.EraShift)}
}

// ReserveSequence passes a sequence number to onDone that outranks every stored version of key, and
// every earlier write and reservation of this client, whatever its outcome. A certificate could lack a stored version.
func (c *Client) ReserveSequence(key keyspace.Key, timeout time.Duration, onDone func(uint64, error)) env.Cancel {
	return c.readQuorum(key, GetOptions{Timeout: timeout, isForWrite: true}, func(seen observation) {
		if seen.Err != nil && !errors.Is(seen.Err, ErrReopened) {
			onDone(0, seen.Err)
			return
		}
		reserved, _ := c.reservations.Get(keyInEra{key, seen.era})
		known := max(getVersion(seen.Record).Sequence, c.cache.getMinVersion(key).Sequence, reserved, c.sent.highest[keyInEra{key, seen.era}])
		if known == record.RevocationSequence {
			onDone(0, errWriteRevoked)
			return
		}
		sequence := c.chooseSequence(known, seen.era, c.deriveResidue(key))
		if sequence == known {
			onDone(0, fmt.Errorf("%w: sequence %d is the last of its era", ErrSuperseded, known))
			return
		}
		c.markReserved(key, sequence)
		onDone(sequence, nil)
	})
}

// chooseSequence returns a number above known, if its era has one. It follows the clock, so that it
// also outranks the failed writes of other clients, which the quorum may not know. The random step and
// residue keep two clients from choosing the same number.
func (c *Client) chooseSequence(known uint64, era uint16, residue uint64) uint64 {
	eraStart := max(uint64(era), known>>record.EraShift) << record.EraShift
	now := eraStart + convertToSequence(c.env.WallTime())
	base, limit := max(known, now), now+maxSequenceLead
	var maxStep uint64
	if base < limit {
		maxStep = (limit - base) / 2
	} else {
		maxStep = min((base-limit)>>clockShift, maxStepWhileAhead)
	}
	step := 1 + c.env.Random().Uint64N(maxStep+1)
	step += (residue - base - step) % residueCount
	return base + min(step, eraStart+maxEraOffset-base)
}

// deriveResidue returns the low bits of this client's sequences of key. The steps of a frequently written
// key are small, but clients with different residues never collide, and a collision changes the salt.
func (c *Client) deriveResidue(key keyspace.Key) uint64 {
	if c.residueSalt == 0 {
		c.residueSalt = c.env.Random().Uint64()
	}
	return uint64(sha256.Sum256(binary.BigEndian.AppendUint64(key[:], c.residueSalt))[0]) % residueCount
}

func convertToSequence(wallTime time.Time) uint64 {
	return min(uint64(max(wallTime.UnixMilli(), 0)), maxClockSequence>>clockShift) << clockShift
}

// markReserved makes later reservations of key outrank sequence, unless it is that of a revocation.
func (c *Client) markReserved(key keyspace.Key, sequence uint64) {
	if reserved, _ := c.reservations.Get(newKeyInEra(key, sequence)); sequence > reserved && sequence != record.RevocationSequence {
		c.reservations.Add(newKeyInEra(key, sequence), sequence)
	}
}

// markCovered records that a quorum holds e or a newer version, which every later read finds.
func (c *Client) markCovered(e entry) {
	slot := newKeyInEra(e.key, e.record.Sequence)
	if reserved, _ := c.reservations.Peek(slot); reserved <= e.record.Sequence {
		c.reservations.Remove(slot)
	}
	c.sent.removeUpTo(SentSequence{e.key, e.record.Sequence})
}
