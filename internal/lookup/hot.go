package lookup

import (
	"encoding/binary"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

const (
	// maxHotKeys limits the keys for which a client remembers an aggregator.
	maxHotKeys = 64
	// After KeyHot replies of two members, a read asks an aggregator once it is hintDelay old, plus
	// hintDelayPerVote for each vote that it has. One reply is often false, and needs singleHintDelay.
	hintDelay        = 250 * time.Millisecond
	singleHintDelay  = 600 * time.Millisecond
	hintDelayPerVote = 10 * time.Millisecond
	// For hotLifetime after an attestation, reads go to an aggregator first. A key that is already
	// hot stays so only if the path has minSharedPathLength hashes, which shows other readers.
	hotLifetime         = 10 * time.Second
	minSharedPathLength = 5
	// fallbackDelay is the time after which such a read asks the members too, unless its timeout is short.
	fallbackDelay = 2500 * time.Millisecond
	// hotReadInterval is the shortest time between two overlapping reads of a hot key.
	hotReadInterval = 450 * time.Millisecond
)

// hotKey is a key that the client has read through an aggregator.
type hotKey struct {
	*nonceQueue
	// hotUntil is when reads go to the members again.
	hotUntil time.Duration
}

func (c *Client) isHot(key keyspace.Key) bool {
	hot, found := c.hotKeys.Peek(key)
	return found && c.env.Now() < hot.hotUntil
}

// noteHotKey handles a KeyHot reply from slot. Any member can send one, so the call goes on.
func (c *call) noteHotKey(slot int) {
	if r, isRead := c.operation.(*read); isRead && !r.isDone && !r.hinted.Has(slot) {
		r.hinted = r.hinted.With(slot)
		r.reviewHints()
	}
}

func (r *read) reviewHints() {
	delay := hintDelay
	if r.hinted.Count() == 1 {
		delay = singleHintDelay
	}
	dueAt := r.createdAt + delay + time.Duration(r.target.voted.Count())*hintDelayPerVote
	r.cancelReview.Stop()
	switch {
	case r.isAggregated:
	case dueAt > r.env.Now():
		r.cancelReview = r.env.After(dueAt-r.env.Now(), r.reviewHints)
		r.addCleanup(r.cancelReview)
	default:
		hot := r.askAggregator()
		hot.hotUntil = max(hot.hotUntil, r.env.Now()+fallbackDelay)
		if next := r.latestReads[r.key]; next != nil && next.resume != nil {
			next.resume()
		}
	}
}

// awaitMemberTurn runs onReady when r may ask the members: late if the key is hot, and else after
// its turn in a burst.
func (r *read) awaitMemberTurn(target *route, onReady func()) {
	if !r.isHot(r.key) {
		r.awaitBurstTurn(target, onReady)
		return
	}
	r.startedAt = r.env.Now()
	r.askAggregator()
	r.addCleanup(r.env.After(min(fallbackDelay, (r.waiters[0].deadline-r.env.Now())/2), onReady))
}

// askAggregator fetches an attestation for a new nonce, and decides r from it.
func (r *read) askAggregator() *hotKey {
	hot, found := r.hotKeys.Get(r.key)
	if !found {
		// The queue needs no interval, because findSharedRead spaces the reads.
		hot = &hotKey{nonceQueue: r.newUpstreamQueue(r.key, message.TierLeaf, 0)}
		r.hotKeys.Add(r.key, hot)
	}
	var nonce ring.Hash
	for offset := 0; offset < len(nonce); offset += 8 {
		binary.LittleEndian.PutUint64(nonce[offset:], r.env.Random().Uint64())
	}
	r.isAggregated = true
	r.trace.emit(TraceQuery, identity.ID{}, "key is hot, ask an aggregator")
	r.addCleanup(hot.addNonce(nonce, func(result attested, _ []ring.Hash) {
		if r.hinted != 0 || len(result.Path) >= minSharedPathLength {
			hot.hotUntil = r.env.Now() + hotLifetime
		}
		r.offer(result.record)
		if isBlob(r.complete.record) {
			r.finish(GetResult{Record: r.complete.record})
		} else {
			// If the record is below the client's floor, the members decide the read.
			r.decide(result.tally)
		}
	}))
	return hot
}
