package stored

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/membership/recovery"
)

// MaxSuccessors limits the decided successors of one membership.
const MaxSuccessors = 4

// Membership is the durable part of a peer's slot in one configuration.
type Membership struct {
	Own                *message.Description
	Activation         []*ring.Certificate
	IsReady, IsRetired bool
	// KeepsPartialVote is set for a member of a recovery that has not taken over yet. Lookups may need its votes.
	KeepsPartialVote  bool
	Successors        []*message.Description
	Ordered, Promised *message.Description
	Agreement         agreement.State
	RecoveryPlans     recovery.Plans
}

// Code implements wire.Value.
func (m *Membership) Code(c *wire.Codec) {
	wire.Ref(c, &m.Own)
	wire.SliceFunc(c, &m.Activation, ring.MaxPredecessors, wire.Ref[ring.Certificate])
	c.Flags(&m.IsReady, &m.IsRetired, &m.KeepsPartialVote)
	wire.SliceFunc(c, &m.Successors, MaxSuccessors, wire.Ref[message.Description])
	wire.Optional(c, &m.Ordered)
	wire.Optional(c, &m.Promised)
	wire.Uint(c, &m.Agreement.Round)
	m.Agreement.Prevote.Code(c)
	m.Agreement.Precommit.Code(c)
	wire.Optional(c, &m.Agreement.Lock)
	m.RecoveryPlans.Code(c)
}
