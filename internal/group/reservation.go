package group

import (
	"encoding/hex"
	"slices"
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/wire"
)

// Two majorities of a stalled group may share only colluders, so its arbiter and the supervisor must not order
// different successors. The supervisor first reserves its order with a majority of the arbiter's members. Those have voted for
// no rival, and vote for none until their group has decided the same order. See spec/reservation.pml.

const (
	reservationStatePrefix = "group/reservation/"
	orderVotesStatePrefix  = "group/order_votes/"
	maxOrderVotes          = 1 << 16
	// reservationFanout is the number of members to which a reservation is first passed on in each epoch.
	reservationFanout = 4
)

// arbitration is a member's state in excluding a rival to the supervisor's order.
type arbitration struct {
	// votedOrders are the orders that the member has prevoted for in this epoch. They are durable.
	votedOrders []ring.Order
	// sharedReservation was last passed on at reservationSharedAt.
	sharedReservation   *heldReservation
	reservationSharedAt time.Duration
}

// heldReservation is a reservation that outlasts an epoch, until the arbiter has decided it.
type heldReservation struct {
	*ring.Reservation
	// dueSince is when the peer began to ask for an epoch that decides it. It is zero while the group lacks a quorum.
	dueSince time.Duration
}

// isArbiterOf reports whether the group orders the recoveries of prefix.
func (m *membership) isArbiterOf(prefix keyspace.Prefix) bool {
	return m.proof != nil && !m.isReplaced() && m.config.Prefix.Contains(prefix.NextKey()) && !m.config.Prefix.Overlaps(prefix)
}

// mustOrder reports whether the group has yet to decide the order in reservation.
func (m *membership) mustOrder(reservation *heldReservation) bool {
	return m.isArbiterOf(reservation.Config.Prefix) && reservation.CanFollow(m.config.Order)
}

// findReservation returns the reservation that the group must decide next, or nil.
func (m *membership) findReservation() *heldReservation {
	if index := slices.IndexFunc(m.manager.reservations, m.mustOrder); index >= 0 {
		return m.manager.reservations[index]
	}
	return nil
}

// findBindingReservation is findReservation, unless the pending request can follow that. Its order is then no rival.
func (m *membership) findBindingReservation() *heldReservation {
	if reservation := m.findReservation(); reservation != nil && !m.arbiter.HasRequestAfter(reservation.BuildOrder()) {
		return reservation
	}
	return nil
}

// defersReservation reports whether the member keeps its reservation for an epoch that is due anyway. Members of an earlier release
// vote for no reserved order, and would otherwise decide one unchanged epoch after another.
func (m *membership) defersReservation() bool {
	reservation := m.findReservation()
	if reservation == nil || m.arbiter.HasPendingRequest() {
		return false
	}
	m.trackCondition(&reservation.dueSince, m.isolatedAt == 0)
	return reservation.dueSince == 0 || m.env.Now()-reservation.dueSince > m.timing.stall/2
}

// listSupportedOrders returns the orders that the group has decided, or may yet decide with the member's votes.
func (m *membership) listSupportedOrders() []*ring.Order {
	orders := []*ring.Order{m.config.Order}
	for _, v := range append(slices.Clone(m.successors), m.promised) {
		if v != nil {
			orders = append(orders, v.config.Order)
		}
	}
	if len(m.successors) > 0 {
		return orders
	}
	if lock := m.agreement.GetState().Lock; lock != nil {
		orders = append(orders, lock.Config.Order)
	}
	for index := range m.votedOrders {
		orders = append(orders, &m.votedOrders[index])
	}
	return orders
}

// recordOrderVote keeps the order that the member is about to prevote for, if prevote is for one.
func (m *membership) recordOrderVote(prevote ring.Claim) {
	for _, isStrict := range []bool{false, true} {
		if next := m.deriveOrder(isStrict); next != nil && next.Hash() == prevote.Subject && !slices.Contains(m.votedOrders, *next.Order) {
			m.votedOrders = append(m.votedOrders, *next.Order)
			m.writeState(m.buildOrderVotesStateName(), wire.Func(m.codeOrderVotes))
		}
	}
}

func (m *membership) buildOrderVotesStateName() string {
	return orderVotesStatePrefix + hex.EncodeToString(m.hash[:])
}

func (m *membership) codeOrderVotes(c *wire.Codec) { wire.Slice(c, &m.votedOrders, maxOrderVotes) }

// shareReservation passes the reservation on. The order needs a quorum's votes, and new members have not heard of it.
func (m *membership) shareReservation() {
	reservation, count := m.findReservation(), 0
	if m.tryStartInterval(&m.reservationSharedAt, m.timing.tick) {
		count = 1
	}
	if reservation != m.sharedReservation {
		m.sharedReservation, count = reservation, reservationFanout
	}
	for ; reservation != nil && count > 0; count-- {
		m.transport.Send(m.config.Contact(m.pickSlot(m.config.AllSlots())), &message.ReservationRequest{Tag: m.tag, Reservation: reservation.Reservation})
	}
}

func (g *Manager) handleReservationRequest(request *rpc.Request, reservationRequest *message.ReservationRequest) {
	reservation, addressed := reservationRequest.Reservation, g.findMembership(reservationRequest.Tag)
	prefix := reservation.Config.Prefix
	if addressed == nil || !addressed.isArbiterOf(prefix) || !g.acceptReservation(reservation) {
		request.Reply(&message.ReservationReply{})
		return
	}
	hasRival := slices.ContainsFunc(g.memberships, func(m *membership) bool {
		return m.isArbiterOf(prefix) && slices.ContainsFunc(m.listSupportedOrders(), reservation.IsRivalOf)
	})
	g.store.Sync(func() { request.Reply(&message.ReservationReply{IsReserved: !hasRival, HasRival: hasRival}) })
}

// acceptReservation holds reservation in place of an earlier one. It returns false if that is invalid or has been replaced.
func (g *Manager) acceptReservation(reservation *ring.Reservation) bool {
	isSameRange := func(held *heldReservation) bool {
		return held.Config.Prefix.NextKey() == reservation.Config.Prefix.NextKey()
	}
	index := slices.IndexFunc(g.reservations, isSameRange)
	if index >= 0 && g.reservations[index].Serial >= reservation.Serial {
		return g.reservations[index].Signature == reservation.Signature
	}
	if reservation.Verify(g.network) != nil {
		return false
	}
	held := &heldReservation{Reservation: reservation}
	if index >= 0 && g.reservations[index].Config.Hash() == reservation.Config.Hash() {
		// The supervisor repeats a reservation that lacks a majority, which must not undo defersReservation.
		held.dueSince = g.reservations[index].dueSince
	}
	g.removeReservations(isSameRange)
	g.reservations = append(g.reservations, held)
	g.writeState(reservationStatePrefix+reservation.Config.Prefix.String(), reservation)
	g.scheduleReviews()
	return true
}

func (g *Manager) removeReservations(isRemoved func(*heldReservation) bool) {
	g.reservations = slices.DeleteFunc(g.reservations, func(held *heldReservation) bool {
		if !isRemoved(held) {
			return false
		}
		g.store.SetState(reservationStatePrefix+held.Config.Prefix.String(), nil)
		return true
	})
}

// collectReservations forgets the reservations that are decided, and those of a revoked supervisor key.
func (g *Manager) collectReservations() {
	g.removeReservations(func(held *heldReservation) bool {
		return !slices.ContainsFunc(g.memberships, func(m *membership) bool { return m.mustOrder(held) }) || held.Verify(g.network) != nil
	})
}

// restoreReservations runs after the memberships have been restored.
func (g *Manager) restoreReservations() error {
	for _, name := range g.store.StateNames(reservationStatePrefix) {
		reservation := new(ring.Reservation)
		if err := g.readState(name, reservation); err != nil {
			return err
		}
		g.reservations = append(g.reservations, &heldReservation{Reservation: reservation})
	}
	for _, m := range g.memberships {
		if err := g.readState(m.buildOrderVotesStateName(), wire.Func(m.codeOrderVotes)); err != nil {
			return err
		}
	}
	return nil
}
