package aggregation

import (
	"encoding/binary"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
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
	client *Client
	// home is the route of the key, or nil.
	home *routing.Route
	// groups holds the routes that have monitors, and outdated a key of each missing or old route.
	groups   []*routing.Route
	outdated []keyspace.Key
}

func (c *Client) findTierRoutes(key keyspace.Key, tier message.Tier) tierRoutes {
	t, home := tierRoutes{client: c, home: c.router.FindRoute(key)}, key.Prefix(c.router.EstimateDepth())
	if t.home != nil {
		home = t.home.Config.Prefix
	}
	tierKeys := listTierKeys(key, home, tier)
	for _, tierKey := range tierKeys[:min(len(tierKeys), int(tierGroupCounts[tier]))] {
		group := c.router.FindRoute(tierKey)
		if group != nil && group.Monitors&group.Config.Reachable() != 0 {
			t.groups = append(t.groups, group)
		}
		if group == nil || !group.IsConfirmedSince(c.env.Now()-maxTierRouteAge) {
			t.outdated = append(t.outdated, tierKey)
		}
	}
	return t
}

// sampleAggregators returns up to count distinct random aggregators. Only in a small tier does it
// resort to members of the key's group, which have no upload to spare, and to those that isUnused rejects.
func (t tierRoutes) sampleAggregators(count int, isUnused func(identity.ID) bool) (sample []ring.Member) {
	for draw := 0; draw < maxAggregatorDraws && len(sample) < count && len(t.groups) > 0; draw++ {
		group := t.groups[t.client.env.Random().IntN(len(t.groups))]
		slots := slices.Collect((group.Monitors & group.Config.Reachable()).All())
		drawn := group.Config.Members[slots[t.client.env.Random().IntN(len(slots))]]
		isSuitable := isUnused(drawn.ID) && (t.home == nil || t.home.Config.FindSlot(drawn.ID) < 0)
		if !slices.Contains(sample, drawn) && (isSuitable || 2*draw >= maxAggregatorDraws) {
			sample = append(sample, drawn)
		}
	}
	return sample
}

// searchRoute searches for a random route of t.outdated, which must not be empty.
func (t tierRoutes) searchRoute(onDone func(*routing.Route, error)) {
	key, options := t.outdated[t.client.env.Random().IntN(len(t.outdated))], routing.SearchOptions{ConfirmationCount: 1}
	if t.client.router.FindRoute(key) == nil {
		options = routing.SearchOptions{Width: routing.MaxWidth}
	}
	t.client.router.Search(key, options, onDone)
}

// BuildHint returns the reply with which the local member sheds a read of key. It names up to
// count aggregators of tier.
func (c *Client) BuildHint(key keyspace.Key, tier message.Tier, count int) *message.KeyHot {
	c.router.NoteHotKey()
	return c.suggestAggregators(key, tier, count)
}

// suggestAggregators names up to count random aggregators of key in tier, and none until the first
// route of the tier has arrived.
func (c *Client) suggestAggregators(key keyspace.Key, tier message.Tier, count int) *message.KeyHot {
	return &message.KeyHot{Tier: tier, Aggregators: c.findTierRoutes(key, tier).suggestMembers(count)}
}

// suggestMembers returns up to count random aggregators, and searches for an outdated route of t.
func (t tierRoutes) suggestMembers(count int) []ring.Member {
	if c := t.client; len(t.outdated) > 0 && c.tierSearches.Take(c.env.Now(), tierSearchRate) {
		t.searchRoute(func(*routing.Route, error) {})
	}
	return t.sampleAggregators(count, func(identity.ID) bool { return true })
}
