package lookup

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/rpc"
)

func (s *search) askBootstrap() {
	index := s.bootstrapOrder[0]
	s.bootstrapOrder = s.bootstrapOrder[1:]
	if s.seedPeers != nil {
		s.requestRoute(s.seedPeers[index], func(bool) {})
		return
	}
	if index == len(s.bootstrap) {
		s.requestRoute(s.network.Supervisor, func(bool) {})
		return
	}
	s.identifyBootstrap(index, s.trace, func(err error) {
		if err != nil || s.isDone {
			s.handleResult(identity.ID{}, nil, err)
			return
		}
		s.requestRoute(s.bootstrap[index], func(isHelpful bool) {
			// A bootstrap peer that lost its disk has a new ID, so a failure leads to discovery.
			if !isHelpful {
				s.bootstrap[index].ID = identity.ID{}
			}
		})
	})
}

// identifyBootstrap runs onDone, at once or later, when the ID of the bootstrap peer with index is
// known. Concurrent searches share one discovery.
func (r *Router) identifyBootstrap(index int, trace tracer, onDone func(error)) {
	contact := &r.bootstrap[index]
	if hasID(*contact) {
		onDone(nil)
		return
	}
	trace.emit(TraceRoute, identity.ID{}, "discover bootstrap peer %s", contact.Address)
	if r.discoveries[index] = append(r.discoveries[index], onDone); len(r.discoveries[index]) > 1 {
		return
	}
	r.transport.Discover(contact.Address, routeTimeout, func(id identity.ID, err error) {
		waiting := r.discoveries[index]
		delete(r.discoveries, index)
		if err == nil {
			contact.ID = id
		}
		for _, onDone := range waiting {
			onDone(err)
		}
	})
}

// rankBootstrapPeers returns the indexes of the bootstrap peers, the nearest known ones first.
func (r *Router) rankBootstrapPeers() []int {
	if r.bootstrapRanks == nil {
		r.bootstrapRanks = r.env.Random().Perm(len(r.bootstrap))
	}
	getRTT := func(index int) time.Duration {
		return cmp.Or(r.transport.GetLink(r.bootstrap[index].ID).RTT, rpc.AssumedRTT)
	}
	return slices.SortedStableFunc(slices.Values(r.bootstrapRanks), func(a, b int) int { return cmp.Compare(getRTT(a), getRTT(b)) })
}

// askBootstrapPeers discovers several bootstrap peers and asks the first count that answer. The
// walks of a burst skip some, so that they do not all load one peer.
func (w *walk) askBootstrapPeers(l *peerList, count int) {
	peers, skipCount := l.takePeers(discoveryCount), 0
	if count < maxHopWidth {
		skipCount = w.env.Random().IntN((len(peers) + 1) / 2)
	}
	for _, index := range peers {
		w.outstandingCount++
		w.identifyBootstrap(index, w.trace, func(err error) {
			w.outstandingCount--
			if err != nil || w.isDone || w.hasFallenBack || w.closestLength >= 0 {
				return
			}
			if skipCount--; skipCount < 0 && -skipCount <= count {
				w.requestReferral(w.bootstrap[index], func(bool) {}, l)
			}
		})
	}
}
