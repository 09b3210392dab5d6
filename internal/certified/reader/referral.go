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
const referralMemory = 2 * time.Minute

// namedCaches are the caches of a hot key that have not failed.
type namedCaches struct {
	caches     []server
	receivedAt time.Duration
}

// listCaches returns the caches to ask for key before its monitors.
func (d *read) listCaches() []server {
	if known, found := d.reader.referrals.Get(d.request.Key); found && env.IsRecent(known.receivedAt, d.reader.env.Now(), referralMemory) {
		return slices.DeleteFunc(slices.Clone(known.caches), func(cache server) bool { return !d.mayAskTier(cache.tier) })
	}
	return nil
}

// mayAskTier keeps the fetches of caches free of cycles.
func (d *read) mayAskTier(tier message.Tier) bool {
	return !d.request.isForCache || tier < d.request.cacheTier
}

// getReferredTier returns the tier of the caches that s may name, or false if it may name none.
func (d *read) getReferredTier(s server) (tier message.Tier, isAllowed bool) {
	if s.isCache {
		return message.TierLeaf, s.tier == message.TierRoot && d.mayAskTier(message.TierLeaf)
	}
	return message.TierRoot, d.mayAskTier(message.TierRoot)
}

// followReferral asks the caches that source has named.
func (d *read) followReferral(source server, tier message.Tier, hint *message.KeyHot) {
	var caches []server
	for _, member := range hint.Aggregators[:min(len(hint.Aggregators), referral.CacheCount)] {
		if rpc.IsInScope(source.Address.Addr(), member.Address.Addr()) && !slices.Contains(d.asked, member.ID) {
			caches = append(caches, server{ring.Contact{ID: member.ID, Address: member.Address}, true, tier})
		}
	}
	d.referralCount++
	d.reportOverload()
	if d.pendingCount--; !d.isDone && !d.hasLastingAnswer {
		d.request.Trace.Emit(tracing.Rejected, source.ID, "the key is hot, and %d caches are named", len(caches))
		d.reader.referrals.Add(d.request.Key, &namedCaches{caches, d.reader.env.Now()})
		if d.servers = slices.Concat(caches, d.servers); !d.hasTriedCache && len(caches) > 0 {
			// source is known to be responsive, and will answer if the first cache does not.
			d.servers = slices.Insert(d.servers, 1, source)
		}
		d.askServers(1)
	}
}

// preferServer makes the next reads of the key start with the cache that has answered, or else with the monitors.
func (d *read) preferServer(source server) {
	known, found := d.reader.referrals.Peek(d.request.Key)
	switch {
	case !found:
	case source.isCache:
		d.forgetCache(source.ID)
		known.caches = slices.Insert(known.caches[:min(len(known.caches), referral.CacheCount-1)], 0, source)
	default:
		known.caches = nil
	}
}

// forgetCache removes the failed peer id from the caches of the key.
func (d *read) forgetCache(id identity.ID) {
	if known, found := d.reader.referrals.Peek(d.request.Key); found {
		known.caches = slices.DeleteFunc(known.caches, func(cache server) bool { return cache.ID == id })
	}
}
