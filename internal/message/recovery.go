package message

import (
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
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
	register[ReservationRequest](94, "reservation_request", PriorityMembership)
	register[ReservationReply](95, "reservation_reply", PriorityMembership)
}

// FailureNotice tells the other members of a configuration, one-way, that many may have failed at once.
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

// OrderRequest delivers a recovery request to a member of the arbiter, or to the supervisor.
type OrderRequest struct {
	ring.RecoveryRequest
}

// OrderReply answers OrderRequest with the arbiter's latest order for that range, or nil. A lower
// half passes it on, one-way, to an upper half that has yielded.
type OrderReply struct {
	Order *ring.OrderProof
}

// Code implements wire.Value.
func (m *OrderReply) Code(c *wire.Codec) { wire.Optional(c, &m.Order) }

// ReservationRequest delivers the supervisor's reservation to a member of the arbiter Tag. Members pass it on, one-way.
type ReservationRequest struct {
	Tag         Tag
	Reservation *ring.Reservation
}

// Code implements wire.Value.
func (m *ReservationRequest) Code(c *wire.Codec) {
	m.Tag.Code(c)
	wire.Ref(c, &m.Reservation)
}

// ReservationReply answers ReservationRequest.
type ReservationReply struct {
	// IsReserved promises that the member has voted for no rival order, and will not.
	IsReserved bool
	// HasRival says that it has voted for one, or that its group has decided one.
	HasRival bool
}

// Code implements wire.Value.
func (m *ReservationReply) Code(c *wire.Codec) { c.Flags(&m.IsReserved, &m.HasRival) }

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
