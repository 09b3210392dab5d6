package gossip

import (
	"iter"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// Pool holds the latest verified statement of each kind from each member of one configuration.
type Pool struct {
	present    [ring.ClaimKindCount]ring.Slots
	statements [ring.ClaimKindCount][]*ring.Statement
	// Unforwarded holds the signers whose statement a collector has yet to forward.
	Unforwarded [ring.ClaimKindCount]ring.Slots
}

func (p *Pool) Get(kind ring.ClaimKind, slot int) *ring.Statement {
	if !p.present[kind].Has(slot) {
		return nil
	}
	return p.statements[kind][slot]
}

// IsNewer reports whether add would keep statement.
func (p *Pool) IsNewer(statement *ring.Statement) bool {
	held := p.Get(statement.Kind, int(statement.Slot))
	return held == nil || statement.Round > held.Round
}

func (p *Pool) Add(statement *ring.Statement) {
	if !p.IsNewer(statement) {
		return
	}
	kind, slot := statement.Kind, int(statement.Slot)
	if p.statements[kind] == nil {
		p.statements[kind] = make([]*ring.Statement, ring.MaxGroupSize)
	}
	p.statements[kind][slot], p.present[kind] = statement, p.present[kind].With(slot)
}

// All iterates over the statements of one kind in slot order.
func (p *Pool) All(kind ring.ClaimKind) iter.Seq[*ring.Statement] {
	return func(yield func(*ring.Statement) bool) {
		for slot := range p.present[kind].All() {
			if !yield(p.statements[kind][slot]) {
				return
			}
		}
	}
}

// ListSigners returns the members whose latest statement is claim.
func (p *Pool) ListSigners(claim ring.Claim) (signers ring.Slots) {
	for statement := range p.All(claim.Kind) {
		if statement.Claim == claim {
			signers = signers.With(int(statement.Slot))
		}
	}
	return signers
}

// Certify returns a certificate of claim with exactly threshold signatures, or nil.
func (p *Pool) Certify(claim ring.Claim, threshold int) *ring.Certificate {
	signers := p.ListSigners(claim)
	if signers.Count() < threshold {
		return nil
	}
	certificate := &ring.Certificate{Claim: claim}
	for slot := range signers.All() {
		if len(certificate.Signatures) < threshold {
			certificate.Signers = certificate.Signers.With(slot)
			certificate.Signatures = append(certificate.Signatures, p.Get(claim.Kind, slot).Signature)
		}
	}
	return certificate
}

// CertifyAny returns a certificate of whichever claim of kind has threshold signers, or nil.
// The threshold is at least a majority, so there is at most one such claim.
func (p *Pool) CertifyAny(kind ring.ClaimKind, threshold int) *ring.Certificate {
	// Boyer-Moore majority vote: one pass finds the only claim that can have a majority.
	var leader ring.Claim
	lead := 0
	for statement := range p.All(kind) {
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
	return p.Certify(leader, threshold)
}

func computeFingerprint(statement *ring.Statement, salt uint8) byte {
	return statement.Signature[int(salt)%(len(statement.Signature)/2)]
}

func (p *Pool) BuildInventory(kind ring.ClaimKind, salt uint8) message.Inventory {
	inventory := message.Inventory{Kind: kind, Slots: p.present[kind]}
	for statement := range p.All(kind) {
		inventory.Fingerprints = append(inventory.Fingerprints, computeFingerprint(statement, salt))
	}
	return inventory
}

// ListMissing returns the statements that differ from inventory.
func (p *Pool) ListMissing(inventory message.Inventory, salt uint8) (missing []*ring.Statement) {
	for statement := range p.All(inventory.Kind) {
		slot := int(statement.Slot)
		index := (inventory.Slots & (1<<slot - 1)).Count()
		if !inventory.Slots.Has(slot) || inventory.Fingerprints[index] != computeFingerprint(statement, salt) {
			missing = append(missing, statement)
		}
	}
	return missing
}

// ListPresent returns the members that have a statement of kind.
func (p *Pool) ListPresent(kind ring.ClaimKind) ring.Slots { return p.present[kind] }
