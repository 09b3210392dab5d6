package message

import (
	"net/netip"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[KeyHot](112, "key_hot", PriorityControl)
	register[AttestRequest](113, "attest_request", PriorityControl)
	register[AttestAck](114, "attest_ack", PriorityControl)
	register[Attestation](115, "attestation", PriorityNormal)
	register[SignRequest](116, "sign_request", PriorityControl)
	register[SignedVoteReply](117, "signed_vote_reply", PriorityControl)
}

const (
	// maxPathLength limits the hashes between a reader's nonce and the root that members sign.
	maxPathLength = 32

	signedVoteDomain = "pollen signed vote v1\x00"
)

// Tier is the role of an aggregator.
type Tier uint8

// The tiers.
const (
	// TierRoot serves leaves, and readers while it has capacity. It asks the members.
	TierRoot Tier = iota
	// TierInnerLeaf is the first groups of the leaves. They serve a key whose readers exceed the roots.
	TierInnerLeaf
	// TierLeaf serves readers, and asks a root.
	TierLeaf
)

func (t *Tier) code(c *wire.Codec) {
	wire.Uint(c, t)
	c.Require(*t <= TierLeaf, "unknown aggregator tier")
}

// MaxSuggestions limits the aggregators in a KeyHot.
const MaxSuggestions = 3

// KeyHot answers a Read in place of a vote, or refuses an AttestRequest: the sender has no capacity
// for the key.
type KeyHot struct {
	// Aggregators are peers of Tier that the receiver should ask instead. There may be none.
	Tier        Tier
	Aggregators []ring.Member
}

// Code implements wire.Value.
func (m *KeyHot) Code(c *wire.Codec) {
	m.Tier.code(c)
	wire.Slice(c, &m.Aggregators, MaxSuggestions)
}

// AttestRequest asks an aggregator for an Attestation of Key that covers Nonce. The aggregator
// answers at once with an AttestAck, a KeyHot, a Busy, or the Attestation of a cached blob.
type AttestRequest struct {
	Key keyspace.Key
	// Tier is the tier in which the receiver acts.
	Tier Tier
	// IsFromLeaf claims that the request stands for many readers.
	IsFromLeaf bool
	// IsForced says that several aggregators were busy, so a busy processor is no reason to refuse.
	IsForced bool
	// Nonce is a reader's random value, or the root of an aggregator's batch.
	Nonce ring.Hash
	// Known is the version whose record the sender holds.
	Known record.Version
}

// Code implements wire.Value.
func (m *AttestRequest) Code(c *wire.Codec) {
	m.Key.Code(c)
	m.Tier.code(c)
	c.Flags(&m.IsFromLeaf, &m.IsForced)
	m.Nonce.Code(c)
	m.Known.Code(c)
}

// AttestAck says that an Attestation will follow.
type AttestAck struct {
	// Ref is the newest configuration of the key that the aggregator holds, or zero.
	Ref ring.Ref
	// DelayMillis is the time within which the sender has recently answered, or zero.
	DelayMillis uint16
	// BatchMillis is the time until the sender starts the batch of the request.
	BatchMillis uint16
}

// Code implements wire.Value.
func (m *AttestAck) Code(c *wire.Codec) {
	m.Ref.Code(c)
	wire.Uint(c, &m.DelayMillis)
	wire.Uint(c, &m.BatchMillis)
}

// SignedVoteSet is one vote that several members signed. Signatures are in slot order.
type SignedVoteSet struct {
	Vote
	Voters     ring.Slots
	Signatures []identity.Signature
}

// Code implements wire.Value.
func (s *SignedVoteSet) Code(c *wire.Codec) {
	s.Vote.Code(c)
	wire.Uint(c, &s.Voters)
	wire.Slice(c, &s.Signatures, ring.MaxGroupSize)
	c.Require(len(s.Signatures) == s.Voters.Count(), "voter and signature counts differ")
}

// Attestation is a quorum of votes that members signed after the requester chose its nonce.
type Attestation struct {
	// Path leads from the requester's nonce to the root that the votes cover.
	Path []ring.Hash
	// Sets are votes of distinct slots of one configuration. A blob needs none.
	Sets []SignedVoteSet
	// Record is nil if the key is absent or the requester holds this version.
	Record *record.Record
}

// Code implements wire.Value.
func (m *Attestation) Code(c *wire.Codec) {
	wire.Slice(c, &m.Path, maxPathLength)
	wire.Slice(c, &m.Sets, ring.MaxGroupSize)
	var voters ring.Slots
	for _, set := range m.Sets {
		c.Require(set.Ref == m.Sets[0].Ref && set.Voters&voters == 0, "vote sets overlap or differ in configuration")
		voters |= set.Voters
	}
	wire.Optional(c, &m.Record)
}

// SignRequest asks a member to answer Read with a vote that it signs together with Root. The
// member forwards nothing.
type SignRequest struct {
	Read Read
	Root ring.Hash
	// Address, unless it is zero, is the address of the sender. A member behind NAT opens a mapping
	// to it, so that later requests need no relay.
	Address netip.AddrPort
}

// Code implements wire.Value.
func (m *SignRequest) Code(c *wire.Codec) {
	m.Read.Code(c)
	m.Root.Code(c)
	c.Address(&m.Address)
}

// SignedVoteReply answers a SignRequest.
type SignedVoteReply struct {
	Vote
	Signature identity.Signature
	// Record is the stored record if the request asked for it, or nil.
	Record *record.Record
}

// Code implements wire.Value.
func (m *SignedVoteReply) Code(c *wire.Codec) {
	m.Vote.Code(c)
	m.Signature.Code(c)
	wire.Optional(c, &m.Record)
}

// EncodeForSigning returns the bytes that a member signs to cast v on key for the nonces under root.
func (v *Vote) EncodeForSigning(networkID [32]byte, key keyspace.Key, root ring.Hash) []byte {
	buffer := append(append(make([]byte, 0, 192), signedVoteDomain...), networkID[:]...)
	return wire.Append(append(append(buffer, key[:]...), root[:]...), v)
}
