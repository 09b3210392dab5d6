package contacts

import (
	"net/netip"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/rpc"
)

// FindMoved requests current addresses, for a member that cannot reach a quorum. Only an agreement changes the addresses
// in a configuration, and two members that have both moved cannot find each other. heard holds the recently active members.
func (t *Tracker) FindMoved(heard ring.Slots) {
	o := t.options
	if !env.TryStartInterval(o.Env, &t.addressesRequestedAt, o.Timing.Tick) {
		return
	}
	// A member that has not moved hears from all that have. If there is none, the supervisor knows them.
	source := o.Network.PickSupervisor(o.Env.Random())
	if others := heard.Without(o.Slot); others != 0 && o.Env.Random().IntN(4) != 0 {
		source = o.Config.Contact(others.Pick(o.Env.Random()))
	}
	options := rpc.CallOptions{Timeout: timing.CallTimeout, Once: true}
	rpc.Call(o.Transport, source, &message.AddressRequest{Ref: o.Config.Ref}, options, func(reply *message.AddressReply, err error) {
		if err == nil {
			t.pingMoved(reply.Moved)
		}
	})
}

// pingMoved tries unproven addresses. The transport prefers one at which the member answers.
func (t *Tracker) pingMoved(moved []ring.Member) {
	o, options := t.options, rpc.CallOptions{Timeout: timing.CallTimeout, Once: true}
	for _, member := range moved {
		isSilent := !env.IsRecent(o.Transport.GetLink(member.ID).LastReceived, o.Env.Now(), o.Timing.Heartbeat)
		if isSilent && o.Config.FindSlot(member.ID) >= 0 {
			o.Transport.Call(ring.Contact{ID: member.ID, Address: member.Address}, &message.Ping{}, options, func(message.Message, error) {})
		}
	}
}

// ListMoved returns the members of config that transport reaches at another address than the certified one.
func ListMoved(transport rpc.Transport, config *ring.Config) []ring.Member {
	return config.ListMoved(func(slot int) (address netip.AddrPort) {
		// The address of a member behind NAT is of no use to a third peer.
		if member := config.Members[slot]; member.Address.IsValid() {
			address = transport.GetLink(member.ID).Address
		}
		return address
	})
}
