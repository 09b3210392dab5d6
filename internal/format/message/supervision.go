package message

import (
	"net/netip"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// Limits of the registration messages.
const (
	// MaxKnownRefs limits PuzzleRequest.Known.
	MaxKnownRefs = 8
	// MaxSeedPeers limits PuzzleReply.SeedPeers.
	MaxSeedPeers = 12
)

func init() {
	register[Announcement](48, "announcement", PriorityMembership)
	register[Assignment](49, "assignment", PriorityMembership)
	register[PuzzleRequest](50, "puzzle_request", PriorityMembership)
	register[PuzzleReply](51, "puzzle_reply", PriorityMembership)
	register[Registration](52, "registration", PriorityMembership)
	register[RegistrationReply](53, "registration_reply", PriorityMembership)
	register[Deregistration](54, "deregistration", PriorityMembership)
	register[Challenge](55, "challenge", PriorityMembership)
	register[ChallengeReply](56, "challenge_reply", PriorityMembership)
	register[ProofOffer](61, "proof_offer", PriorityMembership)
	register[ChallengeTokenRequest](62, "challenge_token_request", PriorityMembership)
	register[ChallengeToken](63, "challenge_token", PriorityMembership)
}

// Announcement tells the supervisor about a member's current configuration. The reply is an
// Assignment with the countersigned proof of the newest configuration of that range, and with
// the current list if its Number is above ListNumber.
type Announcement struct {
	Proof      *ring.Proof
	ListNumber uint64
	// RecordCount and ByteCount are the member's estimate of the size of the range.
	RecordCount, ByteCount uint64
}

// Code implements wire.Value.
func (m *Announcement) Code(c *wire.Codec) {
	wire.Ref(c, &m.Proof)
	wire.Uint(c, &m.ListNumber)
	wire.Uint(c, &m.RecordCount)
	wire.Uint(c, &m.ByteCount)
}

// Assignment carries a proof and a list, both self-certifying. As a request, it delivers a
// first configuration or a new list to a member, which answers Ack and spreads it in its group.
type Assignment struct {
	Proof *ring.Proof
	// List may be nil.
	List *ring.CandidateList
	// Signer, in a reply, is another supervisor that signs the lists of the range, or nil.
	Signer *identity.ID
}

// Code implements wire.Value.
func (m *Assignment) Code(c *wire.Codec) {
	wire.Ref(c, &m.Proof)
	wire.Optional(c, &m.List)
	wire.Optional(c, &m.Signer)
}

// PuzzleRequest starts a registration or renewal. The reply is a PuzzleReply.
type PuzzleRequest struct {
	// Known names configurations whose proofs the peer holds.
	Known []ring.Ref
	// NeedsSeedPeers asks for PuzzleReply.SeedPeers.
	NeedsSeedPeers bool
}

// Code implements wire.Value.
func (m *PuzzleRequest) Code(c *wire.Codec) {
	wire.Slice(c, &m.Known, MaxKnownRefs)
	c.Flags(&m.NeedsSeedPeers)
}

// PuzzleReply answers PuzzleRequest.
type PuzzleReply struct {
	Puzzle admission.Puzzle
	// SeedPeers are random reachable peers, for NAT detection and as relays.
	SeedPeers []ring.Contact
	// Missing is an entry of PuzzleRequest.Known that is new to the supervisor, or nil.
	Missing *ring.Ref
	// WriteLease holds for all ranges, so a registered peer needs no WriteLeaseRequest.
	WriteLease WriteLeaseReply
	// Source is the address of the request, which selects the shard of the peer.
	Source netip.AddrPort
	// Revision is that of the supervisor's signed network file, or zero. A peer without a slot has no other news of it.
	Revision uint64
}

// Code implements wire.Value.
func (m *PuzzleReply) Code(c *wire.Codec) {
	m.Puzzle.Code(c)
	wire.Slice(c, &m.SeedPeers, MaxSeedPeers)
	wire.Optional(c, &m.Missing)
	m.WriteLease.Code(c)
	wire.Uint(c, &m.Revision)
	c.Address(&m.Source)
}

// ProofOffer proves PuzzleReply.Missing. The reply is an Ack, after the verification.
type ProofOffer struct {
	Proof *ring.Proof
}

// Code implements wire.Value.
func (m *ProofOffer) Code(c *wire.Codec) { wire.Ref(c, &m.Proof) }

// Registration starts or renews the sender's lease. The reply is a RegistrationReply.
type Registration struct {
	Contact ring.Contact
	// Nonce solves Puzzle.
	Puzzle admission.Puzzle
	Nonce  uint64
	Build  capabilities.Build
}

// Code implements wire.Value.
func (m *Registration) Code(c *wire.Codec) {
	m.Contact.Code(c)
	m.Puzzle.Code(c)
	wire.Uint(c, &m.Nonce)
	m.Build.Code(c)
}

// RegistrationReply answers Registration.
type RegistrationReply struct {
	Accepted bool
	// Source is the address at which the peer is registered.
	Source netip.AddrPort
}

// Code implements wire.Value.
func (m *RegistrationReply) Code(c *wire.Codec) {
	c.Flags(&m.Accepted)
	c.Address(&m.Source)
}

// Deregistration is a one-way message that announces the sender's exit.
type Deregistration struct {
	// PuzzleIssuedAt names the registration that ends, so that a replay cannot end a later one.
	PuzzleIssuedAt uint64
}

// Code implements wire.Value.
func (m *Deregistration) Code(c *wire.Codec) { wire.Uint(c, &m.PuzzleIssuedAt) }

// Challenge asks a sampled peer behind NAT to prove that it receives at its registered address. It does
// not name the group for which the peer was sampled.
type Challenge struct{}

// Code implements wire.Value.
func (*Challenge) Code(*wire.Codec) {}

// ChallengeTokenRequest goes directly from a challenged peer to the supervisor.
type ChallengeTokenRequest struct{}

// Code implements wire.Value.
func (*ChallengeTokenRequest) Code(*wire.Codec) {}

// ChallengeToken answers ChallengeTokenRequest. Token is zero unless Observed is the registered address.
type ChallengeToken struct {
	Observed netip.AddrPort
	Token    uint64
}

// Code implements wire.Value.
func (m *ChallengeToken) Code(c *wire.Codec) {
	c.Address(&m.Observed)
	wire.Uint(c, &m.Token)
}

// ChallengeReply answers Challenge.
type ChallengeReply struct {
	Token uint64
}

// Code implements wire.Value.
func (m *ChallengeReply) Code(c *wire.Codec) { wire.Uint(c, &m.Token) }
