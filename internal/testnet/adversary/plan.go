package adversary

import (
	"crypto/sha256"
	"encoding/binary"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/scenario"
)

// Plan is the state that all colluders of a run share. The zero Plan means honest behaviour.
type Plan struct {
	// Strategies holds names of strategies, which select all their tactics, or of single tactics.
	Strategies []string
	// DelayMilliseconds is the time by which the delay strategy holds a reply back.
	DelayMilliseconds scenario.Distribution
	// TargetKeys select the groups that the colluders try to fill with records.
	TargetKeys []keyspace.Key
	// Seed is the secret by which colluders recognize each other and make the same choices.
	Seed uint64
}

// NewPlan returns the plan of a scenario run.
func NewPlan(setup *driver.Setup) Plan {
	attack := setup.Scenario.Attack
	return Plan{
		Strategies: attack.Strategies, DelayMilliseconds: attack.DelayMilliseconds,
		TargetKeys: setup.TargetKeys, Seed: setup.Scenario.Seed,
	}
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
