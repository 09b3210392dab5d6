package cluster

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// Faults disturb what peers send. The zero value has no effect.
type Faults struct {
	// IsWithheld, if set, selects the messages that a peer does not send.
	IsWithheld func(*Peer, message.Message) bool
	// IsCallDropped, if set, selects requests by their receiver. They get no reply.
	IsCallDropped func(*Peer, ring.Contact, message.Message) bool
	// IsCallOverloaded, if set, selects the requests that fail with rpc.ErrOverloaded.
	IsCallOverloaded func(message.Message) bool
	// GetCallDelay, if set, returns the time for which a peer holds a request back.
	GetCallDelay func(*Peer, message.Message) time.Duration
	// RetryDelay is the minimum of GetRetryDelay at every peer. A positive value means a busy processor.
	RetryDelay time.Duration
}

// InjectFaults returns a transport on which f applies, with peer as the sender.
func (f *Faults) InjectFaults(transport rpc.Transport, peer *Peer) rpc.Transport {
	return faultyTransport{transport, f, peer}
}

type faultyTransport struct {
	rpc.Transport
	faults *Faults
	peer   *Peer
}

func (t faultyTransport) isWithheld(m message.Message) bool {
	return t.faults.IsWithheld != nil && t.faults.IsWithheld(t.peer, m)
}

func (t faultyTransport) Send(to ring.Contact, m message.Message) {
	if !t.isWithheld(m) {
		t.Transport.Send(to, m)
	}
}

func (t faultyTransport) Call(
	to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error),
) env.Cancel {
	call := func() env.Cancel {
		switch {
		case t.isWithheld(m) || t.faults.IsCallDropped != nil && t.faults.IsCallDropped(t.peer, to, m):
			return func() {}
		case t.faults.IsCallOverloaded != nil && t.faults.IsCallOverloaded(m):
			return t.peer.Host.After(0, func() { onReply(nil, rpc.ErrOverloaded) })
		}
		return t.Transport.Call(to, m, options, onReply)
	}
	if t.faults.GetCallDelay == nil {
		return call()
	}
	var cancel env.Cancel
	cancel = t.peer.Host.After(t.faults.GetCallDelay(t.peer, m), func() { cancel = call() })
	return func() { cancel() }
}

func (t faultyTransport) GetRetryDelay() time.Duration {
	return max(t.faults.RetryDelay, t.Transport.GetRetryDelay())
}

// SetDelay delivers every packet after delay.
func (c *Cluster) SetDelay(delay time.Duration) {
	c.SetLink(func(_ *virtual.Host, packet virtual.Packet) { c.Deliver(delay, packet) })
}

// DropPackets discards the packets that isDropped selects, and delivers all others.
func (c *Cluster) DropPackets(isDropped func(from, to netip.AddrPort) bool) {
	c.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if !isDropped(packet.From, packet.To) {
			c.Deliver(virtual.DefaultDelay, packet)
		}
	})
}

// EndPartition delivers all packets again.
func (c *Cluster) EndPartition() { c.DropPackets(func(_, _ netip.AddrPort) bool { return false }) }

// CollectAddresses returns the set of the addresses of peers.
func CollectAddresses(peers []*Peer) map[netip.AddrPort]bool {
	addresses := map[netip.AddrPort]bool{}
	for _, peer := range peers {
		addresses[peer.Host.Address()] = true
	}
	return addresses
}

// FindStatement returns the first statement of m, if m is an update and that has the given kind.
func FindStatement(m message.Message, kind ring.ClaimKind) *ring.Statement {
	if update, isUpdate := m.(*message.Update); isUpdate && len(update.Statements) > 0 && update.Statements[0].Kind == kind {
		return update.Statements[0]
	}
	return nil
}

// CarriesReady reports whether m holds ready statements or their certificate.
func CarriesReady(m message.Message) bool {
	update, isUpdate := m.(*message.Update)
	return FindStatement(m, ring.ClaimReady) != nil || isUpdate && len(update.Certificates) > 0 && update.Certificates[0].Kind == ring.ClaimReady
}

// WithholdReady keeps the selected peers from sending ready statements, and others from pulling them.
func (c *Cluster) WithholdReady(isSelected func(*Peer) bool) {
	c.IsWithheld = func(peer *Peer, m message.Message) bool { return CarriesReady(m) && isSelected(peer) }
	c.IsCallDropped = func(_ *Peer, to ring.Contact, m message.Message) bool {
		_, isPull := m.(*message.Pull)
		return isPull && slices.ContainsFunc(c.Peers, func(peer *Peer) bool { return peer.Key.ID() == to.ID && isSelected(peer) })
	}
}

// CarriesCheckpointVote reports whether m is one of the messages without which no checkpoint forms.
func CarriesCheckpointVote(m message.Message) bool {
	switch m.(type) {
	case *message.CheckpointSignature, *message.CheckpointProposal:
		return true
	}
	return false
}

// CountDatagrams returns how many datagrams the peers have sent for one type of message.
func (c *Cluster) CountDatagrams(messageName string) (datagramCount int) {
	for _, peer := range c.Peers {
		datagramCount += int(peer.Transport.Stats().Sent[messageName].Datagrams)
	}
	return datagramCount
}
