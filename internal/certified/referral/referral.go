// Package referral sends the readers of a hot key to caches. A monitor names the few caches of
// message.TierRoot, and a cache that is full names the many of message.TierLeaf.
package referral

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/rpc"
)

// CacheCount is the number of caches in a referral.
const CacheCount = 2

// These rates limit the reads of one key that a peer answers itself. A monitor also has to supply the caches.
// It answers more of the readers that a cache has failed, because most caches of a key may be slow.
var (
	monitorRate = ratelimit.Rate{Interval: time.Second / 8, Burst: 12}
	retryRate   = ratelimit.Rate{Interval: time.Second / 20, Burst: 60}
	cacheRate   = ratelimit.Rate{Interval: time.Second / 16, Burst: 24}
)

// Referrer counts the reads that one peer answers.
type Referrer struct {
	Env env.Env
	// SuggestCaches names up to count caches of key in tier.
	SuggestCaches func(key keyspace.Key, tier message.Tier, count int) *message.KeyHot
	// Keys with the same last byte count together.
	buckets [256]ratelimit.Bucket
}

// ReferReader answers request with caches of tier if the key of read is hot, and reports whether it did.
func (r *Referrer) ReferReader(request *rpc.Request, read *message.CertifiedRead, tier message.Tier) bool {
	key, rate := read.Key, monitorRate
	if tier == message.TierLeaf {
		rate = cacheRate
	} else if read.HasTriedCache {
		rate = retryRate
	}
	if read.IsFromCache || r.buckets[key[len(key)-1]].Take(r.Env.Now(), rate) {
		return false
	}
	hint := r.SuggestCaches(key, tier, CacheCount)
	if len(hint.Aggregators) > 0 && request.Admit(overload.Work{Class: overload.ClassRead}) {
		request.Reply(hint)
	}
	return len(hint.Aggregators) > 0
}

// AdmitReply reports whether the local peer has the upload for a reply of byteCount bytes to read. A reader has
// other servers, and asks them once a reply is overdue, so it is refused before that. A cache is refused last.
func AdmitReply(request *rpc.Request, read *message.CertifiedRead, byteCount int) bool {
	work := overload.Work{Class: overload.ClassRead, Bytes: byteCount}
	if !read.IsFromCache {
		work.Level = overload.MaxLevel
	}
	return request.Admit(work)
}
