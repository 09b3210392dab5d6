package tunnel

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	maxPins = 256
	// pinLifetime lets the exchanges in progress end before a destination moves to another stream.
	pinLifetime = 3 * time.Second
)

// pin keeps a destination on one stream while the set of streams changes. The destination sees a
// move as a new source address, which costs a challenge.
type pin struct {
	stream    *outgoingStream
	expiresAt time.Duration
}

// send writes datagram to a stream, or returns false if none leads to the address to.
func (p *pool) send(to netip.AddrPort, datagram []byte) bool {
	stream := p.selectStream(to)
	if pinned, _ := p.pins.Get(to); p.Now() < pinned.expiresAt && pinned.stream != stream && pinned.stream.isOpen {
		stream = pinned.stream
	} else if stream != nil {
		p.pins.Add(to, pin{stream, p.Now() + pinLifetime})
	}
	switch {
	case stream == nil:
		return false
	case stream.remote == to:
		stream.write(datagram)
	default:
		stream.write((&packet{kind: kindAddressed, address: to, datagram: datagram}).encode())
	}
	return true
}

// selectStream returns the stream to the destination itself, else a gateway, else any stream to a
// peer, else nil. Rendezvous hashing keeps the choice stable.
func (p *pool) selectStream(to netip.AddrPort) (best *outgoingStream) {
	if direct := p.findStream(to); direct != nil && direct.isOpen {
		return direct
	}
	if p.isSupervisor(to) {
		return nil
	}
	hasGateway, destination := p.countGateways() > 0, hashAddress(p.salt, to)
	var bestScore uint64
	for _, s := range p.streams {
		isEligible := s.isGateway() || !hasGateway && s.isOpen && !p.isSupervisor(s.remote)
		if score := hashAddress(destination, s.remote); isEligible && score >= bestScore {
			best, bestScore = s, score
		}
	}
	return best
}

func hashAddress(seed uint64, address netip.AddrPort) uint64 {
	folded := uint64(address.Port())
	for _, octet := range address.Addr().As16() {
		folded = folded*257 + uint64(octet)
	}
	return rand.NewPCG(seed, folded).Uint64()
}
