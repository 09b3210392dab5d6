package lookup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	searchTimeout      = 6 * time.Second
	maxRunningSearches = 64
	// maxSearchRequests is the byte budget of one search, and maxRefreshRequests that of one
	// that already has a route.
	maxSearchRequests  = 32
	maxRefreshRequests = 12
	// bootstrapPeriod makes every n-th request without progress go to a bootstrap peer.
	bootstrapPeriod = 4
	// minSeedPeerCount is the number of seed peers that replace the bootstrap peers in one search.
	minSeedPeerCount = 6
	// refreshConfirmations is the number of peers that must know nothing newer to end a refresh.
	refreshConfirmations = 6
)

// searchOptions describe one search.
type searchOptions struct {
	// confirmationCount, if positive, makes the search look beyond the cached route, until
	// that many peers know nothing newer.
	confirmationCount int
	// isBackground saves bytes at the cost of latency.
	isBackground bool
	// walkWidth, if positive, makes the search start with a walk that asks so many peers in its last hop.
	walkWidth int
	// needsQuorumOrigin lets the walk start only at a bootstrap peer or in another group that has
	// given a quorum. Any member can supply a proof of a retired group.
	needsQuorumOrigin bool
	// onSource, if set, receives the first peer that tells the walk that it is a member of the group.
	onSource sourceFunc
	trace    tracer
}

// search finds the route to one key. It always asks the closest group that is known, so each
// verified reply is either progress or ignored; a group loses priority with each request.
type search struct {
	*Router
	searchOptions
	key    keyspace.Key
	onDone func(*route, error)
	// baseline is the cached route that the search tries to improve on, or nil.
	baseline *route
	// needsWalk is set while a walk replaces baseline. Routes from other sources do not end it,
	// because a former member can supply one retired configuration after another.
	needsWalk bool

	asked map[keyspace.Prefix]ring.Slots
	// bootstrapOrder holds the indexes of the contacts not yet asked. The supervisor comes last,
	// with the index len(Router.bootstrap).
	bootstrapOrder []int
	// seed peers, if not nil, are the contacts that bootstrapOrder refers to instead.
	seedPeers []ring.Contact
	// closestLength is the number of bits that the closest known group shares with key.
	closestLength                            int
	requestCount, pendingCount, stalledCount int
	cancelTimeout, cancelHedge               env.Cancel
	isDone                                   bool
}

// Resolve passes the route to key to onDone, from the cache if possible. With refresh it first
// asks the group and its neighbours for a newer route than the cached one.
func (r *Router) Resolve(key keyspace.Key, refresh bool, onDone func(*ring.Proof, error)) env.Cancel {
	var options searchOptions
	if refresh {
		options.confirmationCount = refreshConfirmations
	}
	return r.startSearch(key, options, func(found *route, err error) {
		if err != nil {
			onDone(nil, err)
			return
		}
		onDone(found.proof, nil)
	})
}

func (r *Router) startSearch(key keyspace.Key, options searchOptions, onDone func(*route, error)) env.Cancel {
	s := &search{Router: r, searchOptions: options, key: key, onDone: onDone, baseline: r.findRoute(key)}
	s.needsWalk = s.baseline != nil && options.walkWidth > 0
	s.cancelTimeout = r.env.After(searchTimeout, s.finish)
	if s.baseline != nil && options.confirmationCount == 0 {
		s.finish()
	} else {
		r.waiting = append(r.waiting, s)
		s.startIfUnblocked()
	}
	return func() {
		s.stop()
		r.startWaitingSearches()
	}
}

func (s *search) startFirstHop() {
	s.closestLength = -1
	if closest := s.chooseGroup(); closest != nil {
		s.closestLength = s.countCommonBits(closest)
	}
	s.startHop()
}

// stop ends the search without a result.
func (s *search) stop() {
	s.isDone = true
	s.cancelTimeout.Stop()
	s.cancelHedge.Stop()
	isSelf := func(other *search) bool { return other == s }
	s.running, s.waiting = slices.DeleteFunc(s.running, isSelf), slices.DeleteFunc(s.waiting, isSelf)
}

// finish ends the search and schedules its result.
func (s *search) finish() {
	if s.isDone {
		return
	}
	s.stop()
	found := s.findRoute(s.key)
	if found == nil {
		found = s.baseline
	}
	s.cancelTimeout = s.env.After(0, func() {
		s.startWaitingSearches()
		if found == nil {
			s.onDone(nil, fmt.Errorf("%w: no route to key %.8s after %d requests", ErrUnavailable, s.key, s.requestCount))
		} else {
			s.onDone(found, nil)
		}
	})
}

func (s *search) countCommonBits(group *route) int {
	return int(group.config.Prefix.CommonLength(s.key.Prefix(ring.MaxDepth)))
}

// startHop asks one member, or two if the timeout of the first is not based on a measurement.
func (s *search) startHop() {
	s.stalledCount = 0
	if timeout := s.askNext(); timeout >= unknownTimeout && !s.isBackground && len(s.running) <= burstThreshold {
		s.askNext()
	}
}

// askNext sends one request and returns its hedge timeout, or zero if nobody is left to ask.
func (s *search) askNext() (timeout time.Duration) {
	group := s.chooseGroup()
	s.stalledCount++
	switch {
	case s.requestCount >= maxSearchRequests || s.baseline != nil && s.requestCount >= maxRefreshRequests:
	case len(s.bootstrapOrder) > 0 && (group == nil || s.stalledCount%bootstrapPeriod == 0):
		timeout = unknownTimeout
		s.askBootstrap()
	case group != nil:
		timeout = s.askMember(group)
	}
	s.cancelHedge.Stop()
	if timeout == 0 {
		if s.pendingCount == 0 {
			s.finish()
		}
		return 0
	}
	s.requestCount++
	s.pendingCount++
	delay := timeout
	if s.isBackground {
		delay *= 4
	}
	s.cancelHedge = s.env.After(delay, s.hedge)
	return timeout
}

// hedge widens a search that has stalled.
func (s *search) hedge() {
	s.askNext()
	if !s.isDone && !s.isBackground && s.stalledCount > 2 {
		s.askNext()
	}
}

func (s *search) listUnasked(group *route) ring.Slots {
	return group.reachable &^ s.asked[group.config.Prefix]
}

// chooseGroup returns the group to ask next, or nil. Two requests outweigh one shared bit.
func (s *search) chooseGroup() *route {
	return s.table.findBest(func(group *route) int {
		if s.listUnasked(group) == 0 {
			return -1
		}
		return maxSearchRequests + 2*s.countCommonBits(group) - s.asked[group.config.Prefix].Count()
	})
}

// rankUnasked returns the members of group that the search may yet ask, best first.
func (s *search) rankUnasked(group *route) []int {
	return s.rankMembers(group, s.listUnasked(group), func(slot int) time.Duration {
		if group.config.Members[slot].ID == s.transport.Self() {
			return time.Hour
		}
		// A large burst spares the NAT table.
		if s.walkWidth == 1 && s.getRTT(group, slot) == 0 {
			return walkTimeout
		}
		return 0
	})
}

func (s *search) askMember(group *route) time.Duration {
	slot := s.rankUnasked(group)[0]
	s.asked[group.config.Prefix] = s.asked[group.config.Prefix].With(slot)
	s.requestRoute(group.config.Contact(slot), func(isHelpful bool) { countOutcome(&group.stats[slot].failureCount, isHelpful) })
	return s.estimateTimeout(group, slot)
}

// requestRoute sends one request, and tells onOutcome whether the answer was valid.
func (s *search) requestRoute(contact ring.Contact, onOutcome func(isHelpful bool)) {
	s.trace.emit(TraceRoute, contact.ID, "request route from %s", contact.Address)
	s.fetch(contact, s.key, nil, func(found *route, err error) {
		onOutcome(err == nil || errors.Is(err, errNoBetterRoute))
		s.handleResult(contact.ID, found, err)
	})
}

func (s *search) handleResult(from identity.ID, found *route, err error) {
	s.pendingCount--
	if s.isDone {
		return
	}
	if errors.Is(err, rpc.ErrTimeout) {
		s.trace.emit(TraceTimeout, from, "no route reply")
	} else if err != nil {
		s.trace.emit(TraceRejected, from, "%v", err)
	}
	if s.baseline != nil && (found == s.baseline || errors.Is(err, errNoBetterRoute)) {
		if s.confirmationCount--; s.confirmationCount == 0 {
			s.confirmBaseline()
			return
		}
	}
	if found != nil && s.countCommonBits(found) > s.closestLength {
		s.trace.emit(TraceRoute, from, "hop to %s", found.config.Ref)
		s.closestLength = s.countCommonBits(found)
		s.startHop()
	} else {
		s.askNext()
	}
}
