package ratelimit

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/lru"
)

const (
	// maxSourceCount limits the buckets of a SourceLimiter.
	maxSourceCount = 1024
	// UnverifiedSourceCount is the number of sources whose rate all unverified addresses get together.
	UnverifiedSourceCount = 4
)

// SourceLimiter applies a rate to each source. An address that may be spoofed has a separate bucket, so it cannot
// use up that of its owner. The zero SourceLimiter is ready for use.
type SourceLimiter struct {
	// buckets is nil until the first event.
	buckets    *lru.Cache[sourceKey, Bucket]
	unverified Bucket
}

type sourceKey struct {
	source     netip.Prefix
	isVerified bool
}

// Take consumes one token of the source of address, if there is one. isVerified says that the sender receives there.
func (l *SourceLimiter) Take(now time.Duration, address netip.AddrPort, isVerified bool, r Rate) bool {
	if l.buckets == nil {
		l.buckets = lru.New[sourceKey, Bucket](maxSourceCount)
	}
	key := sourceKey{GetSource(address), isVerified}
	bucket, _ := l.buckets.Get(key)
	sharedRate := Rate{Interval: r.Interval / UnverifiedSourceCount, Burst: r.Burst * UnverifiedSourceCount}
	if !bucket.Take(now, r) || !isVerified && !l.unverified.Take(now, sharedRate) {
		return false
	}
	lru.RemoveIdle(l.buckets, 0, func(oldest Bucket) bool { return oldest.GetBacklog(now) == 0 })
	l.buckets.Add(key, bucket)
	return true
}
