package reader

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lru"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/wire"
)

const (
	maxCachedKeys   = 64
	maxCacheWaiters = 64
	// minCachedLifetime lets a reply pass the time check of its reader.
	minCachedLifetime = 400 * time.Millisecond
	// fetchInterval separates the fetches of one key, and so is their hedge delay.
	fetchInterval = 300 * time.Millisecond
)

// fetchRate limits the fetches and route searches that readers can cause at one cache.
var fetchRate = ratelimit.Rate{Interval: 100 * time.Millisecond, Burst: 16}

// replyCache serves the hot keys of other groups. Readers trust it no more than a monitor.
type replyCache struct {
	reader      *Reader
	entries     *lru.Cache[keyspace.Key, *cacheEntry]
	fetchBucket ratelimit.Bucket
}

type cacheEntry struct {
	key keyspace.Key
	// reply is verified and complete, or nil. The times are on the local monotonic clock.
	reply                           *message.CertifiedReply
	expiresAt, refreshAt, fetchedAt time.Duration
	// waiters send their replies when the next one arrives.
	waiters []func()
}

// ServeCache makes a peer answer the readers that monitors refer to it.
func (r *Reader) ServeCache(mux *rpc.Mux) {
	c := &replyCache{reader: r, entries: lru.New[keyspace.Key, *cacheEntry](maxCachedKeys)}
	rpc.Handle(mux, c.handleRead)
}

func (c *replyCache) handleRead(request *rpc.Request, m *message.CachedRead) {
	now := c.reader.env.Now()
	entry, found := c.entries.Get(m.Read.Key)
	if !found {
		entry = &cacheEntry{key: m.Read.Key}
		c.entries.Add(entry.key, entry)
	}
	if now >= entry.refreshAt && !env.IsRecent(entry.fetchedAt, now, fetchInterval) && c.fetchBucket.Take(now, fetchRate) {
		entry.fetchedAt = now
		c.reader.router.Search(entry.key, routing.SearchOptions{Width: routing.MaxWidth}, func(route *routing.Route, err error) {
			if err == nil {
				c.fetchReply(entry, route)
			}
		})
	}
	if now < entry.expiresAt {
		c.sendReply(request, &m.Read, *entry.reply)
		return
	}
	entry.waiters = append(entry.waiters[max(0, len(entry.waiters)+1-maxCacheWaiters):], func() { c.sendReply(request, &m.Read, *entry.reply) })
}

// sendReply omits what the reader holds already.
func (c *replyCache) sendReply(request *rpc.Request, m *message.CertifiedRead, reply message.CertifiedReply) {
	if reply.Record != nil && reply.Record.Version().Compare(m.Known) <= 0 {
		reply.Record = nil
	}
	if m.KnownHeader != nil && *m.KnownHeader == reply.Chain.GetHeader().ComputeTag() {
		reply.Chain = nil
	}
	if !request.Admit(overload.Work{Class: overload.ClassRead, Bytes: len(wire.Encode(&reply))}) {
		request.Reply(&message.Ack{})
		return
	}
	c.reader.tokens.RedeemToken(request, m.Token)
	request.Reply(&reply)
}

func (c *replyCache) fetchReply(entry *cacheEntry, route *routing.Route) {
	r, servers := c.reader, slices.Collect((route.Config.Monitors() & route.Config.Frontends()).All())
	if len(servers) == 0 {
		return
	}
	server := route.Config.Contact(servers[r.env.Random().IntN(len(servers))])
	options := rpc.CallOptions{Timeout: serverTimeout, ReplySize: expectedReplySize}
	rpc.Call(r.transport, server, &message.CertifiedRead{Key: entry.key, IsFromCache: true}, options, func(reply *message.CertifiedReply, err error) {
		if err == nil {
			_, err = verifyReply(r.network, &Request{Key: entry.key}, nil, reply)
		}
		if err == nil {
			c.storeReply(entry, reply)
		}
	})
}

func (c *replyCache) storeReply(entry *cacheEntry, verified *message.CertifiedReply) {
	now, statement := c.reader.env.Now(), &verified.Certificate.Statement
	bounds, found := c.reader.time.FindBounds(statement.Origin)
	expiresAt := now + min(statement.ExpiresAt-bounds.Earliest, statement.Lifetime) - bounds.ComputeDrift() - minCachedLifetime
	if !found || expiresAt <= max(now, entry.expiresAt) {
		return
	}
	waiters := entry.waiters
	entry.reply, entry.expiresAt, entry.refreshAt, entry.waiters = verified, expiresAt, expiresAt-2*fetchInterval, nil
	for _, sendReply := range waiters {
		sendReply()
	}
}
