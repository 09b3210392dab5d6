package aggregation

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// maxAvoidedAggregators and maxSuggestions limit the aggregators that one upstream remembers.
	maxAvoidedAggregators = 8
	maxSuggestions        = 8
	// aggregatorSampleCount is the number of random aggregators of which the nearest is asked.
	aggregatorSampleCount = 2
	// A reader leaves a tier after minTierRefusals refusals. One may come from a busy or faulty peer.
	minTierRefusals = 2
	// Each root that is in use costs the members signed votes, so an inner leaf begins with those of one group, and adds
	// a group for every failuresPerRootGroup failures in a row.
	failuresPerRootGroup = 2
	// The first fastRetryCount failures in a row start the next batch at once, and later ones
	// after slowRetryDelay.
	fastRetryCount = 8
	slowRetryDelay = 400 * time.Millisecond
)

// busyReplyRate limits the Busy replies that one upstream follows.
var busyReplyRate = ratelimit.Rate{Interval: 5 * time.Second, Burst: 4}

// requestWidths holds how many aggregators a reader asks at once until one has delivered, because
// it detects one that withholds only by a timeout. The last tier has no capacity for that.
var requestWidths = [...]int{message.TierRoot: 3, message.TierInnerLeaf: 3, message.TierLeaf: 1}

// aggregatorContact is a peer and the tier in which it is asked.
type aggregatorContact struct {
	ring.Contact
	tier message.Tier
}

// upstream is a nonceQueue whose batches go to aggregators. Their choice affects only speed.
type upstream struct {
	queue *nonceQueue
	// isLeaf is set for the queue of a leaf, which asks one root at a time.
	isLeaf, servesLastTier bool
	// isProbe is set if only the first suggestion may be asked.
	isProbe bool
	// hintedTier is the tier of the first hint, and minTier the deepest one to which refusals or the hints of a crowd have led.
	hintedTier, minTier message.Tier
	// refusalCounts counts the refusals in each tier that has a successor.
	refusalCounts [message.TierLeaf]int
	// suggested holds the aggregators that other peers have named.
	// Without them, the upstream draws its own if usesDirectory is set.
	suggested     []aggregatorContact
	usesDirectory bool

	// preferred delivered the latest attestation. It is zero after it has failed or refused.
	preferred aggregatorContact
	// open holds the requests that have neither ended nor become overdue, oldest first.
	open []*attestCall
	// avoided holds the aggregators that failed or refused most recently.
	avoided []identity.ID
	// failureCount counts failures and refusals since the latest attestation.
	failureCount int
	// busyReplies is set while too many aggregators are busy for a search to find another.
	busyReplies ratelimit.RateDetector
	// requestedAt is the time of the latest requestSuggestions.
	requestedAt time.Duration
	// isFetching is set while an aggregator is asked for the route of the key.
	isFetching bool
}

func (c *Client) newUpstream(key keyspace.Key, interval time.Duration) *upstream {
	u := &upstream{queue: &nonceQueue{client: c, key: key, interval: interval}}
	u.queue.fetch = u.fetchAttestation
	return u
}

// addSuggestions keeps the aggregators of tier that the peer at source has named. An address is
// only a claim, so it may be private only if source is.
func (u *upstream) addSuggestions(source netip.Addr, tier message.Tier, aggregators []ring.Member) {
	for _, member := range aggregators {
		if len(u.suggested) < maxSuggestions && rpc.IsInScope(source, member.Address.Addr()) {
			u.suggested = append(u.suggested, aggregatorContact{ring.Contact{ID: member.ID, Address: member.Address}, tier})
		}
	}
}

// handleRefusal moves a reader towards the tier after that of from.
func (u *upstream) handleRefusal(from aggregatorContact, refusal *message.KeyHot) {
	if u.isLeaf || u.isProbe || from.tier == message.TierLeaf {
		return
	}
	u.usesDirectory = true
	u.addSuggestions(from.Address.Addr(), from.tier+1, refusal.Aggregators[:min(len(refusal.Aggregators), 1)])
	u.refusalCounts[from.tier]++
	if u.refusalCounts[from.tier] >= minTierRefusals {
		u.minTier = max(u.minTier, from.tier+1)
	}
}

// isUnused reports whether id has neither an open request nor a recent failure.
func (u *upstream) isUnused(id identity.ID) bool {
	return !slices.Contains(u.avoided, id) && !slices.ContainsFunc(u.open, func(x *attestCall) bool { return x.to.ID == id })
}

// chooseAggregator returns an aggregator, or false if it knows none that needsRequest allows.
func (u *upstream) chooseAggregator() (aggregatorContact, bool) {
	if u.preferred.IsReachable() {
		return u.preferred, u.needsRequest(u.preferred.tier)
	}
	u.suggested = slices.DeleteFunc(u.suggested, func(a aggregatorContact) bool { return a.tier < u.minTier || !u.isUnused(a.ID) })
	if index := slices.IndexFunc(u.suggested, func(a aggregatorContact) bool { return u.needsRequest(a.tier) }); index >= 0 {
		return u.suggested[index], true
	}
	tier := max(u.hintedTier, u.minTier)
	if !u.usesDirectory || !u.needsRequest(tier) {
		return aggregatorContact{}, false
	}
	candidates := pool{u.queue.client, u.queue.key, tier, readerGroupCounts[tier]}
	if u.isLeaf {
		candidates.groupCount = rootGroupCount
		if !u.servesLastTier {
			candidates.groupCount = min(1+uint64(u.failureCount/failuresPerRootGroup), rootGroupCount) //nolint:gosec // It is positive.
		}
	}
	sample := candidates.sampleAggregators(aggregatorSampleCount, u.isUnused)
	if len(sample) == 0 {
		u.requestSuggestions(candidates)
		return aggregatorContact{}, false
	}
	estimateRTT := func(member ring.Member) time.Duration { return u.queue.client.router.EstimateRTT(member.ToContact()) }
	nearest := slices.MinFunc(sample, func(a, b ring.Member) int { return cmp.Compare(estimateRTT(a), estimateRTT(b)) })
	return aggregatorContact{ring.Contact{ID: nearest.ID, Address: nearest.Address}, tier}, true
}

// requestSuggestions takes the entries of one group of candidates, which a client without a directory lacks.
func (u *upstream) requestSuggestions(candidates pool) {
	c := u.queue.client
	if !env.TryStartInterval(c.env, &u.requestedAt, slowRetryDelay) {
		return
	}
	c.env.After(attestTimeout, c.router.AwaitEntries(candidates.drawGroupKey(), nil, func(entries []routing.Entry) {
		for _, entry := range entries {
			u.addSuggestions(entry.Address.Addr(), candidates.tier, []ring.Member{entry.ToMember()})
		}
		u.fillWidth()
	}))
}

// needsRequest reports whether fewer requests are open than tier allows, or none covers the latest batch.
func (u *upstream) needsRequest(tier message.Tier) bool {
	width := 1
	if !u.isLeaf && !u.preferred.IsReachable() {
		width = requestWidths[tier]
	}
	return len(u.open) < width || u.open[len(u.open)-1].nonceCount < u.queue.batchedCount
}

// fillWidth starts another batch if that may lead to a request, and none is scheduled.
func (u *upstream) fillWidth() {
	if u.needsRequest(u.minTier) && u.queue.cancelBatch == nil {
		u.queue.scheduleBatch(0)
	}
}

// replaceAggregator makes later batches avoid the receiver of x, and starts one unless enough
// other requests cover all nonces. A late reply to x still counts.
func (u *upstream) replaceAggregator(x *attestCall) {
	index := slices.Index(u.open, x)
	if index < 0 {
		return
	}
	u.open = slices.Delete(u.open, index, index+1)
	if u.preferred.ID == x.to.ID {
		u.preferred = aggregatorContact{}
	}
	if !slices.Contains(u.avoided, x.to.ID) {
		u.avoided = append(u.avoided[max(0, len(u.avoided)+1-maxAvoidedAggregators):], x.to.ID)
	}
	if !u.needsRequest(u.minTier) {
		return
	}
	u.failureCount++
	if u.failureCount <= fastRetryCount {
		u.queue.scheduleBatch(0)
	} else {
		u.queue.scheduleBatch(env.AddJitter(u.queue.client.env, slowRetryDelay))
	}
}
