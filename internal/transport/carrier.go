package transport

import (
	"net/netip"

	"pollen.example/pollen/internal/message"
)

// classTunnel covers the traffic of the layer below the transport.
var classTunnel = class{"tunnel", message.PriorityNormal}

// QueueDatagram sends a datagram of the layer below within the upload limit, unless the queue is
// full. It retains the slice.
func (t *Endpoint) QueueDatagram(to netip.AddrPort, datagram []byte) {
	t.uplink.sendIfRoom(packet{class: classTunnel, address: to, datagram: datagram})
}

// ChargeOverhead counts bytes that the layer below has added against the upload limit.
func (t *Endpoint) ChargeOverhead(byteCount int) {
	traffic := t.stats.Sent[classTunnel.name]
	traffic.Bytes += uint64(byteCount)
	t.stats.Sent[classTunnel.name] = traffic
	t.uplink.tokens -= float64(byteCount)
}
