package message

import (
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[CheckpointProposal](128, "checkpoint_proposal", PriorityMembership)
	register[CheckpointSignature](129, "checkpoint_signature", PriorityMembership)
	register[CheckpointRequest](130, "checkpoint_request", PriorityMembership)
	register[Checkpoint](131, "checkpoint", PriorityMembership)
	register[KeyFilterRequest](132, "key_filter_request", PriorityReconcile)
	register[KeyFilter](133, "key_filter", PriorityReconcile)
}

// MaxKeyFilterSize limits KeyFilter.Bits, in bytes.
const MaxKeyFilterSize = 16 << 10

// CheckpointRoot names one candidate for the state that a handoff passes on.
type CheckpointRoot struct {
	Scope Scope
	// Root is the Merkle digest of the predecessor's range.
	Root ring.Hash
}

// Code implements wire.Value.
func (m *CheckpointRoot) Code(c *wire.Codec) {
	m.Scope.Code(c)
	m.Root.Code(c)
}

// CheckpointProposal asks a frozen member for a CheckpointSignature. A refusal is an Ack.
type CheckpointProposal struct {
	CheckpointRoot
	// Hints are as in Summary. Only collectors receive them, and all members HintCount, their number.
	Hints     []EntrySummary
	HintCount uint16
}

// Code implements wire.Value.
func (m *CheckpointProposal) Code(c *wire.Codec) {
	m.CheckpointRoot.Code(c)
	wire.Slice(c, &m.Hints, MaxHintCount)
	wire.Uint(c, &m.HintCount)
	c.Require(m.HintCount <= MaxHintCount, "too many hints")
}

// CheckpointSignature is the ring.ClaimCheckpoint of its sender.
type CheckpointSignature struct {
	CheckpointRoot
	Signature identity.Signature
}

// Code implements wire.Value.
func (m *CheckpointSignature) Code(c *wire.Codec) {
	m.CheckpointRoot.Code(c)
	m.Signature.Code(c)
}

// CheckpointRequest asks for a Checkpoint. The reply of a peer without one is an Ack.
type CheckpointRequest struct {
	Scope Scope
}

// Code implements wire.Value.
func (m *CheckpointRequest) Code(c *wire.Codec) { m.Scope.Code(c) }

// Checkpoint proves that Root holds every write that the predecessor or an earlier configuration saved.
type Checkpoint struct {
	CheckpointRoot
	Certificate ring.Certificate
}

// Code implements wire.Value.
func (m *Checkpoint) Code(c *wire.Codec) {
	m.CheckpointRoot.Code(c)
	m.Certificate.Code(c)
}

// KeyFilterRequest asks a frozen member which keys it holds in Prefix. A refusal is an Ack.
type KeyFilterRequest struct {
	Scope  Scope
	Prefix keyspace.Prefix
	Salt   uint64
}

// Code implements wire.Value.
func (m *KeyFilterRequest) Code(c *wire.Codec) {
	m.Scope.Code(c)
	m.Prefix.Code(c)
	wire.Uint(c, &m.Salt)
}

// KeyFilter answers KeyFilterRequest with a Bloom filter.
type KeyFilter struct {
	Bits []byte
}

// Code implements wire.Value.
func (m *KeyFilter) Code(c *wire.Codec) {
	c.Bytes(&m.Bits, MaxKeyFilterSize)
	c.Require(len(m.Bits) > 0, "empty key filter")
}
