package transport

import (
	"net/netip"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// ServeIPv6Address answers each message.IPv6Address with the result of getAddress, which may be zero.
func (t *Endpoint) ServeIPv6Address(getAddress func() netip.AddrPort) { t.getIPv6Address = getAddress }

func (t *Endpoint) answerIPv6Request(request *rpc.Request) {
	reply := new(message.IPv6Address)
	if t.getIPv6Address != nil {
		reply.Address = t.getIPv6Address()
	}
	request.Reply(reply)
}

// RequestIPv6Address asks the peer that the process has chosen to call at destination. onAnswer runs only for its
// authentic reply, so a gateway on the path cannot name an address.
func (t *Endpoint) RequestIPv6Address(destination netip.AddrPort, onAnswer func(netip.AddrPort)) {
	if use, found := t.addressUses.Peek(unmapAddress(destination)); found && use.chosenAt != 0 {
		contact := ring.Contact{ID: use.chosenID, Address: destination}
		rpc.Call(t, contact, &message.IPv6Address{}, rpc.CallOptions{Once: true, IsAddressFixed: true}, func(reply *message.IPv6Address, err error) {
			if err == nil {
				onAnswer(reply.Address)
			}
		})
	}
}
