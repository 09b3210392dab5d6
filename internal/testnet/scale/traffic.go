package scale

import (
	"bytes"
	"cmp"
	"maps"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/virtual"
)

// charge runs action, and adds the datagrams that it causes anywhere, now or later, to account.
// Datagrams without an account are neither counted nor lost.
func (s *study) charge(account *report.Traffic, action func()) {
	previous := s.account
	s.account = account
	action()
	s.account = previous
}

// chargingEnv passes the current account on to timers and to the receivers of datagrams.
type chargingEnv struct {
	*virtual.Host
	peer *peer
}

func (e chargingEnv) After(delay time.Duration, callback func()) env.Cancel {
	s, account := e.peer.study, e.peer.study.account
	return e.Host.After(delay, func() { s.charge(account, callback) })
}

func (e chargingEnv) Send(to netip.AddrPort, datagram []byte) {
	if !e.IsRunning() {
		return
	}
	e.ChargeSend()
	s := e.peer.study
	account := cmp.Or(s.account, s.defaultAccount)
	if account != nil {
		account.Bytes += uint64(len(datagram) + link.HeaderBytes)
		account.Datagrams++
	}
	e.peer.link.SetBypass(account == nil)
	packet, isSent := e.peer.link.Send(s.clock.Now(), to, len(datagram))
	if !isSent {
		return
	}
	datagram, latency := bytes.Clone(datagram), packet.ArrivesAt-s.clock.Now()
	destination, _ := link.FindSite(packet.To)
	deliver := func() { s.charge(account, func() { s.deliver(destination, packet, datagram) }) }
	s.forwardPacket(e.peer.profile.Site, func() {
		s.clock.After(latency, func() { s.forwardPacket(destination, deliver) })
	})
}

func (s *study) deliver(site link.Site, packet link.Packet, datagram []byte) {
	if site.Host >= len(s.peers) {
		return
	}
	if receiver := s.peers[site.Host]; s.clock.Now() < receiver.leavesAt && receiver.link.Receive(packet) {
		receiver.ensureRunning()
		receiver.host.Receive(packet.From, datagram)
	}
}

// trafficByType is indexed by the name of a message type.
type trafficByType map[string]report.Traffic

func (t trafficByType) addMessages(n *node.Node) {
	for name, sent := range n.Transport.Stats().Sent {
		t[name] = report.Traffic{Bytes: t[name].Bytes + sent.Bytes, Datagrams: t[name].Datagrams + sent.Datagrams}
	}
}

// subtract returns the types that have grown since earlier, and their growth.
func (t trafficByType) subtract(earlier trafficByType) trafficByType {
	growth := trafficByType{}
	for name, total := range t {
		if total.Datagrams > earlier[name].Datagrams {
			growth[name] = report.Traffic{Bytes: total.Bytes - earlier[name].Bytes, Datagrams: total.Datagrams - earlier[name].Datagrams}
		}
	}
	return growth
}

// sumMessages returns what all peers have sent, except heartbeats.
func (s *study) sumMessages() trafficByType {
	sum := maps.Clone(s.stoppedMessages)
	for _, p := range s.peers {
		if p.node != nil {
			sum.addMessages(p.node)
		}
	}
	delete(sum, "heartbeat")
	return sum
}
