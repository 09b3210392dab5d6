package group

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// A group changes its orderer in an epoch of its own, which keeps all members and so copies no record. That is the only
// handoff whose recovery needs two parties.

// ordererOffer is the supervisor's latest request to name its store.
type ordererOffer struct {
	store      ring.StoreID
	receivedAt time.Duration
}

// deriveOrdererChange returns the successor of current that names the orderer which it should have, or nil if current
// does. offered is the store that the supervisor has offered to current, or zero.
func deriveOrdererChange(current *ring.Config, network *ring.Network, offered ring.StoreID) *ring.Config {
	named, isNamed := current.Orderer()
	expected := ring.Orderer{ResetNumber: max(named.ResetNumber, network.FindArbiterReset(current.Prefix))}
	if ring.ShouldNameSupervisor(current.Prefix) {
		if expected.Store = cmp.Or(offered, named.Store); expected.IsArbiter() {
			return nil
		}
	}
	if isNamed && named == expected {
		return nil
	}
	next := draftSuccessor(current)
	next.SetOrderer(expected)
	return next
}

func (m *membership) deriveOrdererChange() *ring.Config {
	// The supervisor repeats its offer. One that too few members have got must not look like a stall.
	if !env.IsRecent(m.offer.receivedAt, m.env.Now(), m.timing.stall/2) {
		return deriveOrdererChange(m.config, m.network, ring.StoreID{})
	}
	return deriveOrdererChange(m.config, m.network, m.offer.store)
}

func (g *Manager) handleOrdererOffer(request *rpc.Request, offer *message.OrdererOffer) {
	if m := g.findMembership(offer.Tag); m != nil && g.network.IsSupervisor(request.From) {
		m.offer = ordererOffer{offer.Store, m.env.Now()}
		m.scheduleTick(m.timing.debounce)
	}
	request.Reply(&message.Ack{})
}
