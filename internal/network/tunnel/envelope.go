package tunnel

import (
	"net/netip"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/wire"
)

// circuitID names a client of a gateway. It is random, so only destinations learn it.
type circuitID uint32

// envelope is a datagram or stream frame of this package.
type envelope struct {
	kind     packet.Form
	address  netip.AddrPort
	circuit  circuitID
	datagram []byte
}

// Code implements wire.Value.
func (p *envelope) Code(c *wire.Codec) {
	wire.Uint(c, &p.kind)
	switch p.kind {
	case packet.FormProbe, packet.FormEcho:
		return
	case packet.FormAddressed:
		c.Address(&p.address)
		c.Require(p.address.IsValid(), "packet has no address")
	case packet.FormOutbound, packet.FormInbound:
		wire.Uint(c, &p.circuit)
	default:
		c.Require(false, "unknown packet kind")
	}
	c.Bytes(&p.datagram, env.MaxFrameSize)
}

func (p *envelope) encode() []byte { return wire.Append(nil, p) }

// parseEnvelope returns false for anything but a valid envelope, such as a datagram of the transport.
func parseEnvelope(data []byte) (envelope, bool) {
	if len(data) == 0 || packet.Form(data[0]) < packet.FormProbe || packet.Form(data[0]) > packet.FormInbound {
		return envelope{}, false
	}
	var p envelope
	err := wire.Decode(data, &p)
	return p, err == nil
}
