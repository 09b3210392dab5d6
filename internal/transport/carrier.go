package transport

import (
	"net/netip"

	"pollen.example/pollen/internal/message"
)

// tunnelClassName covers the traffic of the layer below the transport.
const tunnelClassName = "tunnel"

// QueueDatagram sends a datagram of the layer below within the upload limit, unless the queue of
// priority is full. It retains the slice.
func (t *Endpoint) QueueDatagram(to netip.AddrPort, datagram []byte, priority message.Priority) {
	t.uplink.sendIfAdmitted(packet{class: class{tunnelClassName, priority}, address: to, datagram: datagram})
}

// ChargeOverhead counts bytes that the layer below has added against the upload limit.
func (t *Endpoint) ChargeOverhead(byteCount int) {
	traffic := t.stats.Sent[tunnelClassName]
	traffic.Bytes += uint64(byteCount)
	t.stats.Sent[tunnelClassName] = traffic
	t.uplink.refillTokens()
	t.uplink.tokens -= float64(byteCount)
}
