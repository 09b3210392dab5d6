package lookup

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// maxAvoidedAggregators limits the aggregators that are remembered for one upstream.
	maxAvoidedAggregators = 8
	// aggregatorSampleCount is the number of random aggregators of which the nearest is asked.
	aggregatorSampleCount = 2
	// maxAggregatorDraws limits the draws for that sample.
	maxAggregatorDraws = 16
	// The first fastRetryCount failures in a row start the next batch at once, and later ones
	// after slowRetryDelay.
	fastRetryCount = 4
	slowRetryDelay = 400 * time.Millisecond
)

// tierGroupCounts holds the number of groups whose anchors form each tier. One root serves about
// six leaves.
var tierGroupCounts = [...]uint64{message.TierRoot: 3, message.TierLeaf: 16}

// listTierKeys returns one key of each group of a tier. The groups are consecutive ranges of the
// same size as home, the range of key, from a position that key selects.
func listTierKeys(key keyspace.Key, home keyspace.Prefix, tier message.Tier) (keys []keyspace.Key) {
	if home.Length == 0 {
		return []keyspace.Key{key}
	}
	otherCount, first := uint64(1)<<home.Length-1, uint64(binary.BigEndian.Uint32(key[8:]))
	if tier == message.TierLeaf {
		first += tierGroupCounts[message.TierRoot]
	}
	for index := range min(tierGroupCounts[tier], otherCount) {
		distance := 1 + (first+index)%otherCount
		keys = append(keys, keyspace.Prefix{Bits: home.Bits + distance<<(keyspace.MaxPrefixLength-home.Length)}.FirstKey())
	}
	return keys
}

// upstream chooses the aggregator for each batch of a nonceQueue. It affects only speed.
type upstream struct {
	*nonceQueue
	tier message.Tier
	// preferred delivered the latest attestation. It is zero after it has failed or refused.
	preferred ring.Contact
	// latest was asked last. It is zero after it has failed or refused.
	latest identity.ID
	// avoided holds the aggregators that failed or refused most recently.
	avoided []identity.ID
	// failureCount counts failures and refusals since the latest attestation.
	failureCount int
	isSearching  bool
	// isPairOpen is set between the two requests of scheduleSecondRequest.
	isPairOpen bool
}

// chooseAggregator returns an aggregator, or false if it knows none. home is the range of the key.
func (u *upstream) chooseAggregator(home keyspace.Prefix) (ring.Contact, bool) {
	if hasID(u.preferred) {
		return u.preferred, true
	}
	groups := u.listGroups(home)
	var sample []ring.Contact
	for draw := 0; draw < maxAggregatorDraws && len(sample) < aggregatorSampleCount && len(groups) > 0; draw++ {
		group := groups[u.env.Random().IntN(len(groups))]
		slots := slices.Collect(group.anchors.All())
		contact := group.config.Contact(slots[u.env.Random().IntN(len(slots))])
		// In a small tier, the last draws give the avoided aggregators another chance.
		if !slices.Contains(u.avoided, contact.ID) || 2*draw >= maxAggregatorDraws {
			sample = append(sample, contact)
		}
	}
	if len(sample) == 0 {
		return ring.Contact{}, false
	}
	estimateRTT := func(contact ring.Contact) time.Duration {
		return cmp.Or(u.transport.GetLink(contact.ID).RTT, rpc.AssumedRTT)
	}
	return slices.MinFunc(sample, func(a, b ring.Contact) int { return cmp.Compare(estimateRTT(a), estimateRTT(b)) }), true
}

// scheduleSecondRequest follows each request, and makes a reader that has tested no leaf ask two at
// once, because it detects a faulty leaf or root only after a second. Retries are single, so that
// they do not prolong an overload.
func (u *upstream) scheduleSecondRequest() {
	u.isPairOpen = !u.isPairOpen && u.tier == message.TierLeaf && !hasID(u.preferred) && len(u.avoided) == 0
	if u.isPairOpen {
		u.scheduleBatch(0)
	}
}

// listGroups returns the cached routes of the tier that have anchors. If there are none, or after
// a failure, it searches for one random missing route.
func (u *upstream) listGroups(home keyspace.Prefix) (groups []*route) {
	var missing []keyspace.Key
	for _, key := range listTierKeys(u.key, home, u.tier) {
		if group := u.router.findRoute(key); group == nil {
			missing = append(missing, key)
		} else if group.anchors != 0 {
			groups = append(groups, group)
		}
	}
	if len(missing) > 0 && !u.isSearching && (u.failureCount > 0 || len(groups) == 0) {
		u.isSearching = true
		u.router.startSearch(missing[u.env.Random().IntN(len(missing))], searchOptions{}, func(found *route, _ error) {
			u.isSearching = false
			if len(groups) == 0 && found != nil {
				u.scheduleBatch(0)
			} else if len(groups) == 0 {
				u.scheduleBatch(slowRetryDelay)
			}
		})
	}
	return groups
}

// replaceAggregator makes later batches avoid id, and starts one unless another aggregator has
// been asked since. A late reply of id still counts.
func (u *upstream) replaceAggregator(id identity.ID) {
	if u.preferred.ID == id {
		u.preferred = ring.Contact{}
	}
	if !slices.Contains(u.avoided, id) {
		u.avoided = append(u.avoided[max(0, len(u.avoided)+1-maxAvoidedAggregators):], id)
	}
	if u.latest != id {
		return
	}
	u.latest = identity.ID{}
	if u.failureCount++; u.failureCount <= fastRetryCount {
		u.scheduleBatch(0)
	} else {
		u.scheduleBatch(env.AddJitter(u.env, slowRetryDelay))
	}
}
