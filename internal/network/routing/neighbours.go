package routing

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/keyspace"
)

const (
	// RouteRefreshInterval applies to the routes of a ring with one page.
	RouteRefreshInterval = 30 * time.Minute
	// NeighbourRefreshInterval applies to the routes from which other peers fill their directories.
	NeighbourRefreshInterval = 10 * time.Minute
	// passInterval separates two passes over the routes. A pass sends nothing for those that lookups have confirmed recently.
	passInterval = time.Minute
	// seedPeerDelay gives the supervisor time to name seed peers before the first pass.
	seedPeerDelay = time.Second
	// After a failed search, the next pass starts after a delay that doubles up to a limit.
	minPassRetryDelay = time.Second
	maxPassRetryDelay = 16 * time.Second
)

// listPositions returns a key of each local range, or else a position that is random for each process.
func (r *Router) listPositions() (positions []keyspace.Key) {
	if r.options.OwnPrefixes != nil {
		for _, own := range r.options.OwnPrefixes() {
			positions = append(positions, own.FirstKey())
		}
	}
	if len(positions) == 0 {
		positions = append(positions, keyspace.Key(r.transport.Self()))
	}
	return positions
}

// listHeldPages returns the pages of which the peer keeps all proven routes: those in which it is a monitor, or the only one.
func (r *Router) listHeldPages(layout directory.Layout) (pages []keyspace.Prefix) {
	for _, position := range r.listPositions() {
		isHeld, page := layout.HasOnePage(), layout.FindPage(position)
		if route := r.table.find(position.Prefix(keyspace.MaxPrefixLength)); route != nil {
			slot := route.Config.FindSlot(r.transport.Self())
			isHeld = isHeld || slot >= 0 && route.Monitors.Has(slot)
		}
		if isHeld && !slices.Contains(pages, page) {
			pages = append(pages, page)
		}
	}
	return pages
}

// neighbours keeps the routes of the held pages, with one search at a time.
type neighbours struct {
	router *Router
	// unchecked holds the ranges that the current pass has yet to check.
	unchecked       []keyspace.Prefix
	refreshInterval time.Duration
	failureCount    int
}

func startNeighbours(r *Router) {
	var delay time.Duration
	if r.options.ListSeedPeers != nil {
		delay = seedPeerDelay
	}
	r.env.After(delay, (&neighbours{router: r}).startPass)
}

func (n *neighbours) startPass() {
	r := n.router
	layout := r.estimateLayout()
	n.unchecked, n.refreshInterval = r.listHeldPages(layout), NeighbourRefreshInterval
	if layout.HasOnePage() {
		n.refreshInterval = RouteRefreshInterval
	}
	if len(r.table.routes) == 0 {
		// The first route tells the size of the ring.
		n.unchecked = []keyspace.Prefix{r.listPositions()[0].Prefix(keyspace.MaxPrefixLength)}
	}
	n.checkNext()
}

// checkNext searches for the next route that is missing or due. The order is random, so that a
// range without a route does not always end the pass at the same point.
func (n *neighbours) checkNext() {
	r := n.router
	for len(n.unchecked) > 0 {
		index := r.env.Random().IntN(len(n.unchecked))
		target := n.unchecked[index]
		n.unchecked = slices.Delete(n.unchecked, index, index+1)
		key := drawKey(r.env, target)
		if route := r.FindRoute(key); route != nil && route.IsConfirmedSince(r.env.Now()-n.refreshInterval) {
			n.addRemainder(target, route.Config.Prefix)
			continue
		}
		r.Search(key, SearchOptions{ConfirmationCount: backgroundConfirmations, isBackground: true}, func(found *Route, err error) {
			if err != nil {
				n.failureCount++
				r.env.After(env.AddJitter(r.env, ratelimit.ComputeBackoff(minPassRetryDelay, maxPassRetryDelay, n.failureCount-1)), n.startPass)
				return
			}
			if n.addRemainder(target, found.Config.Prefix); target.Length == keyspace.MaxPrefixLength {
				n.startPass()
			} else {
				n.checkNext()
			}
		})
		return
	}
	n.failureCount = 0
	r.env.After(env.AddJitter(r.env, passInterval), n.startPass)
}

// addRemainder adds the keys of target outside checked to the pass.
func (n *neighbours) addRemainder(target, checked keyspace.Prefix) {
	for ; checked.Length > target.Length; checked = checked.Parent() {
		n.unchecked = append(n.unchecked, checked.Sibling())
	}
}

// drawKey returns a key in prefix whose other leading bits are random.
func drawKey(e env.Env, prefix keyspace.Prefix) keyspace.Key {
	return keyspace.Prefix{Bits: prefix.Bits | e.Random().Uint64()>>prefix.Length}.FirstKey()
}
