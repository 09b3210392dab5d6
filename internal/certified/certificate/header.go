package certificate

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

const (
	// MaxSteps limits the steps of a Chain.
	MaxSteps = 4

	endorsementDomain = "pollen header endorsement v1\x00"
	stepDomain        = "pollen header step v1\x00"
)

// Header commits to the BLS keys of a configuration's members, so that a reader needs neither the
// configuration nor all keys. A configuration may have several headers, which omit different members.
type Header struct {
	Ref  ring.Ref
	Size uint8
	// Slots are those whose keys the header holds. MembersHash covers the IDs of their members.
	Slots       ring.Slots
	MembersHash ring.Hash
	// KeySum is the sum of the keys, and KeyRoot their Merkle root.
	KeySum  bls.PublicKey
	KeyRoot ring.Hash
}

// Code implements wire.Value.
func (h *Header) Code(c *wire.Codec) {
	h.Ref.Code(c)
	wire.Uint(c, &h.Size)
	wire.Uint(c, &h.Slots)
	h.MembersHash.Code(c)
	h.KeySum.Code(c)
	h.KeyRoot.Code(c)
}

func computeQuorum(size int) int { return 2*size/3 + 1 }

// GetStepThreshold returns the number of signers that a Step from h needs. One honest signer would
// suffice, and a majority survives whenever the range does.
func (h *Header) GetStepThreshold() int { return int(h.Size)/2 + 1 }

// HeaderTag names a Header that the receiver may already hold. It proves nothing.
type HeaderTag [8]byte

// Code implements wire.Value.
func (t *HeaderTag) Code(c *wire.Codec) { c.Fixed(t[:]) }

// ComputeTag returns the HeaderTag of h.
func (h *Header) ComputeTag() HeaderTag {
	hash := sha256.Sum256(wire.Encode(h))
	return HeaderTag(hash[:])
}

// Chain authenticates a Header: one that the supervisor endorsed, then steps that were made without it.
// It is immutable once shared.
type Chain struct {
	Base        Header
	Endorsement identity.Signature
	Steps       []Step
}

// Step is a Header that the signers of the previous one have derived with Update.Apply.
type Step struct {
	Header    Header
	Signature Multisignature
}

// Code implements wire.Value.
func (p *Chain) Code(c *wire.Codec) {
	p.Base.Code(c)
	p.Endorsement.Code(c)
	wire.SliceFunc(c, &p.Steps, MaxSteps, func(c *wire.Codec, step *Step) {
		step.Header.Code(c)
		step.Signature.Code(c)
	})
}

// BuildEndorsementMessage returns the bytes that the supervisor signs for header.
func BuildEndorsementMessage(networkID [32]byte, header *Header) []byte {
	return wire.Append(append([]byte(endorsementDomain), networkID[:]...), header)
}

// BuildStepMessage returns the bytes by which a member states that next is correct if previous is.
func BuildStepMessage(networkID [32]byte, previous, next *Header) []byte {
	return wire.Append(wire.Append(append([]byte(stepDomain), networkID[:]...), previous), next)
}

// GetHeader returns the Header that p authenticates.
func (p *Chain) GetHeader() *Header {
	if len(p.Steps) == 0 {
		return &p.Base
	}
	return &p.Steps[len(p.Steps)-1].Header
}

// Extend returns p followed by step.
func (p *Chain) Extend(step Step) *Chain {
	return &Chain{p.Base, p.Endorsement, append(slices.Clip(p.Steps), step)}
}

// Verify checks the whole chain against the supervisor keys of network.
func (p *Chain) Verify(network *ring.Network) error {
	message := BuildEndorsementMessage(network.ID, &p.Base)
	isSigner := func(key identity.ID) bool { return key.Verify(message, p.Endorsement) }
	if !isSigner(network.Supervisor.ID) && !slices.ContainsFunc(network.PreviousSupervisorKeys, isSigner) {
		return fmt.Errorf("%w: the header of %s is not endorsed in this network", ring.ErrUnproven, p.Base.Ref)
	}
	previous := &p.Base
	for _, step := range p.Steps {
		if !previous.Ref.Prefix.Covers(step.Header.Ref.Prefix) {
			return fmt.Errorf("%w: the header of %s cannot follow that of %s", ring.ErrUnproven, step.Header.Ref, previous.Ref)
		}
		if err := step.Signature.Verify(previous, BuildStepMessage(network.ID, previous, &step.Header), previous.GetStepThreshold()); err != nil {
			return err
		}
		previous = &step.Header
	}
	return nil
}
