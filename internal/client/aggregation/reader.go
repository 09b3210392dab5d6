package aggregation

import (
	"encoding/binary"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/tracing"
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
	// ReadInterval is the shortest time between two overlapping reads of a hot key.
	ReadInterval = 550 * time.Millisecond
)

// hotKey is a key that the client has read through an aggregator.
type hotKey struct {
	upstream *upstream
	// hotUntil is when reads go to the members again.
	hotUntil time.Duration
}

// Reader is the quorum read that a Read serves.
type Reader interface {
	// CountVotes returns the number of votes that the members have cast directly.
	CountVotes() int
	// GetHeldRecord returns the newest verified record with a value, or nil, and the era in which its range had it.
	GetHeldRecord() (held *record.Record, era uint16)
	// AddAttestation receives a verified record, which may be nil, and the votes that allow a read to
	// return it. votes is nil for a blob.
	AddAttestation(verified *record.Record, votes *quorum.Tally)
	// HandleHotKey runs when the hints have become credible.
	HandleHotKey()
	// HandleFallback runs when the members must serve the read after all.
	HandleFallback()
}

// Read is the state with which one quorum read moves to the aggregators.
type Read struct {
	client              *Client
	reader              Reader
	key                 keyspace.Key
	trace               tracing.Tracer
	createdAt, deadline time.Duration
	// hinters holds the members that have called the key hot, and leafHintCount counts those that
	// have named the last tier.
	hinters       []identity.ID
	leafHintCount int
	// hot is set once an aggregator may have been asked, and fallbackAt is when the members must serve the read.
	hot                                      *hotKey
	fallbackAt                               time.Duration
	cancelCheck, cancelFallback, cancelNonce env.Cancel
}

// NewRead returns a Read that sends nothing before AddHint or Ask.
func (c *Client) NewRead(reader Reader, key keyspace.Key, deadline time.Duration, trace tracing.Tracer) *Read {
	return &Read{client: c, reader: reader, key: key, trace: trace, createdAt: c.env.Now(), deadline: deadline}
}

// Stop ends all requests and timers of r.
func (r *Read) Stop() {
	r.cancelCheck.Stop()
	r.cancelFallback.Stop()
	r.cancelNonce.Stop()
}

// AddHint handles a KeyHot reply. Any member can send one, so the quorum read goes on.
func (r *Read) AddHint(from ring.Contact, hint *message.KeyHot, isDelegated bool) {
	if slices.Contains(r.hinters, from.ID) {
		return
	}
	r.hinters = append(r.hinters, from.ID)
	if hint.Tier == message.TierLeaf {
		r.leafHintCount++
	}
	if r.hot != nil && r.leafHintCount > max(len(r.hinters)/2, 1) {
		r.hot.upstream.minTier = message.TierLeaf
	}
	// A forwarder is the only member that was asked, so it may suggest more than one aggregator.
	suggested := hint.Aggregators
	if !isDelegated {
		suggested = suggested[:min(len(suggested), 1)]
	}
	if len(suggested) > 0 {
		r.Ask(hint.Tier)
		r.hot.upstream.addSuggestions(from.Address.Addr(), hint.Tier, suggested)
		r.hot.upstream.fillWidth()
	}
	r.checkHints(hint.Tier)
}

// checkHints lets the read choose its own aggregators once the hints are credible.
func (r *Read) checkHints(tier message.Tier) {
	e, delay := r.client.env, hintDelay
	if len(r.hinters) == 1 {
		delay = singleHintDelay
	}
	dueAt := r.createdAt + delay + time.Duration(r.reader.CountVotes())*hintDelayPerVote
	r.cancelCheck.Stop()
	if dueAt > e.Now() {
		r.cancelCheck = e.After(dueAt-e.Now(), func() { r.checkHints(tier) })
		return
	}
	r.Ask(tier)
	r.hot.upstream.usesDirectory, r.hot.hotUntil = true, max(r.hot.hotUntil, e.Now()+fallbackDelay)
	r.hot.upstream.fillWidth()
	r.reader.HandleHotKey()
}

// HasQueried reports whether r may have sent a request to an aggregator.
func (r *Read) HasQueried() bool { return r.hot != nil }

// IsFallback reports whether aggregators have failed to answer r in time.
func (r *Read) IsFallback() bool { return r.hot != nil && r.client.env.Now() >= r.fallbackAt }

// AvoidsMembers reports whether the read should send nothing to the members, because most that have
// answered shed it.
func (r *Read) AvoidsMembers() bool {
	return len(r.hinters) > 1 && len(r.hinters) > r.reader.CountVotes() && !r.IsFallback()
}

// Ask fetches an attestation for a new nonce, unless it already has. For a key that is not hot yet,
// the requests start in tier.
func (r *Read) Ask(tier message.Tier) {
	if r.hot != nil {
		return
	}
	c := r.client
	hot, found := c.hotKeys.Get(r.key)
	if !found || !c.IsHot(r.key) && len(hot.upstream.queue.pending) == 0 {
		// The queue needs no interval, because the reads of a key are ReadInterval apart.
		hot = &hotKey{upstream: c.newUpstream(r.key, 0)}
		hot.upstream.hintedTier = tier
		hot.upstream.queue.held, hot.upstream.queue.heldEra = r.reader.GetHeldRecord()
		c.hotKeys.Add(r.key, hot)
	}
	delay := min(fallbackDelay, max(r.deadline-c.env.Now(), 0)/2)
	r.hot, r.fallbackAt, r.cancelFallback = hot, c.env.Now()+delay, c.env.After(delay, r.reader.HandleFallback)
	r.trace.Emit(tracing.Query, identity.ID{}, "key is hot, ask an aggregator")
	r.cancelNonce = hot.upstream.queue.addNonce(c.drawNonce(), func(result attested, _ []ring.Hash) {
		if len(r.hinters) > 1 || len(result.Path) >= minSharedPathLength {
			hot.upstream.usesDirectory, hot.hotUntil = true, c.env.Now()+hotLifetime
		}
		r.reader.AddAttestation(result.record, result.tally)
	})
}

func (c *Client) drawNonce() (nonce ring.Hash) {
	for offset := 0; offset < len(nonce); offset += 8 {
		binary.LittleEndian.PutUint64(nonce[offset:], c.env.Random().Uint64())
	}
	return nonce
}
