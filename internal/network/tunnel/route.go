package tunnel

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/format/packet"
)

const (
	maxPins = 256
	// pinLifetime lets the exchanges in progress end before a destination moves to another stream.
	pinLifetime = 3 * time.Second
)

// pin keeps a destination on the stream on which it has answered, while the set of streams
// changes. The destination sees a move as a new source address, which costs a challenge.
type pin struct {
	// stream has carried the latest datagram to the destination.
	stream *outgoingStream
	// expiresAt is zero until the destination has answered there.
	expiresAt time.Duration
}

// pinDestination handles a datagram from address. A gateway can claim any source, so it can keep only a destination
// that the local process has assigned to it, and for one pinLifetime unless it is still the preferred stream.
func (s *outgoingStream) pinDestination(address netip.AddrPort) {
	pinned, _ := s.pins.Peek(address)
	if pinned.stream == s && (pinned.expiresAt == 0 || s.selectStream(address) == s) {
		s.pins.Add(address, pin{s, s.Now() + pinLifetime})
	}
}

// send writes datagram to a stream, or returns false if none leads to the address to.
func (p *pool) send(to netip.AddrPort, datagram []byte) bool {
	pinned, _ := p.pins.Get(to)
	stream := pinned.stream
	if p.Now() >= pinned.expiresAt || !stream.isOpen || stream.isCongested || p.isSupervisor(to) {
		stream = p.selectStream(to)
	}
	if stream == nil {
		return false
	}
	if stream != pinned.stream {
		p.pins.Add(to, pin{stream: stream})
	}
	if stream.remote == to {
		stream.write(datagram)
	} else {
		stream.write((&envelope{kind: packet.FormAddressed, address: to, datagram: datagram}).encode())
	}
	return true
}

// selectStream returns the stream to the destination itself, else one of the best other streams
// to a peer, else nil. Rendezvous hashing keeps the choice stable.
func (p *pool) selectStream(to netip.AddrPort) (best *outgoingStream) {
	if direct := p.findStream(to); direct != nil && direct.isOpen {
		return direct
	}
	destination := hashAddress(p.salt, to)
	var bestScore uint64
	for _, s := range p.streams {
		score := s.getRank()<<32 | hashAddress(destination, s.remote)>>32
		if s.isOpen && !p.isSupervisor(s.remote) && !p.isSupervisor(to) && score >= bestScore {
			best, bestScore = s, score
		}
	}
	return best
}

// getRank is highest for a gateway and lowest for a congested stream.
func (s *outgoingStream) getRank() uint64 {
	switch {
	case s.isGateway():
		return 2
	case s.isCongested:
		return 0
	default:
		return 1
	}
}

func hashAddress(seed uint64, address netip.AddrPort) uint64 {
	folded := uint64(address.Port())
	for _, octet := range address.Addr().As16() {
		folded = folded*257 + uint64(octet)
	}
	return rand.NewPCG(seed, folded).Uint64()
}
