package reader

import (
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/referral"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/wire"
)

const (
	maxCachedKeys   = 64
	maxCacheWaiters = 64
	// minCachedLifetime lets a reply pass the time check of its reader.
	minCachedLifetime = 400 * time.Millisecond
	// fetchInterval separates the fetches of one key.
	fetchInterval = 300 * time.Millisecond
)

// fetchRate limits the fetches and route searches that readers can cause at one cache.
var fetchRate = ratelimit.Rate{Interval: 100 * time.Millisecond, Burst: 16}

// replyCache serves the hot keys of other groups. Readers trust it no more than a monitor.
type replyCache struct {
	reader      *Reader
	referrer    *referral.Referrer
	entries     *lru.Cache[keyspace.Key, *cacheEntry]
	fetchBucket ratelimit.Bucket
}

type cacheEntry struct {
	key keyspace.Key
	// reply is verified and complete, or nil. The times are on the local monotonic clock.
	reply                           *message.CertifiedReply
	expiresAt, refreshAt, fetchedAt time.Duration
	isFetching                      bool
	// waiters send their replies when the fetch ends.
	waiters []func()
}

// ServeCache makes a peer answer the readers that monitors refer to it.
func (r *Reader) ServeCache(mux *rpc.Mux, referrer *referral.Referrer) {
	c := &replyCache{reader: r, referrer: referrer, entries: lru.New[keyspace.Key, *cacheEntry](maxCachedKeys)}
	rpc.Handle(mux, c.handleRead)
}

func (c *replyCache) handleRead(request *rpc.Request, m *message.CachedRead) {
	if m.Tier == message.TierRoot && c.referrer.ReferReader(request, &m.Read, message.TierLeaf) {
		return
	}
	now := c.reader.env.Now()
	entry, found := c.entries.Get(m.Read.Key)
	if !found {
		entry = &cacheEntry{key: m.Read.Key}
		c.entries.Add(entry.key, entry)
	}
	if now >= entry.refreshAt && !entry.isFetching && !env.IsRecent(entry.fetchedAt, now, fetchInterval) && c.fetchBucket.Take(now, fetchRate) {
		c.fetchReply(entry, m.Tier)
	}
	if now >= entry.expiresAt && entry.isFetching && len(entry.waiters) < maxCacheWaiters {
		entry.waiters = append(entry.waiters, func() { c.sendReply(request, &m.Read, entry) })
	} else {
		c.sendReply(request, &m.Read, entry)
	}
}

// sendReply omits what the reader holds already.
func (c *replyCache) sendReply(request *rpc.Request, m *message.CertifiedRead, entry *cacheEntry) {
	if c.reader.env.Now() >= entry.expiresAt {
		// Only a monitor can tell a lapse from an overload.
		request.Reply(&message.Busy{})
		return
	}
	reply := *entry.reply
	if reply.Record != nil && reply.Record.Version().Compare(m.Known) <= 0 {
		reply.Record = nil
	}
	reply.OmitKnownSigners(m, reply.Chain.GetHeader().ComputeTag())
	if !referral.AdmitReply(request, m, len(wire.Encode(&reply))) {
		request.Reply(&message.Busy{})
		return
	}
	c.reader.tokens.RedeemToken(request, m.Token)
	request.Reply(&reply)
}

func (c *replyCache) fetchReply(entry *cacheEntry, tier message.Tier) {
	r := c.reader
	entry.isFetching, entry.fetchedAt = true, r.env.Now()
	r.Read(Request{Key: entry.key, Timeout: serverTimeout, isForCache: true, cacheTier: tier}, func(answer Answer, err error) {
		if err == nil {
			entry.reply, entry.expiresAt = answer.reply, r.env.Now()+r.computeCachedLifetime(answer.Statement)
			entry.refreshAt = entry.expiresAt - fetchInterval
		}
		waiters := entry.waiters
		entry.isFetching, entry.waiters = false, nil
		for _, sendReply := range waiters {
			sendReply()
		}
	})
}

// computeCachedLifetime returns for how much longer a cache can serve replies under statement.
func (r *Reader) computeCachedLifetime(statement *certificate.Statement) time.Duration {
	bounds, found := r.time.FindBounds(statement.Origin)
	if !found {
		return 0
	}
	return min(statement.ExpiresAt-bounds.Earliest, statement.Lifetime) - bounds.ComputeDrift() - minCachedLifetime
}

// checkCachedLifetime replaces the time check for a cache, whose readers make their own.
func (d *read) checkCachedLifetime(server identity.ID, answer Answer) {
	if d.reader.computeCachedLifetime(answer.Statement) > 0 {
		d.acceptAnswer(server, answer)
	} else {
		d.rejectServer(server, errExpired)
	}
}
