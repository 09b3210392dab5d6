package transport

import (
	"net/netip"

	"pollen.example/pollen/internal/network/overload"
)

// QueueDatagram sends a datagram of the layer below within the upload limit and the share of
// requester, unless that queue is full. It retains the slice.
func (t *Endpoint) QueueDatagram(to netip.AddrPort, datagram []byte, requester netip.AddrPort) {
	class := overload.ClassRead
	// A gateway cannot read the datagrams, so it recognizes state transfer by size.
	if len(datagram) > fragmentSize {
		class = overload.ClassBulk
	}
	t.queueDatagram(t.getLabel(nameTunnel, class, requester), to, datagram)
}

// ChargeOverhead counts bytes that the layer below has added against the upload limit.
func (t *Endpoint) ChargeOverhead(byteCount int) {
	t.stats.countSent(nameTunnel, byteCount, 0, 0)
	t.uplink.pacer.ChargeBytes(t.env.Now(), byteCount)
}
