package message

import (
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// The sender of each request in this file is the loader key of the latest reset of its range.
func init() {
	register[Seal](241, "seal", PriorityMembership)
	register[SealReply](242, "seal_reply", PriorityMembership)
	register[Load](243, "load", PriorityNormal)
	register[LoadReply](244, "load_reply", PriorityControl)
	register[Open](245, "open", PriorityMembership)
	register[ResetRequest](246, "reset_request", PriorityMembership)
	register[ResetReply](247, "reset_reply", PriorityMembership)
}

const (
	// MaxSealSuccessors limits the successors in a SealReply. A member with more does not count as sealed.
	MaxSealSuccessors = 1024
	// MaxResetProofs limits the proofs in a ResetReply, which have no steps.
	MaxResetProofs = 16
	maxRefusalSize = 256
)

// Seal asks a member of Config, which a reset has invalidated, to confirm that it never acts there again.
type Seal struct {
	Config *ring.Config
	// Commit, if set, is a first configuration of the reset, which the member stores as a successor of Config.
	Commit *ring.Proof
}

// Code implements wire.Value.
func (m *Seal) Code(c *wire.Codec) {
	wire.Ref(c, &m.Config)
	wire.Optional(c, &m.Commit)
}

// SealReply answers Seal, once its content is durable.
type SealReply struct {
	// IsSealed also says that the member has every record that it has stored in the configuration.
	IsSealed bool
	// HasNoSlot says that the member has dropped the configuration. A member with neither flag cannot supply it now.
	HasNoSlot bool
	// Activation is as in Update.
	Activation []*ring.Certificate
	// Successors name the later configurations that may have served the range. The member answers Describe for them.
	Successors []Tag
}

// Code implements wire.Value.
func (m *SealReply) Code(c *wire.Codec) {
	c.Flags(&m.IsSealed, &m.HasNoSlot)
	wire.SliceFunc(c, &m.Activation, ring.MaxPredecessors, wire.Ref[ring.Certificate])
	wire.Slice(c, &m.Successors, MaxSealSuccessors)
}

// Load gives records to a member of the loading configuration Ref, which keeps the newer version of each.
type Load struct {
	Ref     ring.Ref
	Records []*record.Record
}

// Code implements wire.Value.
func (m *Load) Code(c *wire.Codec) {
	m.Ref.Code(c)
	wire.SliceFunc(c, &m.Records, MaxBatchRecords, wire.Ref[record.Record])
}

// LoadReply answers Load.
type LoadReply struct {
	// IsStored acknowledges all records in the configuration that Load names.
	IsStored bool
}

// Code implements wire.Value.
func (m *LoadReply) Code(c *wire.Codec) { c.Flags(&m.IsStored) }

// Open carries the result of ring.SignOpen to a member of a loading group. The reply is Ack.
type Open struct {
	Signature identity.Signature
}

// Code implements wire.Value.
func (m *Open) Code(c *wire.Codec) { m.Signature.Code(c) }

// ResetStep selects what a ResetRequest asks for.
type ResetStep uint8

// The steps.
const (
	// ResetListSealed asks for the known configurations of Prefix that resets have invalidated.
	ResetListSealed ResetStep = iota
	// ResetSample asks for the draft of a first configuration of Prefix.
	ResetSample
	// ResetStart asks the supervisor to countersign Draft, and to tell its members.
	ResetStart
	// ResetCheckReady asks whether the supervisor could sample groups after a reset of Prefix. Anyone may ask.
	ResetCheckReady
	// ResetCheckSuccessors asks whether no group of Prefix seems to run with a revoked proof. Anyone may ask.
	ResetCheckSuccessors
	// ResetSampleWitnesses is ResetSample for a draft that is only probed, so a started group does not prevent it.
	ResetSampleWitnesses
	// ResetProbe asks the supervisor to ping the members of Draft and of Source.
	ResetProbe
	// ResetProbeGroup asks the supervisor to ping the first group of Prefix, if it knows one. Anyone may ask. The reply
	// has that group as its Draft.
	ResetProbeGroup
)

// ResetRequest asks the supervisor for its part in a reset. The reply is a ResetReply.
type ResetRequest struct {
	Step   ResetStep
	Prefix keyspace.Prefix
	Draft  *ring.Config
	Source *ring.Config
}

// Code implements wire.Value.
func (m *ResetRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.Step)
	m.Prefix.Code(c)
	wire.Optional(c, &m.Draft)
	wire.Optional(c, &m.Source)
}

// ResetProbeResult holds the members of the Draft and of the Source of a ResetProbe that have answered.
type ResetProbeResult struct {
	Witnesses, Members ring.Slots
}

// ResetReply answers ResetRequest, once the supervisor's list of resets is durable.
type ResetReply struct {
	// Refusal is empty, or a sentence for the operator.
	Refusal string
	// Proofs answer ResetListSealed and ResetStart. HasMore says that they are not all.
	Proofs  []*ring.Proof
	HasMore bool
	Draft   *ring.Config
	Probe   ResetProbeResult
	// WallTime is the supervisor's, in Unix seconds, in the answer to ResetListSealed.
	WallTime uint64
}

// Code implements wire.Value.
func (m *ResetReply) Code(c *wire.Codec) {
	c.String(&m.Refusal, maxRefusalSize)
	wire.SliceFunc(c, &m.Proofs, MaxResetProofs, wire.Ref[ring.Proof])
	c.Flags(&m.HasMore)
	wire.Optional(c, &m.Draft)
	wire.Uint(c, &m.Probe.Witnesses)
	wire.Uint(c, &m.Probe.Members)
	wire.Uint(c, &m.WallTime)
}
