package adversary

import (
	"encoding/binary"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
)

// hashesPerSecond is the rate of a colluder's own desktop: eight cores with SHA-256 instructions.
const hashesPerSecond = 64 << 20

// AcceptEmulatedWork makes the peer n accept the proofs of work that colluders emulate. An attacker hashes on its own
// machine, whereas a colluder's hashing would use the core that it shares with honest peers. Clients must still solve theirs.
func AcceptEmulatedWork(n *node.Node) {
	if n.Replica == nil {
		return
	}
	n.Replica.CountWorkBits = func(challenge ring.Hash, work uint64) uint8 {
		if work == deriveEmulatedWork(challenge) {
			return message.MaxWorkBits
		}
		return message.CountWorkBits(challenge, work)
	}
}

func deriveEmulatedWork(challenge ring.Hash) uint64 { return binary.BigEndian.Uint64(challenge[:]) }

func addEmulatedWork(write *message.Write) {
	write.Work = deriveEmulatedWork(message.DeriveWorkChallenge(write.Ref, write.Digest()))
}

// solveWork gives write the highest proof of work, and runs onSolved when the colluder's desktop would have found it.
func (c *Colluder) solveWork(write *message.Write, onSolved func()) {
	addEmulatedWork(write)
	duration := c.env.Random().ExpFloat64() * (1 << message.MaxWorkBits) / hashesPerSecond
	c.workEndsAt = max(c.workEndsAt, c.env.Now()) + time.Duration(duration*float64(time.Second))
	c.env.After(c.workEndsAt-c.env.Now(), onSolved)
}
