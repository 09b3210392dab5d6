package ring

import (
	"crypto/sha256"
	"fmt"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// MaxCandidates limits the entries of a CandidateList.
	MaxCandidates = 512
	// CandidatesPerSlot is the number of candidates that belong to each slot.
	CandidatesPerSlot = 2
	// ListsPerTerm is the number of candidate lists after which every slot has rotated.
	ListsPerTerm = 16

	listDomain = "pollen candidate list v1\x00"
	// substitutionsFlag is set in the encoded orders of a list that has Substitutions.
	substitutionsFlag = 1 << 32
)

// Resize is the supervisor's order to change the prefix of a group.
type Resize uint8

// The resize orders. A merge needs ResizeMerge in the lists of both halves.
const (
	ResizeNone Resize = iota
	ResizeSplit
	ResizeMerge
	// ResizePrepare ends twice as many terms, in a group whose split is overdue and waits for rotation.
	ResizePrepare
)

// CandidateList is a signed uniform sample of the registry from which one group fills its slots.
// It is immutable once signed.
type CandidateList struct {
	Prefix keyspace.Prefix
	// Number orders the lists. It is no time, although the supervisor keeps it at or above its clock.
	Number uint64
	// Size is the number of slots that the group should have. It is below the network's group
	// size only in a network with too few peers.
	Size uint8
	// Resize applies only to the group whose prefix equals Prefix.
	Resize Resize
	// unusedOrders are the bits above Resize. Stored lists may have some, and their signatures cover them.
	unusedOrders uint32
	// Candidates holds CandidatesPerSlot entries for each of the Size slots, then the reserve.
	Candidates []Contact
	// Substitutions restrict some candidates of the reserve.
	Substitutions []Substitution
	Signature     identity.Signature
}

// Substitution makes a candidate a substitute, which can get only the vacant slot of one member.
type Substitution struct {
	CandidateIndex uint16
	MemberID       identity.ID
}

// Code implements wire.Value.
func (s *Substitution) Code(c *wire.Codec) {
	wire.Uint(c, &s.CandidateIndex)
	s.MemberID.Code(c)
}

// GetNumber returns Number, or 0 for a nil list.
func (l *CandidateList) GetNumber() uint64 {
	if l == nil {
		return 0
	}
	return l.Number
}

// ReserveStart returns the index of the first reserve candidate.
func (l *CandidateList) ReserveStart() int { return int(l.Size) * CandidatesPerSlot }

// Sign sets the signature.
func (l *CandidateList) Sign(networkID [32]byte, supervisorKey *identity.Key) {
	l.Signature = signHash(supervisorKey, listDomain, l.hash(networkID))
}

// Verify checks the supervisor's signature.
func (l *CandidateList) Verify(network *Network) error {
	if !network.verifySupervisor(listDomain, l.Prefix, l.hash(network.ID), l.Signature) {
		return fmt.Errorf("%w: invalid signature on candidate list %d of %s", ErrUnproven, l.Number, l.Prefix)
	}
	return nil
}

func (l *CandidateList) hash(networkID [32]byte) Hash {
	return sha256.Sum256(wire.Append(networkID[:], wire.Func(l.codeContent)))
}

func (l *CandidateList) codeContent(c *wire.Codec) {
	l.Prefix.Code(c)
	wire.Uint(c, &l.Number)
	wire.Uint(c, &l.Size)
	orders := uint64(l.unusedOrders)<<8 | uint64(l.Resize)
	if len(l.Substitutions) > 0 {
		orders |= substitutionsFlag
	}
	wire.Uint(c, &orders)
	if c.IsDecoding() {
		l.unusedOrders, l.Resize = uint32(orders)>>8, Resize(orders)
	}
	wire.Slice(c, &l.Candidates, MaxCandidates)
	c.Require(l.Size > 0 && l.Size <= MaxGroupSize && len(l.Candidates) >= l.ReserveStart(), "invalid list size")
	if orders >= substitutionsFlag {
		wire.Slice(c, &l.Substitutions, MaxGroupSize)
		c.Require(orders>>32 == 1 && len(l.Substitutions) > 0, "invalid list flags")
	}
	for _, substitution := range l.Substitutions {
		c.Require(int(substitution.CandidateIndex) < len(l.Candidates), "substitute index outside the list")
	}
}

// Code implements wire.Value.
func (l *CandidateList) Code(c *wire.Codec) {
	l.codeContent(c)
	l.Signature.Code(c)
}
