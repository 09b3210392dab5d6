package faultinjection

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	// mappingTimeout is the shortest common one.
	mappingTimeout = 30 * time.Second
	// detectionDelay is the time in which new peers find their addresses and relays.
	detectionDelay    = 5 * time.Second
	firstExternalPort = 10000
)

// router is the access link of a machine that declares no address.
type router struct {
	natType link.NATType
	// changeCount is the third octet of the external address. The fourth is that of the machine.
	changeCount byte
	// sentAt holds the time of the latest outgoing datagram to each remote address.
	sentAt map[netip.AddrPort]time.Duration
}

// drawRouter returns nil for a machine that declares its address. Colluders are always reachable.
func (r *run) drawRouter(m *machine) *router {
	if !r.hasNAT || m.index < bootstrapCount || m.isColluder {
		return nil
	}
	natType := pickRandom(r.random, link.Public, link.FullCone, link.PortRestricted, link.PortRestricted, link.Symmetric)
	return &router{natType: natType, sentAt: map[netip.AddrPort]time.Duration{}}
}

func (r *run) findRouter(index int) *router {
	if index < 0 || index >= len(r.machines) {
		return nil
	}
	return r.machines[index].router
}

// getExternalAddress returns the address from which remote hears the machine at internal.
func (n *router) getExternalAddress(internal, remote netip.AddrPort) netip.AddrPort {
	octets, port := internal.Addr().As4(), internal.Port()
	octets[2] = n.changeCount
	if n.natType == link.Symmetric {
		port = firstExternalPort + uint16(findIndex(remote))
	}
	return netip.AddrPortFrom(netip.AddrFrom4(octets), port)
}

// translateSource passes packet through the router of its sender.
func (r *run) translateSource(packet *virtual.Packet) {
	if n := r.findRouter(findIndex(packet.From)); n != nil {
		n.sentAt[packet.To] = r.network.Now()
		packet.From = n.getExternalAddress(packet.From, packet.To)
	}
}

// deliver passes packet through the router of its receiver after delay.
func (r *run) deliver(delay time.Duration, packet virtual.Packet) {
	n := r.findRouter(findIndex(packet.To))
	if n == nil {
		r.network.Deliver(delay, packet)
		return
	}
	r.network.After(delay, func() {
		internal := virtual.MakeAddress(findIndex(packet.To))
		sentAt, isMapped := n.sentAt[packet.From]
		isOpen := n.natType == link.Public || n.natType == link.FullCone || isMapped && r.network.Now()-sentAt < mappingTimeout
		if isOpen && packet.To == n.getExternalAddress(internal, packet.From) {
			packet.To = internal
			r.network.Deliver(0, packet)
		}
	})
}

// changeAddresses gives one running machine, or all that have a router, a new address. Their processes are not told.
func (r *run) changeAddresses() (hasChanged bool) {
	affectsAll, running := r.random.IntN(4) == 0, r.listRunning()
	for _, index := range r.random.Perm(len(running)) {
		if m := running[index]; m.router != nil && (affectsAll || !hasChanged) {
			m.router.changeCount++
			clear(m.router.sentAt)
			// Until its next keepalive, no other peer can tell it from a machine that is down.
			m.downUntil, hasChanged = r.network.Now()+mappingTimeout, true
		}
	}
	return hasChanged
}
