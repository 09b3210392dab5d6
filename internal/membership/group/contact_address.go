package group

import (
	"net/netip"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/rpc"
)

// findMovedMembers asks for current addresses while the member cannot reach a quorum. Only an agreement
// changes the addresses in a configuration, and two members that have both moved cannot find each other.
func (m *membership) findMovedMembers() {
	lacksQuorum := m.stallDetector.IsIsolated() || m.needsCatchUp() && m.env.Now()-m.createdAt > m.timing.Overdue
	if !lacksQuorum || !m.tryStartInterval(&m.addressesRequestedAt, m.timing.Tick) {
		return
	}
	// A member that has not moved hears from all that have. If there is none, the supervisor knows them.
	source := m.network.PickSupervisor(m.env.Random())
	if heard := m.listHeardSince(m.config, m.env.Now()-m.timing.Heartbeat).Without(m.slot); heard != 0 && m.env.Random().IntN(4) != 0 {
		source = m.config.Contact(m.pickSlot(heard))
	}
	rpc.Call(m.transport, source, &message.AddressRequest{Ref: m.config.Ref}, rpc.CallOptions{Timeout: timing.CallTimeout, Once: true}, func(reply *message.AddressReply, err error) {
		if err == nil {
			m.pingMovedMembers(reply.Moved)
		}
	})
}

// pingMovedMembers tries unproven addresses. The transport prefers one at which the member answers.
func (m *membership) pingMovedMembers(moved []ring.Member) {
	for _, member := range moved {
		if m.config.FindSlot(member.ID) >= 0 && !env.IsRecent(m.transport.GetLink(member.ID).LastReceived, m.env.Now(), m.timing.Heartbeat) {
			options := rpc.CallOptions{Timeout: timing.CallTimeout, Once: true}
			m.transport.Call(ring.Contact{ID: member.ID, Address: member.Address}, &message.Ping{}, options, func(message.Message, error) {})
		}
	}
}

func (g *Manager) handleAddressRequest(request *rpc.Request, addressRequest *message.AddressRequest) {
	config := g.FindConfig(addressRequest.Ref)
	if config == nil || config.FindSlot(request.From) < 0 {
		return
	}
	request.Reply(&message.AddressReply{Moved: config.ListMoved(func(slot int) (address netip.AddrPort) {
		// The address of a member behind NAT is of no use to a third peer.
		if member := config.Members[slot]; member.Address.IsValid() {
			address = g.transport.GetLink(member.ID).Address
		}
		return address
	})})
}
