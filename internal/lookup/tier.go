package lookup

import (
	"encoding/binary"
	"slices"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
)

const (
	// maxTierRouteAge is the time without confirmation after which the route of a tier's group is refreshed.
	maxTierRouteAge = 2 * time.Minute
	// maxAggregatorDraws limits the draws for one sample.
	maxAggregatorDraws = 16
)

var (
	// tierGroupCounts holds the number of groups whose monitors form each tier. One root serves about
	// six leaves. The inner leaves are fewer, so that their batches leave the roots some capacity.
	tierGroupCounts = [...]uint64{message.TierRoot: 3, message.TierInnerLeaf: 10, message.TierLeaf: 16}
	// tierSearchRate limits the searches for the routes from which a peer suggests aggregators.
	tierSearchRate = ratelimit.Rate{Interval: time.Second, Burst: 8}
)

// listTierKeys returns one key of each group of a tier. The groups are consecutive ranges of the
// same size as home, the range of key, from a position that key selects.
func listTierKeys(key keyspace.Key, home keyspace.Prefix, tier message.Tier) (keys []keyspace.Key) {
	if home.Length == 0 {
		return []keyspace.Key{key}
	}
	otherCount, first := uint64(1)<<home.Length-1, uint64(binary.BigEndian.Uint32(key[8:]))
	if tier != message.TierRoot {
		first += tierGroupCounts[message.TierRoot]
	}
	for index := range min(tierGroupCounts[tier], otherCount) {
		distance := 1 + (first+index)%otherCount
		keys = append(keys, keyspace.Prefix{Bits: home.Bits + distance<<(keyspace.MaxPrefixLength-home.Length)}.FirstKey())
	}
	return keys
}

// tierRoutes is what the route cache holds of one tier.
type tierRoutes struct {
	*Client
	// home is the route of the key, or nil.
	home *route
	// groups holds the routes that have monitors, and outdated a key of each missing or old route.
	groups   []*route
	outdated []keyspace.Key
}

func (c *Client) findTierRoutes(key keyspace.Key, tier message.Tier) tierRoutes {
	t, home := tierRoutes{Client: c, home: c.router.findRoute(key)}, key.Prefix(c.router.estimateDepth())
	if t.home != nil {
		home = t.home.config.Prefix
	}
	for _, tierKey := range listTierKeys(key, home, tier) {
		group := c.router.findRoute(tierKey)
		if group != nil && group.monitors != 0 {
			t.groups = append(t.groups, group)
		}
		if group == nil || !group.isConfirmedSince(c.env.Now()-maxTierRouteAge) {
			t.outdated = append(t.outdated, tierKey)
		}
	}
	return t
}

// sampleAggregators returns up to count distinct random aggregators. Only in a small tier does it
// resort to members of the key's group, which have no upload to spare, and to those that isUnused rejects.
func (t tierRoutes) sampleAggregators(count int, isUnused func(identity.ID) bool) (sample []ring.Member) {
	for draw := 0; draw < maxAggregatorDraws && len(sample) < count && len(t.groups) > 0; draw++ {
		group := t.groups[t.env.Random().IntN(len(t.groups))]
		slots := slices.Collect(group.monitors.All())
		drawn := group.config.Members[slots[t.env.Random().IntN(len(slots))]]
		isSuitable := isUnused(drawn.ID) && (t.home == nil || t.home.config.FindSlot(drawn.ID) < 0)
		if !slices.Contains(sample, drawn) && (isSuitable || 2*draw >= maxAggregatorDraws) {
			sample = append(sample, drawn)
		}
	}
	return sample
}

// searchRoute searches for a random route of t.outdated, which must not be empty.
func (t tierRoutes) searchRoute(onDone func(*route, error)) {
	key, options := t.outdated[t.env.Random().IntN(len(t.outdated))], searchOptions{confirmationCount: 1}
	if t.router.findRoute(key) == nil {
		options = searchOptions{walkWidth: maxHopWidth}
	}
	t.router.startSearch(key, options, onDone)
}

// BuildHint returns the reply with which the local member sheds a read of key. It names up to
// count aggregators of tier.
func (c *Client) BuildHint(key keyspace.Key, tier message.Tier, count int) *message.KeyHot {
	c.router.hintedAt = c.env.Now()
	return c.suggestAggregators(key, tier, count)
}

// suggestAggregators names up to count random aggregators of key in tier, and none until the first
// route of the tier has arrived.
func (c *Client) suggestAggregators(key keyspace.Key, tier message.Tier, count int) *message.KeyHot {
	t := c.findTierRoutes(key, tier)
	if len(t.outdated) > 0 && c.tierSearches.Take(c.env.Now(), tierSearchRate) {
		t.searchRoute(func(*route, error) {})
	}
	return &message.KeyHot{Tier: tier, Aggregators: t.sampleAggregators(count, func(identity.ID) bool { return true })}
}
