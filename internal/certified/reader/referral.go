package reader

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/referral"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

// referralMemory is how long the reads of a key go to the caches that a server has named.
const referralMemory = 30 * time.Second

// namedCaches are the caches of a hot key that have not failed.
type namedCaches struct {
	caches     []server
	receivedAt time.Duration
}

// listCaches returns the caches to ask for key before its monitors.
func (d *read) listCaches() []server {
	if known, found := d.reader.referrals.Get(d.request.Key); found && env.IsRecent(known.receivedAt, d.reader.env.Now(), referralMemory) {
		return slices.Clone(known.caches)
	}
	return nil
}

// followReferral asks the caches that source has named.
func (d *read) followReferral(source server, hint *message.KeyHot) {
	var caches []server
	tier := message.TierRoot
	if source.isCache {
		tier = message.TierLeaf
	}
	for _, member := range hint.Aggregators[:min(len(hint.Aggregators), referral.CacheCount)] {
		if rpc.IsInScope(source.Address.Addr(), member.Address.Addr()) && !slices.Contains(d.asked, member.ID) {
			caches = append(caches, server{ring.Contact{ID: member.ID, Address: member.Address}, true, tier})
		}
	}
	if d.pendingCount--; !d.isDone && !d.hasLastingAnswer {
		d.request.Trace.Emit(tracing.Rejected, source.ID, "the key is hot, and %d caches are named", len(caches))
		d.reader.referrals.Add(d.request.Key, &namedCaches{caches, d.reader.env.Now()})
		d.servers = slices.Concat(caches, d.servers)
		d.askServers(1)
	}
}

// forgetCache removes the failed peer id from the caches of the key.
func (d *read) forgetCache(id identity.ID) {
	if known, found := d.reader.referrals.Peek(d.request.Key); found {
		known.caches = slices.DeleteFunc(known.caches, func(cache server) bool { return cache.ID == id })
	}
}
