package message

import (
	"net/netip"

	"pollen.example/pollen/internal/wire"
)

func init() {
	register[Ping](1, "ping", PriorityControl)
	register[Pong](2, "pong", PriorityControl)
	register[Heartbeat](3, "heartbeat", PriorityControl)
	register[Ack](4, "ack", PriorityControl)
}

// Ping is a request that the transport itself answers with Pong.
type Ping struct{}

// Code implements wire.Value.
func (*Ping) Code(*wire.Codec) {}

// Pong answers Ping.
type Pong struct {
	// Observed is the source address of the Ping, or zero if it was relayed.
	Observed netip.AddrPort
}

// Code implements wire.Value.
func (m *Pong) Code(c *wire.Codec) { c.Address(&m.Observed) }

// Heartbeat is a one-way message that shows liveness and keeps a NAT mapping open. The
// transport consumes it.
type Heartbeat struct{}

// Code implements wire.Value.
func (*Heartbeat) Code(*wire.Codec) {}

// Ack is the reply to a request that has no result.
type Ack struct{}

// Code implements wire.Value.
func (*Ack) Code(*wire.Codec) {}
