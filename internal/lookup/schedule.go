package lookup

import (
	"slices"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

// estimateDepth returns the usual length of a group's prefix.
func (r *Router) estimateDepth() uint8 {
	if len(r.table.routes) == 0 {
		return r.network.GenesisDepth
	}
	return r.table.routes[0].config.Prefix.Length
}

// startIfUnblocked starts a waiting search, unless a running one will probably find its route.
func (s *search) startIfUnblocked() {
	if len(s.running) >= int(maxRunningSearches*usualContactRTT/(usualContactRTT+s.getQueueDelay()))+1 {
		return
	}
	depth := s.estimateDepth()
	if s.baseline != nil {
		depth = s.baseline.config.Prefix.Length
	}
	if slices.ContainsFunc(s.running, func(other *search) bool {
		return other.key.Prefix(depth).Contains(s.key) && (s.isBackground || !other.isBackground)
	}) {
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(other *search) bool { return other == s })
	s.running = append(s.running, s)
	s.asked, s.bootstrapOrder = map[keyspace.Prefix]ring.Slots{}, append(s.env.Random().Perm(len(s.bootstrap)), len(s.bootstrap))
	if s.isBackground && s.options.ListSeedPeers != nil {
		if seedPeers := s.options.ListSeedPeers(); len(seedPeers) >= minSeedPeerCount {
			s.seedPeers, s.bootstrapOrder = seedPeers, s.env.Random().Perm(len(seedPeers))[:minSeedPeerCount]
		}
	}
	if s.walkWidth > 0 {
		s.startWalk()
	} else {
		s.startFirstHop()
	}
}

func (r *Router) startWaitingSearches() {
	for _, s := range slices.Clone(r.waiting) {
		if !s.isDone && s.asked == nil {
			s.startIfUnblocked()
		}
	}
}

// finishSatisfiedSearches ends the searches that a new route of prefix answers. isFromWalk tells
// that a walk has fetched it.
func (r *Router) finishSatisfiedSearches(prefix keyspace.Prefix, isFromWalk bool) {
	for _, s := range slices.Concat(r.waiting, r.running) {
		if prefix.Contains(s.key) && r.findRoute(s.key) != s.baseline && (isFromWalk || !s.needsWalk) {
			s.finish()
		}
	}
}

// confirmBaseline ends this search and those that wait to refresh the same route.
func (s *search) confirmBaseline() {
	s.baseline.confirmedAt = s.env.Now()
	for _, other := range slices.Clone(s.waiting) {
		if other.baseline == s.baseline {
			other.finish()
		}
	}
	s.finish()
}
