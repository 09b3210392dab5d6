package gossip

import (
	"iter"
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

// Pool holds the latest verified statement of each kind from each member of one configuration.
type Pool struct {
	present    [ring.ClaimKindCount]ring.Slots
	statements [ring.ClaimKindCount][]*ring.Statement
	// certificates holds the latest quorum certificate of each kind. The statements alone may not
	// contain it, because a faulty signer can have sent another statement first.
	certificates [ring.ClaimKindCount]*ring.Certificate
}

// Get returns the statement of kind from the member in slot, or nil.
func (p *Pool) Get(kind ring.ClaimKind, slot int) *ring.Statement {
	if !p.present[kind].Has(slot) {
		return nil
	}
	return p.statements[kind][slot]
}

// isNewer reports whether Add would keep statement.
func (p *Pool) isNewer(statement *ring.Statement) bool {
	held := p.Get(statement.Kind, int(statement.Slot))
	return held == nil || statement.Round > held.Round
}

// Add keeps statement, which is verified, unless its signer has one from the same or a later round.
func (p *Pool) Add(statement *ring.Statement) {
	if !p.isNewer(statement) {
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

// ListSigners returns the members that are known to have signed claim.
func (p *Pool) ListSigners(claim ring.Claim) (signers ring.Slots) {
	if certificate := p.findCertificate(claim); certificate != nil {
		signers = certificate.Signers
	}
	for statement := range p.All(claim.Kind) {
		if statement.Claim == claim {
			signers = signers.With(int(statement.Slot))
		}
	}
	return signers
}

// Certify returns a certificate of claim with at least threshold signatures, or nil.
func (p *Pool) Certify(claim ring.Claim, threshold int) *ring.Certificate {
	if certificate := p.findCertificate(claim); certificate != nil && len(certificate.Signatures) >= threshold {
		return certificate
	}
	if p.present[claim.Kind].Count() < threshold {
		return nil
	}
	certificate := &ring.Certificate{Claim: claim}
	for statement := range p.All(claim.Kind) {
		if statement.Claim != claim {
			continue
		}
		certificate.Signers = certificate.Signers.With(int(statement.Slot))
		certificate.Signatures = append(certificate.Signatures, statement.Signature)
		if len(certificate.Signatures) == threshold {
			return certificate
		}
	}
	return nil
}

// CertifyAny returns a certificate of the latest claim of kind that has threshold signers, or nil.
// The threshold is at least a majority.
func (p *Pool) CertifyAny(kind ring.ClaimKind, threshold int) *ring.Certificate {
	// Boyer-Moore majority vote: one pass finds the only claim that can have a majority.
	leader, lead := ring.Claim{Kind: kind}, 0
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
	certificate, held := p.Certify(leader, threshold), p.certificates[kind]
	if held != nil && (certificate == nil || certificate.Round < held.Round) {
		return p.Certify(held.Claim, threshold)
	}
	return certificate
}

// ListPresent returns the members that have a statement of kind.
func (p *Pool) ListPresent(kind ring.ClaimKind) ring.Slots { return p.present[kind] }

func (p *Pool) findCertificate(claim ring.Claim) *ring.Certificate {
	if held := p.certificates[claim.Kind]; held != nil && held.Claim == claim {
		return held
	}
	return nil
}

// isNewerCertificate reports whether certificate, which may be nil, would replace the one in the pool.
func (p *Pool) isNewerCertificate(certificate *ring.Certificate) bool {
	if certificate == nil || isBatched(certificate.Kind) {
		return false
	}
	held := p.certificates[certificate.Kind]
	return held == nil || certificate.Round > held.Round
}

func (p *Pool) addCertificate(certificate *ring.Certificate) {
	p.certificates[certificate.Kind] = certificate
	for index, slot := range slices.Collect(certificate.Signers.All()) {
		p.Add(&ring.Statement{Claim: certificate.Claim, Slot: uint8(slot), Signature: certificate.Signatures[index]})
	}
}
