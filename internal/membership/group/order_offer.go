package group

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// ordererOffer is the supervisor's latest request to name its store.
type ordererOffer struct {
	store      ring.StoreID
	receivedAt time.Duration
}

func (g *Manager) handleOrdererOffer(request *rpc.Request, offer *message.OrdererOffer) {
	if m := g.findMembership(offer.Tag); m != nil && g.network.IsSupervisor(request.From) {
		m.offer = ordererOffer{offer.Store, m.env.Now()}
		m.scheduleTick(m.timing.Debounce)
	}
	request.Reply(&message.Ack{})
}
