package adversary

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

// Plan is the state that all colluders of a run share. The zero Plan means honest behaviour.
type Plan struct {
	// Strategies holds names of strategies, which select all their tactics, or of single tactics.
	Strategies []string
	// Delays are samples of the time by which the delay strategy holds a reply back.
	Delays []time.Duration
	// TargetKeys select the groups that floods and ground records aim at.
	TargetKeys []keyspace.Key
	Colluders  []identity.ID
	// Seed lets all colluders make the same choices.
	Seed uint64
	// FloodLookupRate and FloodWriteRate are in requests per second and colluder.
	FloodLookupRate, FloodWriteRate float64
}

// hashShared returns a digest of parts that is the same at every colluder.
func (c *Colluder) hashShared(parts ...[]byte) ring.Hash {
	input := binary.BigEndian.AppendUint64(nil, c.plan.Seed)
	for _, part := range parts {
		input = append(input, part...)
	}
	return sha256.Sum256(input)
}

// chooseShared returns a number below count that is the same at every colluder.
func (c *Colluder) chooseShared(count int, parts ...[]byte) int {
	hash := c.hashShared(parts...)
	return int(binary.BigEndian.Uint16(hash[:])) % count
}

func (c *Colluder) isColluder(id identity.ID) bool { return c.colluders[id] || id == c.key.ID() }

// listColluders returns the slots of config whose members collude.
func (c *Colluder) listColluders(config *ring.Config) (slots ring.Slots) {
	for slot, member := range config.Members {
		if c.isColluder(member.ID) {
			slots = slots.With(slot)
		}
	}
	return slots
}
