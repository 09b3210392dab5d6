package gossip

import (
	"math/rand/v2"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// Accepted is the part of an update that was new and valid.
type Accepted struct {
	Statements   []*ring.Statement
	Certificates []*ring.Certificate
	// repeated holds the statements that the pool already had, and may not have forwarded.
	repeated []*ring.Statement
	// hop and shard are those of the update.
	hop   message.Hop
	shard uint8
}

// Accept verifies and adds what is new in update. config is that of the pool, and hash its hash.
func (p *Pool) Accept(config *ring.Config, hash ring.Hash, update *message.Update) (accepted Accepted) {
	// ClaimReady is not bound to the signer's configuration, so one for another subject is a replay.
	isReplay := func(claim ring.Claim) bool {
		return claim.Kind == ring.ClaimReady && claim != ring.Claim{Kind: ring.ClaimReady, Subject: hash}
	}
	accepted.hop, accepted.shard = update.Hop, update.Shard
	for _, certificate := range update.Certificates {
		if !p.isNewerCertificate(certificate) || isReplay(certificate.Claim) {
			continue
		}
		if certificate.VerifyInOwnGroup(config) != nil {
			return accepted
		}
		p.addCertificate(certificate)
		accepted.Certificates = append(accepted.Certificates, certificate)
	}
	for _, statement := range update.Statements {
		if held := p.Get(statement.Kind, int(statement.Slot)); held != nil && held.Signature == statement.Signature {
			accepted.repeated = append(accepted.repeated, held)
		}
	}
	statements := slices.DeleteFunc(slices.Clone(update.Statements), func(s *ring.Statement) bool { return !p.isNewer(s) || isReplay(s.Claim) })
	if ring.AreValid(statements, config, hash) {
		accepted.Statements = statements
	}
	for _, statement := range accepted.Statements {
		p.Add(statement)
	}
	return accepted
}

func computeFingerprint(statement *ring.Statement, salt uint8) byte {
	return statement.Signature[int(salt)%(len(statement.Signature)/2)]
}

// BuildInventory describes the statements of kind in the pool, for a pull.
func (p *Pool) BuildInventory(kind ring.ClaimKind, salt uint8) message.Inventory {
	inventory := message.Inventory{Kind: kind, Slots: p.present[kind]}
	if certificate := p.certificates[kind]; certificate != nil {
		inventory.FirstUncertifiedRound = certificate.Round + 1
	}
	for statement := range p.All(kind) {
		inventory.Fingerprints = append(inventory.Fingerprints, computeFingerprint(statement, salt))
	}
	return inventory
}

// AnswerPull adds to update the certificates and statements that the sender of pull lacks.
func (p *Pool) AnswerPull(pull *message.Pull, update *message.Update, random *rand.Rand) {
	for _, inventory := range pull.Inventories {
		certificate := p.certificates[inventory.Kind]
		if certificate == nil || certificate.Round < inventory.FirstUncertifiedRound {
			update.Statements = append(update.Statements, p.listMissing(inventory, pull.Salt)...)
		} else if !slices.Contains(update.Certificates, certificate) {
			update.Certificates = append(update.Certificates, certificate)
		}
	}
	if statements := update.Statements; len(statements) > message.MaxUpdateStatements {
		// A random subset, so that statements the requester rejects cannot hide the others.
		random.Shuffle(len(statements), func(i, j int) { statements[i], statements[j] = statements[j], statements[i] })
		update.Statements = statements[:message.MaxUpdateStatements]
	}
}

// listMissing returns the statements that differ from inventory. Beyond a certificate, only ready
// statements have a use.
func (p *Pool) listMissing(inventory message.Inventory, salt uint8) (missing []*ring.Statement) {
	for statement := range p.All(inventory.Kind) {
		slot := int(statement.Slot)
		index := (inventory.Slots & (1<<slot - 1)).Count()
		isUseful := statement.Round >= inventory.FirstUncertifiedRound || statement.Kind == ring.ClaimReady
		if isUseful && (!inventory.Slots.Has(slot) || inventory.Fingerprints[index] != computeFingerprint(statement, salt)) {
			missing = append(missing, statement)
		}
	}
	return missing
}
