package routing

import (
	"slices"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/network/rpc"
)

// maxRunningSearches applies while the uplink is idle. It halves at a queue of rpc.AssumedRTT.
const maxRunningSearches = 64

// EstimateDepth returns the median length of a group's prefix.
func (r *Router) EstimateDepth() uint8 {
	if len(r.table.routes) == 0 {
		return r.network.GenesisDepth
	}
	return r.table.findMedianDepth()
}

func (r *Router) estimateLayout() directory.Layout { return directory.Layout(r.EstimateDepth()) }

// startIfUnblocked starts the waiting search s, unless a running one will probably find its route.
func (r *Router) startIfUnblocked(s *search) {
	if len(r.running) > int(maxRunningSearches*rpc.AssumedRTT/(rpc.AssumedRTT+r.transport.GetQueueDelay())) {
		return
	}
	depth := r.EstimateDepth()
	if s.baseline != nil {
		depth = s.baseline.Config.Prefix.Length
	}
	if slices.ContainsFunc(r.running, func(other *search) bool {
		return other.key.Prefix(depth).Contains(s.key) && (s.options.isBackground || !other.options.isBackground)
	}) {
		return
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(other *search) bool { return other == s })
	r.running = append(r.running, s)
	s.start()
}

func (r *Router) startWaitingSearches() {
	for _, s := range slices.Clone(r.waiting) {
		if s.state == searchWaiting {
			r.startIfUnblocked(s)
		}
	}
}

// finishSatisfiedSearches ends the searches that a new route of prefix answers. isFromSearch tells
// that a search has fetched it.
func (r *Router) finishSatisfiedSearches(prefix keyspace.Prefix, isFromSearch bool) {
	for _, s := range slices.Concat(r.waiting, r.running) {
		if prefix.Contains(s.key) && r.FindRoute(s.key) != s.baseline && (isFromSearch || !s.options.IsSuspect) {
			s.finish()
		}
	}
}

// finishRefreshes ends the searches that wait to improve on baseline, after one has found nothing newer.
func (r *Router) finishRefreshes(baseline *Route) {
	baseline.searchedAt = r.env.Now()
	for _, s := range slices.Clone(r.waiting) {
		if s.baseline == baseline {
			s.finish()
		}
	}
}
