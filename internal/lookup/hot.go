package lookup

import (
	"encoding/binary"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

const (
	// maxHotKeys limits the keys for which a client remembers an aggregator.
	maxHotKeys = 64
	// A read asks the aggregators that members suggest at once. It chooses its own after KeyHot
	// replies of two members, once it is hintDelay old plus hintDelayPerVote for each vote that it
	// has. One reply is often false, and needs singleHintDelay.
	hintDelay        = 250 * time.Millisecond
	singleHintDelay  = 600 * time.Millisecond
	hintDelayPerVote = 10 * time.Millisecond
	// For hotLifetime after an attestation, reads go to an aggregator first. A key that is already
	// hot stays so only if the path has minSharedPathLength hashes, which shows other readers.
	hotLifetime         = 10 * time.Second
	minSharedPathLength = 5
	// fallbackDelay is the time after which a read that waits for aggregators asks the members
	// too, unless its timeout is short.
	fallbackDelay = 2500 * time.Millisecond
	// hotReadInterval is the shortest time between two overlapping reads of a hot key.
	hotReadInterval = 550 * time.Millisecond
)

// hotKey is a key that the client has read through an aggregator.
type hotKey struct {
	*upstream
	// hotUntil is when reads go to the members again.
	hotUntil time.Duration
}

// aggregation is the state with which a read moves to the aggregators.
type aggregation struct {
	// createdAt precedes the search for the route, unlike call.startedAt.
	createdAt time.Duration
	// hinted holds the members that have called the key hot, and cancelReview the timer of reviewHints.
	hinted       ring.Slots
	cancelReview env.Cancel
	// leafHintCount counts the hints that name the last tier.
	leafHintCount int
	// hot is set once an aggregator may have been asked, and fallbackAt is when the members must serve the read.
	hot        *hotKey
	fallbackAt time.Duration
}

func (c *Client) isHot(key keyspace.Key) bool {
	hot, found := c.hotKeys.Peek(key)
	return found && c.env.Now() < hot.hotUntil
}

// handleHint handles a KeyHot reply. Any member can send one, so the call goes on.
func (x *exchange) handleHint(hint *message.KeyHot) {
	r, isRead := x.operation.(*read)
	if !isRead || r.isDone || r.hinted.Has(x.slot) {
		return
	}
	r.hinted = r.hinted.With(x.slot)
	if hint.Tier == message.TierLeaf {
		r.leafHintCount++
	}
	if r.hot != nil && r.leafHintCount > max(r.hinted.Count()/2, 1) {
		r.hot.minTier = message.TierLeaf
	}
	// A forwarder is the only member that was asked, so it may suggest more than one aggregator.
	count := 1
	if x.voteCount > 0 {
		count = message.MaxSuggestions
	}
	r.followHint(x.requested.config.Members[x.slot].Address.Addr(), hint, count)
	r.reviewHints(hint.Tier)
}

// followHint asks up to count of the aggregators that the peer at source suggests, and reports
// whether there are any. It needs no route.
func (r *read) followHint(source netip.Addr, hint *message.KeyHot, count int) bool {
	if len(hint.Aggregators) == 0 || r.isDone {
		return false
	}
	r.askAggregators(hint.Tier).addSuggestions(source, hint.Tier, hint.Aggregators[:min(len(hint.Aggregators), count)])
	r.hot.fillWidth()
	return true
}

// reviewHints lets the read choose its own aggregators once the hints are credible.
func (r *read) reviewHints(tier message.Tier) {
	delay := hintDelay
	if r.hinted.Count() == 1 {
		delay = singleHintDelay
	}
	dueAt := r.createdAt + delay + time.Duration(r.target.Voted().Count())*hintDelayPerVote
	r.cancelReview.Stop()
	if dueAt > r.env.Now() {
		r.cancelReview = r.env.After(dueAt-r.env.Now(), func() { r.reviewHints(tier) })
		r.addCleanup(r.cancelReview)
		return
	}
	hot := r.askAggregators(tier)
	hot.usesRoutes, hot.hotUntil = true, max(hot.hotUntil, r.env.Now()+fallbackDelay)
	hot.fillWidth()
	if next := r.latestReads[r.key]; next != nil && next.resume != nil {
		next.resume()
	}
}

// isWaitingForAggregators reports whether the call should send nothing to the members, because most
// that have answered shed it.
func (c *call) isWaitingForAggregators() bool {
	r, isRead := c.operation.(*read)
	return isRead && r.hinted.Count() > max(c.target.Voted().Count()+len(c.locator.unresolved), 1) && !r.isFallback()
}

// isFallback reports whether aggregators have failed to answer r in time.
func (r *read) isFallback() bool { return r.hot != nil && r.env.Now() >= r.fallbackAt }

// awaitMemberTurn runs onReady when r may ask the members: late if the key is hot, and else after
// its turn in a burst.
func (r *read) awaitMemberTurn(target *route, onReady func()) {
	if !r.isHot(r.key) {
		r.awaitBurstTurn(target, onReady)
		return
	}
	r.startedAt = r.env.Now()
	r.askAggregators(message.TierLeaf)
	r.addCleanup(r.env.After(r.fallbackAt-r.env.Now(), onReady))
}

// askAggregators fetches an attestation for a new nonce, unless it already has, and decides r from
// it. For a key that is not hot yet, the requests start in tier.
func (r *read) askAggregators(tier message.Tier) *hotKey {
	if r.hot != nil {
		return r.hot
	}
	hot, found := r.hotKeys.Get(r.key)
	if !found || !r.isHot(r.key) && len(hot.pending) == 0 {
		// The queue needs no interval, because findSharedRead spaces the reads.
		hot = &hotKey{upstream: r.newUpstream(r.key, 0)}
		hot.hintedTier, hot.held = tier, r.cache.getRecord(r.key)
		r.hotKeys.Add(r.key, hot)
	}
	var nonce ring.Hash
	for offset := 0; offset < len(nonce); offset += 8 {
		binary.LittleEndian.PutUint64(nonce[offset:], r.env.Random().Uint64())
	}
	r.hot, r.fallbackAt = hot, r.env.Now()+min(fallbackDelay, (r.waiters[0].deadline-r.env.Now())/2)
	r.addCleanup(r.env.After(r.fallbackAt-r.env.Now(), func() {
		if r.target != nil {
			r.advance()
		}
	}))
	r.trace.emit(TraceQuery, identity.ID{}, "key is hot, ask an aggregator")
	r.addCleanup(hot.addNonce(nonce, func(result attested, _ []ring.Hash) {
		if r.hinted.Count() > 1 || len(result.Path) >= minSharedPathLength {
			hot.usesRoutes, hot.hotUntil = true, r.env.Now()+hotLifetime
		}
		r.held.Add(result.record)
		if isBlob(r.held.Complete.Record) {
			r.finish(GetResult{Record: r.held.Complete.Record})
		} else {
			// If the record is below the client's minimum version, the members decide the read.
			r.decide(result.tally)
		}
	}))
	return hot
}
