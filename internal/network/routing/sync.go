package routing

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// RouteRefreshInterval is the time without a confirmation after which a route of a held page needs a search.
	RouteRefreshInterval = 30 * time.Minute
	// syncInterval separates the rounds of a monitor. A new route reaches half of the monitors of its page in about five.
	syncInterval = 45 * time.Second
	// followerSyncInterval applies to the other peers of a ring with one page, from which nobody pulls.
	followerSyncInterval = 3 * time.Minute
	// While routes are missing, the delay between rounds without progress doubles from minSyncDelay.
	minSyncDelay = time.Second
	// maxFirstRouteDelay limits that delay for a peer without any route.
	maxFirstRouteDelay = 16 * time.Second
	// maxSyncFetches whole routes take 0.2 s of the default upload limit of their source.
	maxSyncFetches = 8
	// routeListSize is the usual size of a RouteList, in bytes.
	routeListSize = 500
)

// routeSync keeps the proven routes of the held pages by anti-entropy. Each round pulls the newer routes of one random monitor
// of the page. Routes prove themselves, so a faulty monitor can only waste that round.
type routeSync struct {
	router *Router
	// routeCount is the number of confirmed routes in the previous round, and idleCount that of the rounds since it has grown.
	routeCount, idleCount int
	isSearching           bool
	cancelRound           env.Cancel
}

// listPositions returns a key of each local range, or else a position that is random for each process.
func (r *Router) listPositions() (positions []keyspace.Key) {
	for _, own := range r.options.OwnPrefixes() {
		positions = append(positions, own.FirstKey())
	}
	if len(positions) == 0 {
		positions = append(positions, keyspace.Key(r.transport.Self()))
	}
	return positions
}

// listHeldPages returns the pages of which the peer keeps all proven routes: those in which it is a monitor, or the only one.
func (r *Router) listHeldPages() (pages []keyspace.Prefix, isMonitor bool) {
	layout := r.estimateLayout()
	for _, position := range r.listPositions() {
		route, page := r.table.find(position.Prefix(ring.MaxDepth)), layout.FindPage(position)
		monitorsRange := route != nil && route.hasMonitor(r.transport.Self())
		isMonitor = isMonitor || monitorsRange
		if (monitorsRange || layout.HasOnePage()) && !slices.Contains(pages, page) {
			pages = append(pages, page)
		}
	}
	return pages, isMonitor
}

// listOwnRoutes returns the routes in which the peer holds a slot.
func (r *Router) listOwnRoutes() (routes []*Route) {
	for _, prefix := range r.options.OwnPrefixes() {
		if own := r.table.find(prefix); own != nil && own.Config.FindSlot(r.transport.Self()) >= 0 {
			routes = append(routes, own)
		}
	}
	return routes
}

func (r *Router) confirmOwnRoutes() {
	for _, own := range r.listOwnRoutes() {
		own.confirm(r.env.Now())
	}
}

// listMissingRanges returns the parts of page without a confirmed route.
func (r *Router) listMissingRanges(page keyspace.Prefix) []keyspace.Prefix {
	var confirmed []keyspace.Prefix
	for _, route := range r.table.listConfirmed(page, r.env.Now()-RouteRefreshInterval) {
		confirmed = append(confirmed, route.Config.Prefix)
	}
	return slices.DeleteFunc(keyspace.Partition(page, confirmed), func(part keyspace.Prefix) bool { return part.IsCoveredBy(confirmed) })
}

func (s *routeSync) scheduleRound(delay time.Duration) {
	s.cancelRound.Stop()
	s.cancelRound = s.router.env.After(env.AddJitter(s.router.env, delay), s.runRound)
}

// runRound pulls each held page. If routes are missing and the previous round has found none, it also searches for one.
func (s *routeSync) runRound() {
	r := s.router
	r.confirmOwnRoutes()
	pages, isMonitor := r.listHeldPages()
	interval, since := syncInterval, r.env.Now()-RouteRefreshInterval
	switch {
	case len(r.table.routes) == 0:
		// Any route tells the size of the ring.
		pages, interval = []keyspace.Prefix{{}}, maxFirstRouteDelay
	case len(pages) > 0 && !isMonitor:
		interval = followerSyncInterval
	}
	var missing []keyspace.Prefix
	routeCount := 0
	for _, page := range pages {
		for _, route := range r.table.listConfirmed(page, since) {
			route.usedAt, routeCount = r.env.Now(), routeCount+1
		}
		missing = append(missing, r.listMissingRanges(page)...)
		if source, isFound := r.chooseMonitor(page, since, nil); isFound {
			s.pullPage(page, source)
		}
	}
	s.idleCount++
	if routeCount > s.routeCount || len(missing) == 0 {
		s.idleCount = 0
	}
	s.routeCount = routeCount
	if len(missing) == 0 {
		s.scheduleRound(interval)
		return
	}
	s.scheduleRound(ratelimit.ComputeBackoff(overload.ExtendTimeout(r.transport, minSyncDelay, overload.Fallback), interval, s.idleCount))
	if s.idleCount > 0 && !s.isSearching {
		s.isSearching = true
		r.searchAnyRoute(missing[r.env.Random().IntN(len(missing))], func() { s.isSearching = false })
	}
}

// pullPage pulls from monitor. Every peer holds the only page of a small ring, so a seed peer replaces a monitor there that is silent,
// or in a local group. A peer whose routes are obsolete, or a group that a reset has left behind, thereby meets the others.
func (s *routeSync) pullPage(page keyspace.Prefix, monitor ring.Contact) {
	r := s.router
	seedPeers := r.options.ListSeedPeers()
	if page.Length > 0 || len(seedPeers) == 0 {
		s.pullRoutes(page, monitor, func() {})
		return
	}
	pullFromSeedPeer := func() { s.pullRoutes(page, seedPeers[r.env.Random().IntN(len(seedPeers))], func() {}) }
	if slices.ContainsFunc(r.listOwnRoutes(), func(own *Route) bool { return own.hasMonitor(monitor.ID) }) {
		pullFromSeedPeer()
	} else {
		s.pullRoutes(page, monitor, pullFromSeedPeer)
	}
}

// pullRoutes fetches the routes of source that are newer than the local ones, and adopts its confirmations of the others.
func (s *routeSync) pullRoutes(page keyspace.Prefix, source ring.Contact, onFailure func()) {
	r := s.router
	if !r.hasBudget(false, true) {
		return
	}
	recordOutcome, options := r.chargeRequest(source), rpc.CallOptions{Timeout: routeTimeout, Once: true, ReplySize: routeListSize}
	rpc.Call(r.transport, source, &message.RouteListRequest{Page: page}, options, func(list *message.RouteList, err error) {
		recordOutcome(err == nil)
		if err != nil {
			onFailure()
			return
		}
		fetchCount := 0
		// Those with the latest confirmations come first, because their monitors are the best further sources.
		slices.SortStableFunc(list.Routes, func(a, b message.ListedRoute) int { return cmp.Compare(a.AgeSeconds, b.AgeSeconds) })
		for _, listed := range list.Routes {
			switch held := r.table.findRef(listed.Ref); {
			case held != nil:
				held.confirm(r.env.Now() - time.Duration(listed.AgeSeconds)*time.Second)
			case fetchCount < maxSyncFetches && listed.Ref.Prefix.Overlaps(page) && !r.table.isSuperseded(listed.Ref):
				fetchCount++
				s.fetchRoute(source, listed.Ref, fetchCount == maxSyncFetches)
			}
		}
	})
}

// fetchRoute starts the next round early if it gets the route and hasMore is set.
func (s *routeSync) fetchRoute(source ring.Contact, ref ring.Ref, hasMore bool) {
	options := rpc.CallOptions{Timeout: routeTimeout, Once: true, SharesDatagram: true}
	s.router.requestRoute(source, ref.Prefix.FirstKey(), &ref, options, func(found *Route, _ error) {
		if hasMore && found != nil && found.Config.Ref == ref {
			s.scheduleRound(minSyncDelay)
		}
	})
}

// handleRouteListRequest passes on the age of each confirmation, so that peers cannot keep each other's obsolete routes alive.
func (r *Router) handleRouteListRequest(request *rpc.Request, m *message.RouteListRequest) {
	if !request.Admit(overload.Work{Class: overload.ClassRead, Level: overload.MaxLevel, Bytes: routeListSize}) {
		return
	}
	now, list := r.env.Now(), new(message.RouteList)
	r.confirmOwnRoutes()
	for _, route := range r.table.listConfirmed(m.Page, now-RouteRefreshInterval) {
		age := math.Ceil((now - route.confirmedAt).Seconds())
		list.Routes = append(list.Routes, message.ListedRoute{Ref: route.Config.Ref, AgeSeconds: uint16(age)})
	}
	request.Reply(list)
}
