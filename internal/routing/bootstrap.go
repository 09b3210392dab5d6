package routing

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

const (
	// minSeedPeerCount is the number of seed peers that replace the bootstrap peers in one search.
	minSeedPeerCount = 6
	// discoveryWidth is the number of unidentified bootstrap peers of which a path takes the nearest.
	discoveryWidth = 2
)

// chooseEntryPeers sets the peers at which a path can start without a cached route. Background
// searches spare the bootstrap peers and the supervisor, whose load would grow with the network.
func (s *search) chooseEntryPeers() {
	r := s.router
	if s.options.isBackground && r.options.ListSeedPeers != nil {
		seedPeers := r.options.ListSeedPeers()
		for _, index := range r.env.Random().Perm(len(seedPeers)) {
			s.seedPeers = append(s.seedPeers, seedPeers[index])
		}
	}
	if len(s.seedPeers) >= minSeedPeerCount {
		s.asked[r.network.Supervisor.ID] = true
		return
	}
	getRTT := func(index int) time.Duration { return cmp.Or(r.ranker.GetRTT(r.bootstrap[index].ID), rpc.AssumedRTT) }
	s.bootstrapOrder = r.env.Random().Perm(len(r.bootstrap))
	slices.SortStableFunc(s.bootstrapOrder, func(a, b int) int { return cmp.Compare(getRTT(a), getRTT(b)) })
}

// askEntryPeer starts a path at a seed or bootstrap peer, and reports whether one was left.
func (s *search) askEntryPeer() bool {
	if len(s.seedPeers) > 0 && len(s.bootstrapOrder) == 0 {
		s.requestReferral(hop{Contact: takeFirst(&s.seedPeers)})
		return true
	}
	if len(s.bootstrapOrder) == 0 {
		return false
	}
	if hasID(s.router.bootstrap[s.bootstrapOrder[0]]) {
		s.requestReferral(hop{Contact: s.router.bootstrap[takeFirst(&s.bootstrapOrder)]})
		return true
	}
	discovery, hasAnswer := s.awaitReply(s.router.ranker.EstimateTimeout(identity.ID{})), false
	for range min(discoveryWidth, len(s.bootstrapOrder)) {
		index := takeFirst(&s.bootstrapOrder)
		s.options.Trace.Emit(tracing.Route, identity.ID{}, "discover bootstrap peer %s", s.router.bootstrap[index].Address)
		s.outstandingCount++
		s.router.discoverBootstrapID(index, func(err error) {
			s.outstandingCount--
			switch {
			case err != nil || s.state != searchRunning:
			case hasAnswer:
				s.bootstrapOrder = slices.Insert(s.bootstrapOrder, 0, index)
			default:
				hasAnswer = true
				discovery.End()
				s.requestReferral(hop{Contact: s.router.bootstrap[index]})
			}
			s.advance()
		})
	}
	return true
}

// discoverBootstrapID runs onDone when the bootstrap peer with index has sent its ID. Concurrent
// searches share one discovery.
func (r *Router) discoverBootstrapID(index int, onDone func(error)) {
	if r.discoveries[index] = append(r.discoveries[index], onDone); len(r.discoveries[index]) > 1 {
		return
	}
	r.transport.Discover(r.bootstrap[index].Address, routeTimeout, func(id identity.ID, err error) {
		waiting := r.discoveries[index]
		delete(r.discoveries, index)
		if err == nil {
			r.bootstrap[index].ID = id
		}
		for _, onDone := range waiting {
			onDone(err)
		}
	})
}

// forgetBootstrapID repeats the discovery of silent if that is a bootstrap peer, because it has a new
// ID after losing its disk. One that has sent anything recently is only overloaded.
func (r *Router) forgetBootstrapID(silent ring.Contact) {
	if env.IsRecent(r.transport.GetLink(silent.ID).LastReceived, r.env.Now(), searchTimeout) {
		return
	}
	for index, contact := range r.bootstrap {
		if contact.ID == silent.ID && contact.Address == silent.Address {
			r.bootstrap[index].ID = identity.ID{}
		}
	}
}

// maxBootstrapPeers limits the addresses that host names add during the life of a process.
const maxBootstrapPeers = 1024

// AddBootstrapPeers adds those of contacts whose addresses are new.
func (r *Router) AddBootstrapPeers(contacts []ring.Contact) {
	for _, contact := range contacts {
		switch {
		case slices.ContainsFunc(r.bootstrap, func(known ring.Contact) bool { return known.Address == contact.Address }):
		case len(r.bootstrap) < maxBootstrapPeers:
			r.bootstrap = append(r.bootstrap, contact)
		default:
			r.bootstrap[r.env.Random().IntN(len(r.bootstrap))] = contact
		}
	}
}
