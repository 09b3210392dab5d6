package group

import (
	"iter"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// pool holds the latest verified statement of each kind from each member of one configuration.
type pool struct {
	present    [ring.ClaimKindCount]ring.Slots
	statements [ring.ClaimKindCount][]*ring.Statement
	// unforwarded holds the signers whose statement a collector has yet to forward.
	unforwarded [ring.ClaimKindCount]ring.Slots
}

func (p *pool) get(kind ring.ClaimKind, slot int) *ring.Statement {
	if !p.present[kind].Has(slot) {
		return nil
	}
	return p.statements[kind][slot]
}

// isNewer reports whether add would keep statement.
func (p *pool) isNewer(statement *ring.Statement) bool {
	held := p.get(statement.Kind, int(statement.Slot))
	return held == nil || statement.Round > held.Round
}

func (p *pool) add(statement *ring.Statement) {
	if !p.isNewer(statement) {
		return
	}
	kind, slot := statement.Kind, int(statement.Slot)
	if p.statements[kind] == nil {
		p.statements[kind] = make([]*ring.Statement, ring.MaxGroupSize)
	}
	p.statements[kind][slot], p.present[kind] = statement, p.present[kind].With(slot)
}

// all iterates over the statements of one kind in slot order.
func (p *pool) all(kind ring.ClaimKind) iter.Seq[*ring.Statement] {
	return func(yield func(*ring.Statement) bool) {
		for slot := range p.present[kind].All() {
			if !yield(p.statements[kind][slot]) {
				return
			}
		}
	}
}

// listSigners returns the members whose latest statement is claim.
func (p *pool) listSigners(claim ring.Claim) (signers ring.Slots) {
	for statement := range p.all(claim.Kind) {
		if statement.Claim == claim {
			signers = signers.With(int(statement.Slot))
		}
	}
	return signers
}

// certify returns a certificate of claim with exactly threshold signatures, or nil.
func (p *pool) certify(claim ring.Claim, threshold int) *ring.Certificate {
	signers := p.listSigners(claim)
	if signers.Count() < threshold {
		return nil
	}
	certificate := &ring.Certificate{Claim: claim}
	for slot := range signers.All() {
		if len(certificate.Signatures) < threshold {
			certificate.Signers = certificate.Signers.With(slot)
			certificate.Signatures = append(certificate.Signatures, p.get(claim.Kind, slot).Signature)
		}
	}
	return certificate
}

// certifyAny returns a certificate of whichever claim of kind has threshold signers, or nil.
// The threshold is at least a majority, so there is at most one such claim.
func (p *pool) certifyAny(kind ring.ClaimKind, threshold int) *ring.Certificate {
	// Boyer-Moore majority vote: one pass finds the only claim that can have a majority.
	var leader ring.Claim
	lead := 0
	for statement := range p.all(kind) {
		switch {
		case lead == 0:
			leader, lead = statement.Claim, 1
		case statement.Claim == leader:
			lead++
		default:
			lead--
		}
	}
	if lead == 0 {
		return nil
	}
	return p.certify(leader, threshold)
}

func computeFingerprint(statement *ring.Statement, salt uint8) byte {
	return statement.Signature[int(salt)%(len(statement.Signature)/2)]
}

func (p *pool) buildInventory(kind ring.ClaimKind, salt uint8) message.Inventory {
	inventory := message.Inventory{Kind: kind, Slots: p.present[kind]}
	for statement := range p.all(kind) {
		inventory.Fingerprints = append(inventory.Fingerprints, computeFingerprint(statement, salt))
	}
	return inventory
}

// listMissing returns the statements that differ from inventory.
func (p *pool) listMissing(inventory message.Inventory, salt uint8) (missing []*ring.Statement) {
	for statement := range p.all(inventory.Kind) {
		slot := int(statement.Slot)
		index := (inventory.Slots & (1<<slot - 1)).Count()
		if !inventory.Slots.Has(slot) || inventory.Fingerprints[index] != computeFingerprint(statement, salt) {
			missing = append(missing, statement)
		}
	}
	return missing
}
