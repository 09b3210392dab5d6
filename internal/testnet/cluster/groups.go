package cluster

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
)

// ListMembers returns the members of config that are not in any of the other groups first.
func (c *Cluster) ListMembers(config *ring.Config) (members []*Peer) {
	for _, peer := range c.Peers {
		if config.FindSlot(peer.Transport.Self()) >= 0 {
			members = append(members, peer)
		}
	}
	slices.SortStableFunc(members, func(a, b *Peer) int { return len(a.Groups.Proofs()) - len(b.Groups.Proofs()) })
	return members
}

// ToMembers returns the entries of peers for a configuration.
func ToMembers(peers []*Peer) (members []ring.Member) {
	for _, peer := range peers {
		members = append(members, ring.Member{ID: peer.Key.ID(), Address: peer.Host.Address()})
	}
	return members
}

// CountMembers returns how many of peers hold a slot in config.
func CountMembers(config *ring.Config, peers []*Peer) int {
	return len(slices.DeleteFunc(slices.Clone(peers), func(peer *Peer) bool { return config.FindSlot(peer.Key.ID()) < 0 }))
}

// ListSparePeers returns the peers that hold no slot in configs.
func (c *Cluster) ListSparePeers(configs ...*ring.Config) []*Peer {
	return slices.DeleteFunc(slices.Clone(c.Peers), func(peer *Peer) bool {
		return slices.ContainsFunc(configs, func(config *ring.Config) bool { return config.FindSlot(peer.Key.ID()) >= 0 })
	})
}

// ListHealthyGroups returns the configurations in which every member is running and active.
func (c *Cluster) ListHealthyGroups() (configs []*ring.Config) {
	activeCounts := map[ring.Ref]int{}
	for _, peer := range c.Peers {
		for _, status := range peer.Groups.Statuses() {
			if peer.Host.IsRunning() && status.State == "active" {
				activeCounts[status.Config.Ref]++
				if activeCounts[status.Config.Ref] == status.Config.Size() {
					configs = append(configs, status.Config)
				}
			}
		}
	}
	slices.SortFunc(configs, func(a, b *ring.Config) int { return int(a.Prefix.Bits>>32) - int(b.Prefix.Bits>>32) })
	return configs
}

// WaitUntilHealthy runs until healthy groups cover the ring and satisfy every condition.
func (c *Cluster) WaitUntilHealthy(timeout time.Duration, conditions ...func([]*ring.Config) bool) []*ring.Config {
	c.T.Helper()
	for deadline := c.Now() + timeout; c.Now() < deadline; c.RunFor(time.Second) {
		configs, coverage := c.ListHealthyGroups(), 0
		for _, config := range configs {
			coverage += 1 << (ring.MaxDepth - config.Prefix.Length)
		}
		isUnmet := func(condition func([]*ring.Config) bool) bool { return !condition(configs) }
		if coverage == 1<<ring.MaxDepth && !slices.ContainsFunc(conditions, isUnmet) {
			return configs
		}
	}
	require.FailNow(c.T, "the ring is not healthy", "after %s, healthy groups: %d", timeout, len(c.ListHealthyGroups()))
	return nil
}

// HasGroupCount returns a condition for WaitUntilHealthy.
func HasGroupCount(expected int) func([]*ring.Config) bool {
	return func(configs []*ring.Config) bool { return len(configs) == expected }
}

// FindHealthyGroup returns the healthy configuration of prefix, or fails the test.
func (c *Cluster) FindHealthyGroup(prefix keyspace.Prefix) *ring.Config {
	var configs []*ring.Config
	// The group may be in a handoff, which takes a few round trips.
	require.True(c.T, c.RunUntil(time.Second, func() bool {
		configs = slices.DeleteFunc(c.ListHealthyGroups(), func(config *ring.Config) bool { return config.Prefix != prefix })
		return len(configs) > 0
	}), "%s is not healthy", prefix)
	return configs[0]
}

// HasMembership reports whether a running peer has a membership that matches.
func (c *Cluster) HasMembership(matches func(group.Status) bool) bool {
	return slices.ContainsFunc(c.Peers, func(peer *Peer) bool {
		return peer.Host.IsRunning() && slices.ContainsFunc(peer.Groups.Statuses(), matches)
	})
}

// FindMaxGeneration returns the highest generation in which any peer has a membership.
func (c *Cluster) FindMaxGeneration() (generation uint64) {
	for _, peer := range c.Peers {
		for _, status := range peer.Groups.Statuses() {
			generation = max(generation, status.Config.Generation)
		}
	}
	return generation
}
