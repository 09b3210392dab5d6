package checkpoint

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// collectorCount is the number of members that receive all signatures. Each sends a checkpoint to
	// its share of the successor, so that the shares of two can be missing from a quorum.
	collectorCount = 7
	// maxSignaturesPerSlot limits the roots for which a collector keeps one member's signature.
	maxSignaturesPerSlot = 8
	// shareInterval separates the shares of a proposer that sends them all, which together overflow its send queue.
	shareInterval = stepDelay / 3
)

// collector builds checkpoints from signatures. Every signer has one, for its own proposals.
type collector struct {
	handoff *handoff
	// slots are the members that receive all signatures.
	slots []int
	// signatures holds the latest ones of each slot. They are verified only once they form a quorum.
	signatures [][]*message.CheckpointSignature
	certified  []ring.Hash
	// faulty are the members that have sent an invalid signature.
	faulty ring.Slots
	// onDisagreement runs once, when so many signatures differ that the members' own roots cannot form a quorum.
	onDisagreement func()
}

func newCollector(h *handoff, ranking []int) *collector {
	slots := ranking[:min(collectorCount, h.predecessor.FaultLimit()+1)]
	return &collector{handoff: h, slots: slots, signatures: make([][]*message.CheckpointSignature, len(ranking))}
}

// findCollector returns the collector that serves slot.
func (c *collector) findCollector(slot int) int { return c.slots[slot%len(c.slots)] }

func (c *collector) findSignature(slot int, digest ring.Hash) int {
	return slices.IndexFunc(c.signatures[slot], func(m *message.CheckpointSignature) bool { return m.Root == digest })
}

func (c *collector) listSigners(digest ring.Hash) (signers ring.Slots) {
	for slot := range c.signatures {
		if c.findSignature(slot, digest) >= 0 {
			signers = signers.With(slot)
		}
	}
	return signers
}

func (c *collector) addSignature(slot int, m *message.CheckpointSignature) {
	if c.faulty.Has(slot) || slices.Contains(c.certified, m.Root) || c.findSignature(slot, m.Root) >= 0 {
		return
	}
	c.signatures[slot] = append(c.signatures[slot][max(len(c.signatures[slot])+1-maxSignaturesPerSlot, 0):], m)
	if checkpoint := c.certify(m.Root); checkpoint != nil {
		c.certified, c.onDisagreement = append(c.certified, m.Root), nil
		c.sendToShare(checkpoint)
		c.handoff.addCheckpoint(checkpoint, c.handoff.predecessor.Contact(slot))
	} else if notify := c.onDisagreement; notify != nil && c.isDisagreeing() {
		c.onDisagreement = nil
		notify()
	}
}

func (c *collector) isDisagreeing() bool {
	signerCount, largestCount, counts := 0, 0, map[ring.Hash]int{}
	for _, signatures := range c.signatures {
		if len(signatures) > 0 {
			signerCount++
			counts[signatures[0].Root]++
			largestCount = max(largestCount, counts[signatures[0].Root])
		}
	}
	return signerCount-largestCount > c.handoff.predecessor.FaultLimit()
}

// certify returns the checkpoint of digest, or nil without a quorum of valid signatures.
func (c *collector) certify(digest ring.Hash) *message.Checkpoint {
	h, signers := c.handoff, c.listSigners(digest)
	if signers.Count() < h.predecessor.Quorum() {
		return nil
	}
	certificate := ring.Certificate{Claim: BuildClaim(h.successorHash, digest), Signers: signers}
	var statements []*ring.Statement
	for slot := range signers.All() {
		signature := c.signatures[slot][c.findSignature(slot, digest)].Signature
		certificate.Signatures = append(certificate.Signatures, signature)
		statements = append(statements, &ring.Statement{Claim: certificate.Claim, Slot: uint8(slot), Signature: signature})
	}
	if ring.AreValid(statements, h.predecessor, h.predecessorHash) {
		return &message.Checkpoint{CheckpointRoot: message.CheckpointRoot{Scope: h.scope, Root: digest}, Certificate: certificate}
	}
	for index, statement := range statements {
		if !ring.AreValid(statements[index:index+1], h.predecessor, h.predecessorHash) {
			c.signatures[statement.Slot], c.faulty = nil, c.faulty.With(int(statement.Slot))
		}
	}
	return nil
}

// sendToShare sends checkpoint to the members of the successor that the local peer serves.
func (c *collector) sendToShare(checkpoint *message.Checkpoint) {
	h := c.handoff
	ownSlot := h.predecessor.FindSlot(h.transport.Self())
	for slot, member := range h.successor.Members {
		send := func() { h.transport.Send(h.successor.Contact(slot), checkpoint) }
		// A collector builds the checkpoint itself. A proposer that is none cannot rely on them.
		isCollector := slices.Contains(c.slots, h.predecessor.FindSlot(member.ID))
		if !slices.Contains(c.slots, ownSlot) {
			h.env.After(time.Duration(slot%len(c.slots))*shareInterval, send)
		} else if !isCollector && c.findCollector(slot) == ownSlot {
			send()
		}
	}
}
