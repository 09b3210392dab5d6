package ring

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/wire"
)

// ErrUnproven is wrapped by every verification error of this package.
var ErrUnproven = errors.New("verification failed")

const statementDomain = "pollen statement v1\x00"

// ClaimKind is the meaning of a Claim.
type ClaimKind uint8

// The claims that a member of a configuration signs.
const (
	// ClaimReport publishes a Report. Round is a counter and Subject the hash of the report.
	ClaimReport ClaimKind = iota
	// ClaimRound announces that the member entered agreement round Round.
	ClaimRound
	// ClaimPrevote and ClaimPrecommit are the agreement votes for the DecisionHash in Subject.
	ClaimPrevote
	ClaimPrecommit
	// ClaimReady announces that the member holds the state of the configuration Subject.
	ClaimReady
	// ClaimRetire announces that the member no longer answers reads in this configuration.
	ClaimRetire
	// ClaimStall asks the arbiter for the recovery Subject. It travels inside a Report.
	ClaimStall
	// ClaimPromise gives up this configuration for the recovery Subject of generation Round.
	ClaimPromise
	// ClaimMergeRelease announces that the member is frozen for the yield Subject, and that it has signed
	// no ClaimStall in this configuration.
	ClaimMergeRelease
	// ClaimCheckpoint announces that the member is frozen for a successor, and that a Merkle root covers
	// its state. Subject is the hash of both.
	ClaimCheckpoint
	// ClaimOrder stands for a precommit for the successor that holds the Order with the hash Subject. A member of a recovered
	// group signs it before that is active.
	ClaimOrder
	// ClaimKindCount is the number of kinds.
	ClaimKindCount
)

// Claim is the signed content of a Statement or Certificate.
type Claim struct {
	Kind    ClaimKind
	Round   uint64
	Subject Hash
}

// Code implements wire.Value.
func (m *Claim) Code(c *wire.Codec) {
	wire.Uint(c, &m.Kind)
	c.Require(m.Kind < ClaimKindCount, "unknown claim kind")
	wire.Uint(c, &m.Round)
	if m.Kind != ClaimRound && m.Kind != ClaimRetire {
		m.Subject.Code(c)
	}
}

// buildSignedMessage binds the claim to the signer's configuration. ClaimReady is bound to its
// subject only, so that it also counts in the earlier configurations of the signer.
func (m Claim) buildSignedMessage(configHash Hash) []byte {
	if m.Kind == ClaimReady {
		configHash = Hash{}
	}
	message := append(append(make([]byte, 0, 128), statementDomain...), byte(m.Kind))
	message = binary.BigEndian.AppendUint64(message, m.Round)
	return append(append(message, m.Subject[:]...), configHash[:]...)
}

// Statement is a claim signed by one member.
type Statement struct {
	Claim
	Slot uint8
	// Report is set exactly if Kind is ClaimReport.
	Report    *Report
	Signature identity.Signature
}

// SignStatement signs claim as the holder of slot in the configuration configHash.
func SignStatement(key *identity.Key, configHash Hash, slot int, claim Claim) *Statement {
	return &Statement{Claim: claim, Slot: uint8(slot), Signature: key.Sign(claim.buildSignedMessage(configHash))}
}

// AreValid reports whether each statement is signed by the holder of its slot in config, whose hash
// is configHash.
func AreValid(statements []*Statement, config *Config, configHash Hash) bool {
	batch := identity.Batch{HasRecurringSigners: true}
	for _, s := range statements {
		if int(s.Slot) >= config.Size() || s.Kind == ClaimReport && !s.hasValidReport(config, configHash) {
			return false
		}
		batch.Add(config.Members[s.Slot].ID, s.buildSignedMessage(configHash), s.Signature)
	}
	return batch.Verify()
}

func (s *Statement) hasValidReport(config *Config, configHash Hash) bool {
	if s.Report == nil || s.Report.Hash() != s.Subject {
		return false
	}
	stall := s.Report.Stall
	return stall == nil || stall.Kind == ClaimStall && stall.Slot == s.Slot && AreValid([]*Statement{stall}, config, configHash)
}

// Code implements wire.Value.
func (s *Statement) Code(c *wire.Codec) {
	s.Claim.Code(c)
	wire.Uint(c, &s.Slot)
	if s.Kind == ClaimReport {
		wire.Ref(c, &s.Report)
	}
	s.Signature.Code(c)
}

// Report is one member's current view of failures.
type Report struct {
	// Suspects are the members that did not answer this member's probes.
	Suspects Slots
	// ListNumber is the Number of the newest candidate list that the member holds.
	ListNumber uint64
	// FailedCandidates are the indexes, in that list, of candidates that did not answer.
	FailedCandidates []uint16
	// Endpoint is the current one of the member.
	Endpoint Endpoint
	// Stall is the member's ClaimStall statement while its group cannot form a quorum.
	Stall *Statement
}

// Hash returns the digest that a ClaimReport signs.
func (r *Report) Hash() Hash { return sha256.Sum256(wire.Encode(r)) }

// Code implements wire.Value.
func (r *Report) Code(c *wire.Codec) {
	wire.Uint(c, &r.Suspects)
	wire.Uint(c, &r.ListNumber)
	wire.SliceFunc(c, &r.FailedCandidates, MaxCandidates, wire.Uint[uint16])
	r.Endpoint.Code(c)
	wire.Optional(c, &r.Stall)
}

// Certificate is one claim signed by several members of a configuration.
type Certificate struct {
	Claim
	Signers Slots
	// Signatures are in slot order.
	Signatures []identity.Signature
}

// Verify checks that at least threshold members of config signed a claim of the given kind
// and subject. It is safe to call on a nil certificate.
func (t *Certificate) Verify(config *Config, kind ClaimKind, subject Hash, threshold int) error {
	return t.verify(identity.Batch{}, config, kind, subject, threshold)
}

// VerifyInOwnGroup checks that a quorum of config signed the claim of t. It caches the members' keys,
// which pays off only for a group whose statements the peer verifies often.
func (t *Certificate) VerifyInOwnGroup(config *Config) error {
	return t.verify(identity.Batch{HasRecurringSigners: true}, config, t.Kind, t.Subject, config.Quorum())
}

func (t *Certificate) verify(batch identity.Batch, config *Config, kind ClaimKind, subject Hash, threshold int) error {
	if t == nil || t.Kind != kind || t.Subject != subject {
		return fmt.Errorf("%w: certificate of %s is missing or has another claim", ErrUnproven, config.Ref)
	}
	if t.Signers&^config.AllSlots() != 0 || t.Signers.Count() != len(t.Signatures) || len(t.Signatures) < threshold {
		return fmt.Errorf("%w: certificate of %s has %d signatures, expected %d distinct members",
			ErrUnproven, config.Ref, len(t.Signatures), threshold)
	}
	message, index := t.buildSignedMessage(config.Hash()), 0
	for slot := range t.Signers.All() {
		batch.Add(config.Members[slot].ID, message, t.Signatures[index])
		index++
	}
	if !batch.Verify() {
		return fmt.Errorf("%w: certificate of %s has an invalid signature", ErrUnproven, config.Ref)
	}
	return nil
}

// Code implements wire.Value.
func (t *Certificate) Code(c *wire.Codec) {
	t.Claim.Code(c)
	wire.Uint(c, &t.Signers)
	wire.Slice(c, &t.Signatures, MaxGroupSize)
}
