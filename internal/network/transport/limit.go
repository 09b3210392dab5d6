package transport

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/network/overload"
)

var (
	// linkRate limits the frames of one peer, other than responses.
	linkRate = ratelimit.Rate{Interval: time.Second / 2000, Burst: 2000}
	// sourceRate limits the key derivations and stateless answers for one IPv4 address or one
	// IPv6 /56. Many peers can share an address behind carrier-grade NAT.
	sourceRate = ratelimit.Rate{Interval: time.Second / minUnknownSendersPerSecond, Burst: 1000}
)

const minUnknownSendersPerSecond = 250

// limits holds the rate limiters that are not part of a link. Sources share a fixed number of
// buckets by a salted hash, so spoofed addresses cost no memory.
type limits struct {
	env                   env.Env
	salt                  uint64
	sources               [math.MaxUint8 + 1]ratelimit.Bucket
	unknownSenders        ratelimit.Bucket
	unknownSenderRate     ratelimit.Rate
	maxUnknownSenderDelay time.Duration
	punches               ratelimit.Bucket
}

func newLimits(e env.Env, maxLinks int) *limits {
	perSecond := max(maxLinks/2, minUnknownSendersPerSecond)
	return &limits{env: e, salt: e.Random().Uint64(), unknownSenderRate: ratelimit.Rate{Interval: time.Second / time.Duration(perSecond), Burst: perSecond}}
}

// admitUnknownSender reports whether to spend work on an unauthenticated datagram from source.
func (l *limits) admitUnknownSender(source netip.AddrPort) bool {
	if l.maxUnknownSenderDelay != 0 && l.env.GetReceiveDelay() > l.maxUnknownSenderDelay {
		return false
	}
	now := l.env.Now()
	return l.sources[l.hashSource(source)].Take(now, sourceRate) && l.unknownSenders.Take(now, l.unknownSenderRate)
}

func (l *limits) hashSource(address netip.AddrPort) overload.Source {
	return l.hashAddress(address).GetSource()
}

func (l *limits) hashAddress(address netip.AddrPort) overload.AddressHash {
	prefix := ratelimit.GetSource(address).Addr().As16()
	if address.Addr().IsLoopback() {
		// The peers of a local network share one address.
		binary.BigEndian.PutUint16(prefix[:], address.Port())
	}
	// An IPv4 address is in the second half, and an IPv6 prefix in the first.
	return overload.AddressHash(rand.NewPCG(l.salt, l.salt^binary.BigEndian.Uint64(prefix[:])^binary.BigEndian.Uint64(prefix[8:])).Uint64())
}
