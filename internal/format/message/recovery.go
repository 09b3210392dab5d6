package message

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[OrderRequest](80, "order_request", PriorityMembership)
	register[OrderReply](81, "order_reply", PriorityMembership)
	register[RecoveryStatusRequest](82, "recovery_status_request", PriorityMembership)
	register[RecoveryStatus](83, "recovery_status", PriorityMembership)
	register[FailureNotice](84, "alarm", PriorityMembership)
	register[CaughtUp](85, "caught_up", PriorityMembership)
	register[TakeoverProgress](86, "takeover_progress", PriorityMembership)
	register[AddressRequest](87, "address_request", PriorityMembership)
	register[AddressReply](88, "address_reply", PriorityMembership)
	register[HealthRequest](89, "health_request", PriorityMembership)
	register[HealthReply](90, "health_reply", PriorityMembership)
	register[OrdererOffer](94, "orderer_offer", PriorityMembership)
}

// FailureNotice tells members of a configuration, one-way, that many others may have failed at once. A member or a client sends it.
type FailureNotice struct {
	Tag     Tag
	Overdue ring.Slots
}

// Code implements wire.Value.
func (m *FailureNotice) Code(c *wire.Codec) {
	m.Tag.Code(c)
	wire.Uint(c, &m.Overdue)
}

// CaughtUp tells the other members of a configuration, one-way, that the sender has restarted and
// votes again.
type CaughtUp struct{ Tag Tag }

// Code implements wire.Value.
func (m *CaughtUp) Code(c *wire.Codec) { m.Tag.Code(c) }

// OrderRequest delivers a recovery request to its orderer: a member of the arbiter, or the supervisor.
type OrderRequest struct {
	ring.RecoveryRequest
	// Permit is nil in a request of the stalled group itself.
	Permit *ring.Permit
}

// Verify checks the request and its permit.
func (m *OrderRequest) Verify(network *ring.Network) error {
	if err := m.RecoveryRequest.Verify(network); err != nil || m.Permit == nil {
		return err
	}
	return m.Permit.Verify(network, m.Config)
}

// Code implements wire.Value.
func (m *OrderRequest) Code(c *wire.Codec) {
	m.RecoveryRequest.Code(c)
	wire.Optional(c, &m.Permit)
}

// OrderReply answers OrderRequest with the orderer's latest order for that range, or nil. A lower
// half passes it on, one-way, to an upper half that has yielded.
type OrderReply struct {
	Order *ring.OrderProof
}

// Code implements wire.Value.
func (m *OrderReply) Code(c *wire.Codec) { wire.Optional(c, &m.Order) }

// OrdererOffer asks a member of the configuration Tag to name the supervisor's Store as its orderer. The reply is Ack.
type OrdererOffer struct {
	Tag   Tag
	Store ring.StoreID
}

// Code implements wire.Value.
func (m *OrdererOffer) Code(c *wire.Codec) {
	m.Tag.Code(c)
	m.Store.Code(c)
}

// RecoveryStatusRequest asks a member, for the operator, whether its group is stalled.
type RecoveryStatusRequest struct{ Prefix keyspace.Prefix }

// Code implements wire.Value.
func (m *RecoveryStatusRequest) Code(c *wire.Codec) { m.Prefix.Code(c) }

// RecoveryStatus answers RecoveryStatusRequest. Request is nil unless enough members have signed one plan.
type RecoveryStatus struct {
	Request *ring.RecoveryRequest
}

// Code implements wire.Value.
func (m *RecoveryStatus) Code(c *wire.Codec) { wire.Optional(c, &m.Request) }

// TakeoverProgress tells a member of a predecessor, one-way, that the sender is not yet ready in
// the configuration Tag, and that its state transfer advances.
type TakeoverProgress struct{ Tag Tag }

// Code implements wire.Value.
func (m *TakeoverProgress) Code(c *wire.Codec) { m.Tag.Code(c) }

// AddressRequest asks another member, or the supervisor, where the members of a configuration are now.
type AddressRequest struct{ Ref ring.Ref }

// Code implements wire.Value.
func (m *AddressRequest) Code(c *wire.Codec) { m.Ref.Code(c) }

// AddressReply answers AddressRequest with the members that have left their address in the configuration.
type AddressReply struct{ Moved []ring.Member }

// Code implements wire.Value.
func (m *AddressReply) Code(c *wire.Codec) { wire.Slice(c, &m.Moved, ring.MaxGroupSize) }

// HealthRequest asks a member whether its group still serves in the configuration Tag.
type HealthRequest struct{ Tag Tag }

// Code implements wire.Value.
func (m *HealthRequest) Code(c *wire.Codec) { m.Tag.Code(c) }

// HealthReply answers HealthRequest.
type HealthReply struct {
	IsServing bool
	// CannotPromise says that the member's disk has failed, so it signs no promise in Tag.
	CannotPromise bool
}

// Code implements wire.Value.
func (m *HealthReply) Code(c *wire.Codec) { c.Flags(&m.IsServing, &m.CannotPromise) }
