package transport

import (
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/packet"
)

// SendFromNewPort implements rpc.Transport. The datagram cannot wait in the queue, because the caller needs the result.
func (t *Endpoint) SendFromNewPort(to identity.ID, m message.Message) bool {
	peer, now := t.links.find(to), t.env.Now()
	if peer == nil || !peer.isVerifiedAt(peer.address, now) || packet.IsAlias(peer.address) {
		return false
	}
	datagram := t.sealFrames(peer, peer, packet.FormLong, frame{kind: kindMessage, exchange: t.newExchange(), payload: message.Encode(m)})
	if !t.env.SendFromNewPort(peer.address, datagram) {
		return false
	}
	size := packet.GetIPSize(peer.address, len(datagram))
	t.uplink.pacer.ChargeBytes(now, size)
	t.stats.countSent(message.GetType(m).Name, size, 1, 1)
	return true
}
