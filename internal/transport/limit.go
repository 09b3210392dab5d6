package transport

import (
	"encoding/binary"
	"hash/fnv"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/env"
)

// rate is the time in which a bucket gains one token, and its capacity.
type rate struct {
	interval time.Duration
	burst    int
}

var (
	// linkRate limits the datagrams of one peer, other than responses.
	linkRate = rate{time.Second / 2000, 2000}
	// sourceRate limits the key derivations and stateless answers for one IPv4 address or one
	// IPv6 /56. Many peers can share an address behind carrier-grade NAT.
	sourceRate = rate{time.Second / minStrangersPerSecond, 1000}
	// forwardRate limits the datagrams relayed for one sender.
	forwardRate = rate{time.Second / 200, 400}
	// largeForwardRate is the part of that for which full datagrams keep normal priority.
	largeForwardRate = rate{time.Second / 2, 24}
)

const (
	minStrangersPerSecond = 250
	sourceBucketCount     = 256
	ipv6PrefixBytes       = 7
)

// bucket is a rate limiter in one word: the time at which it is full again.
type bucket time.Duration

// take consumes one token if there is one.
func (b *bucket) take(now time.Duration, r rate) bool {
	fullAt := max(time.Duration(*b), now) + r.interval
	if fullAt-now > r.interval*time.Duration(r.burst) {
		return false
	}
	*b = bucket(fullAt)
	return true
}

// limits holds the rate limiters that are not part of a link. Sources share a fixed number of
// buckets by a salted hash, so spoofed addresses cost no memory.
type limits struct {
	env          env.Env
	salt         uint64
	sources      [sourceBucketCount]bucket
	strangers    bucket
	strangerRate rate
	punches      bucket
}

func newLimits(e env.Env, maxLinks int) *limits {
	perSecond := max(maxLinks/2, minStrangersPerSecond)
	return &limits{env: e, salt: e.Random().Uint64(), strangerRate: rate{time.Second / time.Duration(perSecond), perSecond}}
}

// admitStranger reports whether to spend work on an unauthenticated datagram from source.
func (l *limits) admitStranger(source netip.AddrPort) bool {
	prefix := source.Addr().AsSlice()
	digest := fnv.New64a()
	_, _ = digest.Write(append(binary.LittleEndian.AppendUint64(nil, l.salt), prefix[:min(len(prefix), ipv6PrefixBytes)]...))
	sum, now := digest.Sum64(), l.env.Now()
	return l.sources[(sum^sum>>32)%sourceBucketCount].take(now, sourceRate) && l.strangers.take(now, l.strangerRate)
}
