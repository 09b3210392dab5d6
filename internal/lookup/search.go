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
	// minHelperCount is the number of helpers that replace the bootstrap peers in one search.
	minHelperCount = 6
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
	// onSource, if set, receives the first peer that tells the walk that it is a member of the group.
	onSource func(ring.Contact)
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

	asked map[keyspace.Prefix]ring.Slots
	// bootstrapOrder holds the indexes of the contacts not yet asked. The supervisor comes last,
	// with the index len(Router.bootstrap).
	bootstrapOrder []int
	// helpers, if not nil, are the contacts that bootstrapOrder refers to instead.
	helpers []ring.Contact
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
	if s.isBackground && s.options.ListHelpers != nil {
		if helpers := s.options.ListHelpers(); len(helpers) >= minHelperCount {
			s.helpers, s.bootstrapOrder = helpers, s.env.Random().Perm(len(helpers))[:minHelperCount]
		}
	}
	if s.walkWidth > 0 {
		s.startWalk()
	} else {
		s.startFirstHop()
	}
}

func (s *search) startFirstHop() {
	s.closestLength = -1
	if closest := s.chooseGroup(); closest != nil {
		s.closestLength = s.countCommonBits(closest)
	}
	s.startHop()
}

func (r *Router) startWaitingSearches() {
	for _, s := range slices.Clone(r.waiting) {
		if !s.isDone && s.asked == nil {
			s.startIfUnblocked()
		}
	}
}

// finishSatisfiedSearches ends the searches that a new route of prefix answers.
func (r *Router) finishSatisfiedSearches(prefix keyspace.Prefix) {
	for _, s := range slices.Concat(r.waiting, r.running) {
		if prefix.Contains(s.key) && r.findRoute(s.key) != s.baseline {
			s.finish()
		}
	}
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
	s.ask(group.config.Contact(slot), func(isHelpful bool) { countOutcome(&group.stats[slot].failureCount, isHelpful) })
	return s.estimateTimeout(group, slot)
}

func (s *search) askBootstrap() {
	index := s.bootstrapOrder[0]
	s.bootstrapOrder = s.bootstrapOrder[1:]
	if s.helpers != nil {
		s.ask(s.helpers[index], func(bool) {})
		return
	}
	if index == len(s.bootstrap) {
		s.ask(s.network.Supervisor, func(bool) {})
		return
	}
	s.identifyBootstrap(index, s.trace, func(err error) {
		if err != nil || s.isDone {
			s.handleResult(identity.ID{}, nil, err)
			return
		}
		s.ask(s.bootstrap[index], func(isHelpful bool) {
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

// ask sends one request, and tells onOutcome whether the answer was valid.
func (s *search) ask(contact ring.Contact, onOutcome func(isHelpful bool)) {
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
