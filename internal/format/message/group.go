package message

import (
	"errors"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[Update](64, "update", PriorityMembership)
	register[Pull](65, "pull", PriorityMembership)
	register[Describe](66, "describe", PriorityMembership)
	register[Description](67, "description", PriorityMembership)
	register[ListRequest](68, "list_request", PriorityMembership)
	register[ListReply](69, "list_reply", PriorityMembership)
	register[Invitation](70, "invitation", PriorityMembership)
	register[LearnerStatus](71, "learner_status", PriorityMembership)
	register[Departure](72, "departure", PriorityMembership)
	register[SlowDisk](73, "slow_disk", PriorityMembership)
}

// Limits of an Update.
const (
	MaxUpdateStatements = ring.MaxGroupSize
	MaxRelatedTags      = 8
)

// Tag is the start of a configuration hash. It selects a configuration; it certifies nothing.
type Tag [8]byte

// NewTag returns the tag of a configuration hash.
func NewTag(hash ring.Hash) Tag { return Tag(hash[:8]) }

// Code implements wire.Value.
func (t *Tag) Code(c *wire.Codec) { c.Fixed(t[:]) }

// Hop is the role that the sender of an Update expects of its receiver; see package gossip.
type Hop uint8

// The roles.
const (
	HopRecipient Hop = iota
	HopCollector
	HopDistributor
)

// Update carries self-certifying facts about the configuration Tag. It is pushed one-way, and
// it is the reply to Pull.
type Update struct {
	Tag        Tag
	Statements []*ring.Statement
	// Certificates each hold a quorum.
	Certificates []*ring.Certificate
	Hop          Hop
	// Shard, unless it is 0, asks the receiver to distribute this update to shard Shard - 1.
	Shard uint8
	// Proposal is the content of the current proposer's prevote.
	Proposal *Proposal
	// Lock is the value with the highest prevote certificate.
	Lock *Lock
	// Activation holds one ClaimRetire certificate for each predecessor, or the ClaimReady
	// certificate of a recovery.
	Activation       []*ring.Certificate
	Countersignature *identity.Signature
	// Related names configurations that the receiver should Describe unless it knows them.
	Related []Tag
}

// Code implements wire.Value.
func (m *Update) Code(c *wire.Codec) {
	m.Tag.Code(c)
	codeStatements(c, &m.Statements)
	wire.SliceFunc(c, &m.Certificates, int(ring.ClaimKindCount), wire.Ref[ring.Certificate])
	wire.Uint(c, &m.Hop)
	wire.Uint(c, &m.Shard)
	wire.Optional(c, &m.Proposal)
	wire.Optional(c, &m.Lock)
	wire.SliceFunc(c, &m.Activation, ring.MaxPredecessors, wire.Ref[ring.Certificate])
	wire.Optional(c, &m.Countersignature)
	wire.Slice(c, &m.Related, MaxRelatedTags)
}

// Transition is the kind of change that a Proposal makes.
type Transition uint8

// The transitions. Only TransitionMembers changes the members.
const (
	TransitionMembers Transition = iota
	TransitionSplit
	TransitionAbsorb
	TransitionMergeRelease
	TransitionMerge
	TransitionOrder
	TransitionStrictOrder
	TransitionOrderer
	// TransitionOpen ends the loading of a range that was reset.
	TransitionOpen
)

// Proposal holds the inputs from which every member derives the same next configuration.
type Proposal struct {
	Transition Transition
	// ListNumber names the candidate list.
	ListNumber uint64
	// Vacant are the slots whose members a majority suspects.
	Vacant ring.Slots
	// Skipped are the indexes of candidates that a majority reports as failed.
	Skipped []uint16
	Moves   []ring.Move
	// OpenSignature is the result of ring.SignOpen in a TransitionOpen.
	OpenSignature *identity.Signature
}

// Code implements wire.Value.
func (m *Proposal) Code(c *wire.Codec) {
	wire.Uint(c, &m.Transition)
	wire.Uint(c, &m.ListNumber)
	wire.Uint(c, &m.Vacant)
	wire.SliceFunc(c, &m.Skipped, ring.MaxCandidates, wire.Uint[uint16])
	wire.Slice(c, &m.Moves, ring.MaxGroupSize)
	if m.Transition == TransitionOpen {
		wire.Ref(c, &m.OpenSignature)
	}
}

// Lock is a next configuration with a quorum of prevotes from one round.
type Lock struct {
	Config   *ring.Config
	Prevotes *ring.Certificate
}

// Code implements wire.Value.
func (m *Lock) Code(c *wire.Codec) {
	wire.Ref(c, &m.Config)
	wire.Ref(c, &m.Prevotes)
}

// Pull asks for the facts about the configuration Tag that the sender lacks.
type Pull struct {
	Tag Tag
	// Ref lets a peer that has moved on name the newer configurations.
	Ref ring.Ref
	// Salt selects the signature byte that Inventories use as a fingerprint.
	Salt uint8
	// Inventories has one entry for each kind of statement that the sender asks for.
	Inventories []Inventory
	// NeedsLock asks for a lock from a round above LockRound.
	NeedsLock bool
	LockRound uint64

	NeedsProposal, NeedsActivation, NeedsCountersignature bool
	// ProofSize accompanies NeedsCountersignature. It is the encoded size of the sender's proof, or 0 from an older build.
	ProofSize uint32
}

// Inventory lists the statements of one kind that the sender of a Pull holds.
type Inventory struct {
	Kind  ring.ClaimKind
	Slots ring.Slots
	// Fingerprints has one byte for each of Slots.
	Fingerprints []byte
	// FirstUncertifiedRound is one above the round of the sender's certificate, or 0 without one.
	FirstUncertifiedRound uint64
}

// Code implements wire.Value.
func (m *Pull) Code(c *wire.Codec) {
	m.Tag.Code(c)
	m.Ref.Code(c)
	wire.Uint(c, &m.Salt)
	wire.SliceFunc(c, &m.Inventories, int(ring.ClaimKindCount), func(c *wire.Codec, inventory *Inventory) {
		wire.Uint(c, &inventory.Kind)
		wire.Uint(c, &inventory.Slots)
		wire.Uint(c, &inventory.FirstUncertifiedRound)
		c.Bytes(&inventory.Fingerprints, ring.MaxGroupSize)
		c.Require(inventory.Kind < ring.ClaimKindCount && len(inventory.Fingerprints) == inventory.Slots.Count(), "invalid inventory")
	})
	wire.Uint(c, &m.LockRound)
	c.Flags(&m.NeedsLock, &m.NeedsProposal, &m.NeedsActivation, &m.NeedsCountersignature)
	if m.NeedsCountersignature && c.HasMore() {
		wire.Uint(c, &m.ProofSize)
	}
}

// Describe asks for the Description of a configuration. The reply is Ack if it is unknown.
type Describe struct {
	Tag Tag
}

// Code implements wire.Value.
func (m *Describe) Code(c *wire.Codec) { m.Tag.Code(c) }

// Description is a configuration with its evidence: a Proof, or the Order of a recovery that
// has no proof yet. As a request it delivers an operator's order, and the reply is Ack.
type Description struct {
	ring.Succession
	Proof *ring.Proof
	Order *ring.OrderProof
}

// DescribeProof returns the description of the configuration of proof, without its predecessors.
func DescribeProof(proof *ring.Proof) *Description {
	return &Description{Succession: ring.Succession{Config: proof.Config()}, Proof: proof}
}

// VerifySignatures checks that m.Config was decided or ordered, even if a reset has replaced it since. It removes an
// invalid order beside a proof: a countersigned recovery outlives the key of its order.
func (m *Description) VerifySignatures(network *ring.Network) error {
	if m.Order != nil {
		if err := m.Order.Verify(network, &m.Succession); err != nil {
			if m.Proof == nil {
				return err
			}
			m.Order = nil
		}
	}
	if m.Proof == nil {
		if m.Order == nil || !m.IsComplete() {
			return errors.New("description has neither a proof nor a complete order")
		}
		return nil
	}
	if m.Proof.Config().Hash() != m.Config.Hash() {
		return errors.New("description has the proof of another configuration")
	}
	return m.Proof.VerifySignatures(network)
}

// Code implements wire.Value.
func (m *Description) Code(c *wire.Codec) {
	m.Succession.Code(c)
	hasProof := m.Proof != nil
	c.Flags(&hasProof)
	if hasProof {
		if m.Proof == nil {
			m.Proof = new(ring.Proof)
		}
		m.Proof.CodeDelta(c, m.Config.Members)
	}
	wire.Optional(c, &m.Order)
}

// ListRequest asks a member of the configuration Tag for its candidate list.
type ListRequest struct {
	Tag Tag
	// HeldNumber is that of the requester's list, or zero. Only a newer list is sent.
	HeldNumber uint64
}

// Code implements wire.Value.
func (m *ListRequest) Code(c *wire.Codec) {
	m.Tag.Code(c)
	wire.Uint(c, &m.HeldNumber)
}

// ListReply answers ListRequest. List is nil if the member has none that is newer.
type ListReply struct {
	List *ring.CandidateList
}

// Code implements wire.Value.
func (m *ListReply) Code(c *wire.Codec) { wire.Optional(c, &m.List) }

// Invitation asks a candidate to copy the range of the configuration Tag.
type Invitation struct {
	Tag Tag
	// DefersCopy means that the sender needs no copy now. It revokes the sender's earlier request for one.
	DefersCopy bool
}

// Code implements wire.Value.
func (m *Invitation) Code(c *wire.Codec) {
	m.Tag.Code(c)
	c.Flags(&m.DefersCopy)
}

// LearnerStatus answers Invitation. A learner also sends it one-way when its copy completes.
type LearnerStatus struct {
	Tag    Tag
	Copied bool
}

// Code implements wire.Value.
func (m *LearnerStatus) Code(c *wire.Codec) {
	m.Tag.Code(c)
	c.Flags(&m.Copied)
}

// Departure announces a graceful exit, one-way.
type Departure struct{}

// Code implements wire.Value.
func (*Departure) Code(*wire.Codec) {}

// SlowDisk tells the other members, one-way, how long the sender's latest statement waited for its disk.
type SlowDisk struct{ DelayMillis uint16 }

// Code implements wire.Value.
func (m *SlowDisk) Code(c *wire.Codec) { wire.Uint(c, &m.DelayMillis) }
