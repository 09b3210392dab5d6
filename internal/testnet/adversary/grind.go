package adversary

import (
	"encoding/binary"
	"strconv"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

func init() {
	registerTactic(tactic{strategy: "identity_grinding", name: "ground_owner_key", onTick: fillTargetGroup})
}

const (
	// maxGrindAttempts bounds the names that a colluder tries for one record.
	maxGrindAttempts = 1 << 14
	// ticksPerGrindingWrite spaces the writes. The request_flood event covers higher rates.
	ticksPerGrindingWrite = 12
)

// fillTargetGroup searches for an owner key and a name whose record key is in the group of a
// target key, and writes a record of the largest size there. Member keys do not affect placement,
// so records are all that a search for keys can aim at a group.
func fillTargetGroup(c *Colluder) bool {
	if len(c.plan.TargetKeys) == 0 || c.env.Random().IntN(ticksPerGrindingWrite) != 0 {
		return false
	}
	target := pickRandom(c, c.plan.TargetKeys)
	route := c.node.Router.Find(target)
	if route == nil {
		c.node.Router.Resolve(target, false, func(*ring.Proof, error) {})
		return false
	}
	owner := identity.NewKey(identity.Seed(c.hashShared(binary.BigEndian.AppendUint64(nil, c.env.Random().Uint64()))))
	for attempt := range maxGrindAttempts {
		if name := strconv.Itoa(attempt); route.Config().Prefix.Contains(record.DeriveKey(owner.ID(), name)) {
			draft := record.Record{Name: name, Value: make([]byte, record.MaxValueSize)}
			c.node.Client.Put(owner, draft, lookup.WriteOptions{}, func(*record.Record, error) {})
			return true
		}
	}
	return false
}
