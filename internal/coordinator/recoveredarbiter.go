package coordinator

import (
	"encoding/hex"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/wire"
)

// The recovery of an arbiter can lose a reservation that it has not decided. So a recovered arbiter orders nothing unreserved
// until it has a countersignature, and gets none until it holds the reservation again. See spec/recovered_arbiter.pml.

// reservedOrder is the latest order that the supervisor has reserved with an arbiter.
type reservedOrder struct {
	request  ring.RecoveryRequest
	isStrict bool
	// generation is that of the arbiter's latest configuration that has reserved it.
	generation uint64
}

// Code implements wire.Value.
func (o *reservedOrder) Code(c *wire.Codec) {
	o.request.Code(c)
	c.Flags(&o.isStrict)
	wire.Uint(c, &o.generation)
}

// saveReservedOrder replaces the entry of the arbiter of order.
func (s *Supervisor) saveReservedOrder(order *reservedOrder) {
	key := order.request.Config.Prefix.NextKey()
	s.reservedOrders[key] = order
	s.writeState(reservedOrderStatePrefix+hex.EncodeToString(key[:]), order)
}

func (s *Supervisor) restoreReservedOrders() error {
	s.reservedOrders = map[keyspace.Key]*reservedOrder{}
	for _, name := range s.store.StateNames(reservedOrderStatePrefix) {
		order := new(reservedOrder)
		if err := s.readState(name, order); err != nil {
			return err
		}
		s.reservedOrders[order.request.Config.Prefix.NextKey()] = order
	}
	return nil
}

// findLostOrder returns the order whose reservation g may have lost in a recovery, or nil.
func (s *Supervisor) findLostOrder(g *group) *reservedOrder {
	order := s.reservedOrders[g.prefix().FirstKey()]
	if order == nil || order.generation >= g.ref.Generation || g.prefix().Overlaps(order.request.Config.Prefix) || !order.request.CanFollow(g.config().Order) {
		return nil
	}
	return order
}

// withholdsCountersignature reports whether g may lack a reservation.
func (s *Supervisor) withholdsCountersignature(g *group) bool {
	return s.findLostOrder(g) != nil || s.mayHaveForgottenOrder(g)
}

// getSendableProof returns proof, which is one of g, without its signature if that is withheld. Members ignore such a proof, but accept the list beside it.
func (s *Supervisor) getSendableProof(g *group, proof *ring.Proof) *ring.Proof {
	if s.withholdsCountersignature(g) {
		return &ring.Proof{Base: proof.Base}
	}
	return proof
}

// publishProof gives the router the countersigned proof of g, unless that is withheld.
func (s *Supervisor) publishProof(g *group, proof *ring.Proof) {
	if !s.withholdsCountersignature(g) {
		s.router.Add(proof)
	}
}

// publishAnnouncedProof gives the router the proof that a member of g has announced, in place of a withheld one.
func (s *Supervisor) publishAnnouncedProof(request *rpc.Request, g *group, proof *ring.Proof) {
	if !s.withholdsCountersignature(g) {
		return
	}
	if route := s.router.Find(g.prefix().FirstKey()); (route == nil || route.Config().Ref != g.ref) && s.verifyFromPeer(request, proof.Verify) {
		s.router.Add(proof)
	}
}

// renewReservations reserves each lost order again, unless that would replace a reservation in progress.
func (s *Supervisor) renewReservations() {
	for index, g := range s.groups {
		s.replaceForgottenOrder(s.groups[(index+len(s.groups)-1)%len(s.groups)], g)
		order := s.findLostOrder(g)
		if order == nil || g.pendingReservation != nil || !env.TryStartInterval(s.env, &g.reservationRenewedAt, s.network.Timing.Heartbeat/4) {
			continue
		}
		s.reserveOrder(&order.request, order.isStrict, func(error) {})
	}
}

// recordReservation saves order, which arbiter has reserved, and sends what findLostOrder has withheld.
func (s *Supervisor) recordReservation(arbiter *group, order *reservedOrder) {
	wasWithheld := s.findLostOrder(arbiter) != nil
	if s.saveReservedOrder(order); wasWithheld {
		s.releaseProof(arbiter)
	}
}

// releaseProof sends the countersignature of arbiter, unless it is still withheld.
func (s *Supervisor) releaseProof(arbiter *group) {
	proof := arbiter.proof
	s.syncGroup(arbiter, func() { s.publishProof(arbiter, proof) })
	if arbiter.list != nil {
		s.deliverList(arbiter)
	}
}
