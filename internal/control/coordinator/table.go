package coordinator

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// group is what the supervisor knows about one range.
type group struct {
	// proof is the countersigned newest configuration.
	proof *ring.Proof
	// ref is that of proof. Each renewal searches the table, and this copy saves two cache misses in each step.
	ref ring.Ref
	// learnedAt is when that configuration became known, and createdAt when the range did.
	learnedAt, createdAt time.Duration
	// isRestored reports that the configuration was read from the store, so its age is unknown.
	isRestored bool
	// countersignedAt is when a probe has last found the supervisor's own signature at a member.
	countersignedAt time.Duration
	// announcedAt is zero until a member has announced this range.
	announcedAt, crawledAt time.Duration
	// registeredCount and medianUsage are set by summarizeGroup, and nil if they are unknown.
	registeredCount *int
	medianUsage     *usage
	health          healthState
	confirmation    rangeConfirmation
	// memberSources holds the address from which each member was sampled. It is nil in a closed network.
	memberSources map[identity.ID]admission.Source

	// sharedProof is the latest proof that went to the other supervisors, or came from one.
	sharedProof *ring.Proof
	assignment
	listing
	load
	orderRequests
	durability
}

func (g *group) config() *ring.Config    { return g.proof.Base }
func (g *group) prefix() keyspace.Prefix { return g.ref.Prefix }

// table holds groups with disjoint prefixes, in key order. It has gaps while the ring is relearned.
type table []*group

// findOverlapping returns the groups that share a key with prefix, and the index of the first.
func (t table) findOverlapping(prefix keyspace.Prefix) (overlapping table, start int) {
	start, _ = slices.BinarySearchFunc(t, prefix, func(g *group, prefix keyspace.Prefix) int {
		if g.prefix().Overlaps(prefix) {
			return 0
		}
		return cmp.Compare(g.prefix().Bits, prefix.Bits)
	})
	if start < len(t) && t[start].prefix().Covers(prefix) {
		return t[start : start+1], start
	}
	end := start + sort.Search(len(t)-start, func(offset int) bool { return !t[start+offset].prefix().Overlaps(prefix) })
	return t[start:end], start
}

// find returns the group with exactly this prefix, or nil.
func (t table) find(prefix keyspace.Prefix) *group {
	index, found := slices.BinarySearchFunc(t, prefix.Bits, func(g *group, bits uint64) int { return cmp.Compare(g.prefix().Bits, bits) })
	if found && t[index].prefix() == prefix {
		return t[index]
	}
	return nil
}

// isNew reports whether ref is newer than every known configuration with which it shares a key.
func (t table) isNew(ref ring.Ref) bool {
	overlapping, _ := t.findOverlapping(ref.Prefix)
	return !slices.ContainsFunc(overlapping, func(g *group) bool { return g.ref.Compare(ref) >= 0 })
}

// listGaps returns the largest prefixes within prefix that no group overlaps.
func (t table) listGaps(prefix keyspace.Prefix) []keyspace.Prefix {
	overlapping, _ := t.findOverlapping(prefix)
	if len(overlapping) == 0 {
		return []keyspace.Prefix{prefix}
	}
	if overlapping[0].prefix().Covers(prefix) {
		return nil
	}
	return append(overlapping.listGaps(prefix.Extend(0, 1)), overlapping.listGaps(prefix.Extend(1, 1))...)
}

func (t table) countSlots() (slotCount int) {
	for _, g := range t {
		slotCount += g.config().Size()
	}
	return slotCount
}

func (t table) countPeerSlots() map[identity.ID]int {
	slotCounts := map[identity.ID]int{}
	for _, g := range t {
		for _, member := range g.config().Members {
			slotCounts[member.ID]++
		}
	}
	return slotCounts
}

// storeProof makes proof the newest configuration of its range in memory. It returns its group,
// and the groups with other prefixes that it displaces.
func (s *Supervisor) storeProof(proof *ring.Proof) (g *group, displaced table) {
	config := proof.Base
	origins, _ := s.groups.findOverlapping(config.Prefix)
	memberSources := s.findMemberSources(config, origins)
	g = s.groups.find(config.Prefix)
	if g != nil {
		g.forgetReplacedMembers(config)
		s.postponeAfterRemoteList(g, config)
	} else {
		overlapping, start := s.groups.findOverlapping(config.Prefix)
		g, displaced = &group{createdAt: s.env.Now(), listing: listing{listUsage: new(listUsage)}}, slices.Clone(overlapping)
		g.assignment = s.assignRange(config.Prefix, s.canSign())
		s.groups = slices.Replace(s.groups, start, start+len(displaced), g)
	}
	g.proof, g.ref, g.learnedAt, g.isRestored = proof, config.Ref, s.env.Now(), false
	g.memberSources = memberSources
	g.forgetOlderSources()
	s.lastListNumber = max(s.lastListNumber, config.ListNumber)
	return g, displaced
}
