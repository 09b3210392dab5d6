package aggregation

import (
	"encoding/binary"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// rootGroupCount groups hold the roots. One root serves about six leaves.
	rootGroupCount = 4
	// maxLeafGroupCount groups hold the leaves.
	maxLeafGroupCount = 24
	// GroupCount groups hold all aggregators of a key.
	GroupCount = rootGroupCount + maxLeafGroupCount
	// readRatePerGroup is the number of reads a second at one entry for which its hints name the leaves of one more group.
	readRatePerGroup = 8
	// maxAggregatorDraws limits the draws for one sample.
	maxAggregatorDraws = 24
)

// readerGroupCounts holds the number of groups whose monitors serve the readers of each tier. Every root that is in use costs the
// members three signed votes a second, so readers share few. The inner leaves leave the roots some capacity.
var readerGroupCounts = [...]uint64{message.TierRoot: 1, message.TierInnerLeaf: 4, message.TierLeaf: maxLeafGroupCount}

// pool holds the aggregators of key in one tier: the monitors of groupCount consecutive groups, from a position that key selects.
type pool struct {
	client     *Client
	key        keyspace.Key
	tier       message.Tier
	groupCount uint64
}

// drawGroupKey returns a key of a random group of p. That is not the group of p.key, unless the ring has no other.
func (p pool) drawGroupKey() keyspace.Key {
	keyGroup := p.key.Prefix(p.client.router.EstimateDepth())
	if route := p.client.router.FindRoute(p.key); route != nil {
		keyGroup = route.Config.Prefix
	}
	if keyGroup.Length == 0 {
		return p.key
	}
	index := p.client.env.Random().Uint64N(p.groupCount)
	if p.tier != message.TierRoot {
		index += rootGroupCount
	}
	return findGroup(p.key, keyGroup, index).FirstKey()
}

// findGroup returns the group with index among those that aggregate key. keyGroup holds key, and is not the whole ring.
func findGroup(key keyspace.Key, keyGroup keyspace.Prefix, index uint64) keyspace.Prefix {
	distance := 1 + (uint64(binary.BigEndian.Uint32(key[8:]))+index)%(1<<keyGroup.Length-1)
	keyGroup.Bits += distance << (keyspace.MaxPrefixLength - keyGroup.Length)
	return keyGroup
}

// ListGroups returns the other groups that can aggregate key, in a ring whose groups have the depth of keyGroup.
func ListGroups(key keyspace.Key, keyGroup keyspace.Prefix) (groups []keyspace.Prefix) {
	for index := range min(GroupCount, uint64(1)<<keyGroup.Length-1) {
		groups = append(groups, findGroup(key, keyGroup, index))
	}
	return groups
}

// sampleAggregators returns up to count distinct random aggregators from the directory. Only in a small pool does it
// resort to members of the key's group, which have no upload to spare, and to those that isUnused rejects.
func (p pool) sampleAggregators(count int, isUnused func(identity.ID) bool) (sample []ring.Member) {
	keyGroup := p.client.router.FindRoute(p.key)
	for draw := 0; draw < maxAggregatorDraws && len(sample) < count; draw++ {
		monitors := p.client.router.ListReachableMonitors(p.drawGroupKey())
		if len(monitors) == 0 {
			continue
		}
		drawn := monitors[p.client.env.Random().IntN(len(monitors))]
		isSuitable := isUnused(drawn.ID) && (keyGroup == nil || keyGroup.Config.FindSlot(drawn.ID) < 0)
		if !slices.Contains(sample, drawn) && (isSuitable || 2*draw >= maxAggregatorDraws) {
			sample = append(sample, drawn)
		}
	}
	return sample
}

// BuildHint returns the reply with which the local member sheds a read of key. It names up to count aggregators of tier.
// Their pool grows with readRate, the reads of key that the member gets in a second.
func (c *Client) BuildHint(key keyspace.Key, tier message.Tier, count int, readRate float64) *message.KeyHot {
	readerPool := pool{c, key, tier, min(max(readerGroupCounts[tier], uint64(readRate/readRatePerGroup)), readerGroupCounts[message.TierLeaf])}
	if readRate > 0 {
		c.probeLeafIfDue(readerPool)
	}
	return &message.KeyHot{Tier: tier, Aggregators: readerPool.sampleAggregators(count, func(id identity.ID) bool { return !c.failedLeaves.Contains(id) })}
}
