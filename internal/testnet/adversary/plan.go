package adversary

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// Plan is the state that all colluders of a run share. The zero Plan means honest behaviour.
type Plan struct {
	// Strategies holds names of strategies, which select all their tactics, or of single tactics.
	Strategies []string
	// DelayMilliseconds is the time by which the delay strategy holds a reply back.
	DelayMilliseconds interface {
		Draw(random *rand.Rand) float64
	}
	// TargetKeys select the groups that the colluders flood, and try to fill with records.
	TargetKeys []keyspace.Key
	// FloodShare is the share of each flood that one colluder sends.
	FloodShare float64
	// Seed is the secret by which colluders recognize each other and make the same choices.
	Seed uint64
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
