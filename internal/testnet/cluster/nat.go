package cluster

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/testnet/virtual"
)

const mappingTimeout = 30 * time.Second

// AddPeersBehindNAT adds peers that receive only from public addresses to which they have recently sent.
// Without isTranslated, they have that address on an interface, behind a firewall.
func (c *Cluster) AddPeersBehindNAT(count int, isTranslated bool) {
	isBehindNAT, sentAt := map[netip.AddrPort]bool{}, map[[2]netip.AddrPort]time.Duration{}
	c.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		sentAt[[2]netip.AddrPort{packet.From, packet.To}] = c.Now()
		openedAt, isMapped := sentAt[[2]netip.AddrPort{packet.To, packet.From}]
		if !isBehindNAT[packet.To] || !isBehindNAT[packet.From] && isMapped && c.Now()-openedAt < mappingTimeout {
			c.Deliver(virtual.DefaultDelay, packet)
		}
	})
	for range count {
		peer := c.NewPeer()
		peer.IsLocalAddress = func(netip.Addr) bool { return !isTranslated }
		c.Peers = append(c.Peers, peer)
		c.StartPeer(peer)
		isBehindNAT[peer.Host.Address()] = true
	}
}
