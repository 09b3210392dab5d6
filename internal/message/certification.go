package message

import (
	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

// Limits of the messages by which a group certifies its state.
const (
	// MaxStateChanges and MaxEntryTags limit the lists of a StateDelta.
	MaxStateChanges = 128
	MaxEntryTags    = 512
	// MaxHeldStates limits StateVote.Held.
	MaxHeldStates = 12
	// MaxMissingEntries limits StateVote.Missing.
	MaxMissingEntries = 8
)

func init() {
	register[StateProposal](200, "state_proposal", PriorityCertification)
	register[StateVote](201, "state_vote", PriorityMembership)
	register[StateCertificate](202, "state_certificate", PriorityCertification)
	register[StateRecordRequest](203, "state_record_request", PriorityMembership)
	register[CredentialRequest](205, "credential_request", PriorityMembership)
	register[CredentialReply](206, "credential_reply", PriorityMembership)
	register[HeaderRequest](207, "header_request", PriorityReconcile)
	register[HeaderEndorsement](208, "header_endorsement", PriorityMembership)
	register[StepRequest](209, "step_request", PriorityReconcile)
	register[KeyTableRequest](210, "key_table_request", PriorityMembership)
	register[KeyTableReply](211, "key_table_reply", PriorityReconcile)
}

// ShortTag names a state or an entry that the receiver probably holds. It proves nothing.
type ShortTag [4]byte

// Code implements wire.Value.
func (t *ShortTag) Code(c *wire.Codec) { c.Fixed(t[:]) }

// StateDelta describes a state by its differences from another.
type StateDelta struct {
	// Base is the start of the other state's root.
	Base ShortTag
	// Tags name the changed entries that the receiver probably stores. Changes are the others.
	Tags    []ShortTag
	Changes []EntrySummary
}

// Code implements wire.Value.
func (d *StateDelta) Code(c *wire.Codec) {
	d.Base.Code(c)
	wire.Slice(c, &d.Tags, MaxEntryTags)
	wire.Slice(c, &d.Changes, MaxStateChanges)
}

// StateProposal asks a member to sign Claim. The reply is a StateVote.
type StateProposal struct {
	Claim certificate.Claim
	// Delta is nil if the collector knows no similar state that the member holds.
	Delta *StateDelta
	// Holders are the members that had the state of the previous proposal. The others compare with them.
	Holders ring.Slots
	// CertifiedTag is the start of the last certified root. Members keep that state for the next collector.
	CertifiedTag ShortTag
}

// Code implements wire.Value.
func (m *StateProposal) Code(c *wire.Codec) {
	m.Claim.Code(c)
	wire.Optional(c, &m.Delta)
	wire.Uint(c, &m.Holders)
	m.CertifiedTag.Code(c)
}

// StateVote answers a StateProposal or a StepRequest.
type StateVote struct {
	// Share is nil if the member refuses.
	Share *bls.Share
	// Missing are versions without which the member cannot sign.
	Missing []EntrySummary
	// LacksState means that the member could not reconstruct the proposed state. Unknown then holds the
	// tags of the entries that it lacks. If it lacks the base, Held names its states, the newest first.
	LacksState    bool
	Unknown, Held []ShortTag
}

// Code implements wire.Value.
func (m *StateVote) Code(c *wire.Codec) {
	wire.Optional(c, &m.Share)
	wire.Slice(c, &m.Missing, MaxMissingEntries)
	c.Flags(&m.LacksState)
	wire.Slice(c, &m.Unknown, MaxEntryTags)
	wire.Slice(c, &m.Held, MaxHeldStates)
}

// StateCertificate gives a monitor a new certificate. The reply is Ack.
type StateCertificate struct {
	Statement certificate.Statement
	// Signers are slots of the header that Header names.
	Header    certificate.HeaderTag
	Signers   ring.Slots
	Signature bls.Signature
}

// Code implements wire.Value.
func (m *StateCertificate) Code(c *wire.Codec) {
	m.Statement.Code(c)
	m.Header.Code(c)
	wire.Uint(c, &m.Signers)
	m.Signature.Code(c)
}

// StateRecordRequest asks a member for the record of a version that it has named, or a newer one. The
// reply is a RecordBatch.
type StateRecordRequest struct {
	Entry EntrySummary
}

// Code implements wire.Value.
func (m *StateRecordRequest) Code(c *wire.Codec) { m.Entry.Code(c) }

// CredentialRequest asks a member for its BLS key. The reply is a CredentialReply.
type CredentialRequest struct{}

// Code implements wire.Value.
func (*CredentialRequest) Code(*wire.Codec) {}

// CredentialReply answers CredentialRequest.
type CredentialReply struct {
	Credential certificate.Credential
}

// Code implements wire.Value.
func (m *CredentialReply) Code(c *wire.Codec) { m.Credential.Code(c) }

// HeaderRequest asks the supervisor to endorse a header of the configuration Ref. The reply is a
// HeaderEndorsement, or Ack if it refuses.
type HeaderRequest struct {
	Ref ring.Ref
	// Previous authenticates the header to which Update applies. It is nil for the zero header.
	Previous *certificate.Chain
	Update   certificate.Update
}

// Code implements wire.Value.
func (m *HeaderRequest) Code(c *wire.Codec) {
	m.Ref.Code(c)
	wire.Optional(c, &m.Previous)
	m.Update.Code(c)
}

// HeaderEndorsement answers HeaderRequest.
type HeaderEndorsement struct {
	Chain certificate.Chain
}

// Code implements wire.Value.
func (m *HeaderEndorsement) Code(c *wire.Codec) { m.Chain.Code(c) }

// StepRequest asks a member of the configuration Ref to sign the step from Previous to a header of
// that configuration. The reply is a StateVote.
type StepRequest struct {
	Ref      ring.Ref
	Previous certificate.Header
	Update   certificate.Update
}

// Code implements wire.Value.
func (m *StepRequest) Code(c *wire.Codec) {
	m.Ref.Code(c)
	m.Previous.Code(c)
	m.Update.Code(c)
}

// KeyTableRequest asks a collector for its key table. The reply is a KeyTableReply.
type KeyTableRequest struct {
	// Known names the header of the requester's table.
	Requested, Known certificate.HeaderTag
}

// Code implements wire.Value.
func (m *KeyTableRequest) Code(c *wire.Codec) {
	m.Requested.Code(c)
	m.Known.Code(c)
}

// KeyTableReply holds the signers of Slots. The other slots are as in the requester's table.
type KeyTableReply struct {
	Chain   certificate.Chain
	Slots   ring.Slots
	Signers []certificate.Signer
}

// Code implements wire.Value.
func (m *KeyTableReply) Code(c *wire.Codec) {
	m.Chain.Code(c)
	wire.Uint(c, &m.Slots)
	wire.Slice(c, &m.Signers, ring.MaxGroupSize)
	c.Require(len(m.Signers) == m.Slots.Count(), "signers do not match slots")
}
