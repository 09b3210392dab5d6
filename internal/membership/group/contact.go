package group

import (
	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/contacts"
	"pollen.example/pollen/internal/network/rpc"
)

// updateContacts keeps the members connected without an epoch, and publishes the changes beside the route.
func (m *membership) updateContacts() {
	reports := m.getReports()
	own, isDetermined := m.getContact()
	onPong := func() { m.scheduleTick(m.timing.Debounce) }
	hints := m.contacts.Update(reports.ListMoves(), reports.Suspects, m.findList(), isDetermined && !own.IsReachable(), onPong)
	m.router.SetHints(m.config.Ref, hints)
}

// findMovedMembers requests current addresses while the member cannot reach a quorum.
func (m *membership) findMovedMembers() {
	if m.stallDetector.IsIsolated() || m.needsCatchUp() && m.env.Now()-m.createdAt > m.timing.Overdue {
		m.contacts.FindMoved(m.listHeardSince(m.config, m.env.Now()-m.timing.Heartbeat))
	}
}

func (g *Manager) handleAddressRequest(request *rpc.Request, addressRequest *message.AddressRequest) {
	if config := g.FindConfig(addressRequest.Ref); config != nil && config.FindSlot(request.From) >= 0 {
		request.Reply(&message.AddressReply{Moved: contacts.ListMoved(g.transport, config)})
	}
}

// relayingTransport reaches the members on the paths that updateContacts has found.
type relayingTransport struct {
	rpc.Transport
	manager *Manager
}

func (t relayingTransport) Send(to ring.Contact, m message.Message) {
	t.Transport.Send(t.updateContact(to), m)
}

func (t relayingTransport) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if !options.IsAddressFixed {
		to = t.updateContact(to)
	}
	return t.Transport.Call(to, m, options, onReply)
}

// GetMemberTransport returns a transport that also reaches members at their new addresses and through standby relays.
// It is no overload.Urgency.
func (g *Manager) GetMemberTransport() rpc.Transport { return struct{ rpc.Transport }{g.transport} }

// updateContact replaces a contact that comes from a configuration.
func (t relayingTransport) updateContact(to ring.Contact) ring.Contact {
	for _, m := range t.manager.memberships {
		if contact, hasChanged := m.contacts.Resolve(to); hasChanged && !m.isReplaced() {
			return contact
		}
	}
	return to
}
