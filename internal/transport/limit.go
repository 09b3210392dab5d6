package transport

import (
	"encoding/binary"
	"hash/fnv"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/ratelimit"
)

var (
	// linkRate limits the datagrams of one peer, other than responses.
	linkRate = ratelimit.Rate{Interval: time.Second / 2000, Burst: 2000}
	// sourceRate limits the key derivations and stateless answers for one IPv4 address or one
	// IPv6 /56. Many peers can share an address behind carrier-source state NAT.
	sourceRate = ratelimit.Rate{Interval: time.Second / minUnknownSendersPerSecond, Burst: 1000}
	// forwardRate limits the datagrams relayed for one sender.
	forwardRate = ratelimit.Rate{Interval: time.Second / 200, Burst: 400}
	// largeForwardRate is the part of that for which full datagrams keep normal priority.
	largeForwardRate = ratelimit.Rate{Interval: time.Second / 2, Burst: 24}
)

const (
	minUnknownSendersPerSecond = 250
	sourceBucketCount          = 256
	ipv6PrefixBytes            = 7
)

// limits holds the rate limiters that are not part of a link. Sources share a fixed number of
// buckets by a salted hash, so spoofed addresses cost no memory.
type limits struct {
	env                            env.Env
	salt                           uint64
	sources, shedReads, admissions [sourceBucketCount]ratelimit.Bucket
	unknownSenders                 ratelimit.Bucket
	unknownSenderRate              ratelimit.Rate
	punches                        ratelimit.Bucket
}

func newLimits(e env.Env, maxLinks int) *limits {
	perSecond := max(maxLinks/2, minUnknownSendersPerSecond)
	return &limits{env: e, salt: e.Random().Uint64(), unknownSenderRate: ratelimit.Rate{Interval: time.Second / time.Duration(perSecond), Burst: perSecond}}
}

// admitUnknownSender reports whether to spend work on an unauthenticated datagram from source.
func (l *limits) admitUnknownSender(source netip.AddrPort) bool {
	now := l.env.Now()
	return l.sources[l.hashSource(source)].Take(now, sourceRate) && l.unknownSenders.Take(now, l.unknownSenderRate)
}

// hashSource returns the index of the buckets of source.
func (l *limits) hashSource(source netip.AddrPort) uint64 {
	prefix := source.Addr().AsSlice()
	digest := fnv.New64a()
	_, _ = digest.Write(append(binary.LittleEndian.AppendUint64(nil, l.salt), prefix[:min(len(prefix), ipv6PrefixBytes)]...))
	sum := digest.Sum64()
	return (sum ^ sum>>32) % sourceBucketCount
}
