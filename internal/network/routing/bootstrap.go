package routing

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// minSeedPeerCount is the number of seed peers that replace the bootstrap peers in one search.
	minSeedPeerCount = 6
	// discoveryWidth is the number of unidentified bootstrap peers of which a path takes the nearest.
	discoveryWidth = 2
)

// bootstrapPeer has a zero ID until that is discovered, unless the network file names it.
type bootstrapPeer struct {
	ring.Contact
	// rtt is the shortest time that a discovery has taken, or zero.
	rtt time.Duration
}

func (r *Router) listBootstrapContacts() []ring.Contact {
	contacts := make([]ring.Contact, len(r.bootstrap))
	for index, peer := range r.bootstrap {
		contacts[index] = peer.Contact
	}
	return contacts
}

// rankBootstrapPeers returns the indexes of all bootstrap peers, the nearest and most reliable first.
func (r *Router) rankBootstrapPeers() []int {
	costs := make([]time.Duration, len(r.bootstrap))
	for index, peer := range r.bootstrap {
		costs[index] = cmp.Or(peer.rtt, rpc.AssumedRTT)
		if hasID(peer.Contact) {
			costs[index] = cmp.Or(r.ranker.GetRTT(peer.ID), costs[index])
		}
		if r.ranker.HasFailedRecently(peer.ID) {
			costs[index] += fanout.Penalty
		}
	}
	indexes := r.env.Random().Perm(len(r.bootstrap))
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	return indexes
}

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
		return
	}
	s.bootstrapOrder, s.supervisors = r.rankBootstrapPeers(), r.network.RankSigners(s.key.Prefix(ring.MaxDepth))
}

// askEntryPeer starts a path at a seed or bootstrap peer, and reports whether one was left.
func (s *search) askEntryPeer() bool {
	if len(s.seedPeers) > 0 && len(s.bootstrapOrder) == 0 {
		s.requestReferral(hop{Contact: takeFirst(&s.seedPeers)})
		return true
	}
	if len(s.bootstrapOrder) == 0 || !s.hasBudget(true) {
		return false
	}
	if hasID(s.router.bootstrap[s.bootstrapOrder[0]].Contact) {
		s.requestReferral(hop{Contact: s.router.bootstrap[takeFirst(&s.bootstrapOrder)].Contact})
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
				s.requestReferral(hop{Contact: s.router.bootstrap[index].Contact})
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
	startedAt, settle := r.env.Now(), r.chargeRequest(r.bootstrap[index].Contact)
	r.transport.Discover(r.bootstrap[index].Address, routeTimeout, func(id identity.ID, err error) {
		settle(err == nil)
		waiting := r.discoveries[index]
		delete(r.discoveries, index)
		if err == nil {
			peer, rtt := &r.bootstrap[index], max(r.env.Now()-startedAt, 1)
			peer.ID, peer.rtt = id, min(cmp.Or(peer.rtt, rtt), rtt)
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
			r.bootstrap[index] = bootstrapPeer{Contact: ring.Contact{Address: contact.Address}}
		}
	}
}

// maxBootstrapPeers limits the addresses that host names add during the life of a process.
const maxBootstrapPeers = 1024

// AddBootstrapPeers adds those of contacts whose addresses are new.
func (r *Router) AddBootstrapPeers(contacts []ring.Contact) {
	for _, contact := range contacts {
		switch {
		case slices.ContainsFunc(r.bootstrap, func(known bootstrapPeer) bool { return known.Address == contact.Address }):
		case len(r.bootstrap) < maxBootstrapPeers:
			r.bootstrap = append(r.bootstrap, bootstrapPeer{Contact: contact})
		default:
			r.bootstrap[r.env.Random().IntN(len(r.bootstrap))] = bootstrapPeer{Contact: contact}
		}
	}
}
