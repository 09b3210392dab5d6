package routing

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// maxRetiredRoutes limits the superseded routes that are kept, because their members go on
	// voting in them during a handoff.
	maxRetiredRoutes = 16
	// minIdleTime exceeds the intervals at which monitors and watches use their routes.
	minIdleTime = 3 * time.Minute
)

// table is a bounded cache of routes. A route stays until newer ones cover its whole range.
type table struct {
	capacity   int
	evictsIdle bool
	// routes is sorted by prefix, and byPrefix indexes it.
	routes   []*Route
	byPrefix map[keyspace.Prefix]*Route
	retired  []*Route
	// depthCounts counts byPrefix by the length of the prefix.
	depthCounts [ring.MaxDepth + 1]int32
}

// find returns the newest route that covers target, or nil.
func (t *table) find(target keyspace.Prefix) (newest *Route) {
	for length := range min(target.Length, ring.MaxDepth) + 1 {
		if r := t.byPrefix[target.Truncate(length)]; r != nil && (newest == nil || r.Config.Compare(newest.Config.Ref) > 0) {
			newest = r
		}
	}
	return newest
}

// findRef returns the current or retired route named ref, or nil.
func (t *table) findRef(ref ring.Ref) *Route {
	if r := t.byPrefix[ref.Prefix]; r != nil && r.Config.Ref == ref {
		return r
	}
	if index := slices.IndexFunc(t.retired, func(r *Route) bool { return r.Config.Ref == ref }); index >= 0 {
		return t.retired[index]
	}
	return nil
}

// isSuperseded reports whether newer routes cover the range of ref, whole or as two halves, or one shows that it has split twice.
// The proof of such an ancestor stays valid, and would otherwise take precedence over the rows of all groups in its range.
func (t *table) isSuperseded(ref ring.Ref) bool {
	isCovered := func(prefix keyspace.Prefix) bool {
		r := t.find(prefix)
		return r != nil && r.Config.Compare(ref) > 0
	}
	for _, r := range t.routes[t.findIndex(ref.Prefix):] {
		if !ref.Prefix.Covers(r.Config.Prefix) {
			break
		}
		if r.followsTwoSplitsOf(ref) {
			return true
		}
	}
	return isCovered(ref.Prefix.Extend(0, 1)) && isCovered(ref.Prefix.Extend(1, 1))
}

func (r *Route) followsTwoSplitsOf(ref ring.Ref) bool {
	return r.Config.Prefix.Length > ref.Prefix.Length+1 && r.Config.Supersedes(ref)
}

// insert adds a route that is neither present nor superseded.
func (t *table) insert(added *Route) {
	prefix := added.Config.Prefix
	if t.byPrefix[prefix] == nil {
		t.depthCounts[prefix.Length]++
	}
	t.byPrefix[prefix] = added
	start, end := t.findOverlapping(prefix)
	kept := slices.DeleteFunc(slices.Clone(t.routes[start:end]), func(r *Route) bool {
		superseded := added.followsTwoSplitsOf(r.Config.Ref) || r.Config.Prefix.Overlaps(prefix) && t.isSuperseded(r.Config.Ref)
		if superseded {
			t.unindex(r)
			t.retire(r)
		}
		return superseded
	})
	t.routes = slices.Replace(t.routes, start, end, kept...)
	t.evictOldest(added.usedAt)
	t.routes = slices.Insert(t.routes, t.findIndex(prefix), added)
}

// evictOldest makes room for one route. It also evicts idle routes while all weigh more than half the capacity.
func (t *table) evictOldest(now time.Duration) {
	weight := 0
	for _, r := range t.routes {
		weight += r.getWeight()
	}
	for len(t.routes) >= t.capacity || 2*weight > t.capacity {
		oldest := slices.MinFunc(t.routes, func(a, b *Route) int { return cmp.Compare(a.usedAt, b.usedAt) })
		if len(t.routes) < t.capacity && (!t.evictsIdle || now-oldest.usedAt < minIdleTime) {
			return
		}
		weight -= oldest.getWeight()
		t.unindex(oldest)
		t.routes = slices.DeleteFunc(t.routes, func(r *Route) bool { return r == oldest })
	}
}

// getWeight returns the memory of r, in units of a countersigned route of about 5 kB.
func (r *Route) getWeight() int { return 1 + 2*len(r.Proof.Steps) }

// findOverlapping returns an interval of routes that includes all that overlap prefix, which is in byPrefix.
func (t *table) findOverlapping(prefix keyspace.Prefix) (start, end int) {
	var widest keyspace.Prefix
	for t.byPrefix[widest] == nil {
		widest = prefix.Truncate(widest.Length + 1)
	}
	start = t.findIndex(widest)
	for end = start; end < len(t.routes) && widest.Covers(t.routes[end].Config.Prefix); {
		end++
	}
	return start, end
}

// listConfirmed returns the routes of page with a confirmation at or after since: up to message.MaxPageRows that it covers, or
// else the one that covers it.
func (t *table) listConfirmed(page keyspace.Prefix, since time.Duration) (routes []*Route) {
	for _, route := range t.routes[t.findIndex(page):] {
		if !page.Covers(route.Config.Prefix) || len(routes) == message.MaxPageRows {
			break
		}
		if route.IsConfirmedSince(since) {
			routes = append(routes, route)
		}
	}
	if covering := t.find(page); len(routes) == 0 && covering != nil && covering.IsConfirmedSince(since) {
		return []*Route{covering}
	}
	return routes
}

// findMedianDepth needs at least one route.
func (t *table) findMedianDepth() (depth uint8) {
	for count := t.depthCounts[0]; 2*int(count) < len(t.byPrefix); count += t.depthCounts[depth] {
		depth++
	}
	return depth
}

// findIndex returns the position of prefix in routes.
func (t *table) findIndex(prefix keyspace.Prefix) int {
	index, _ := slices.BinarySearchFunc(t.routes, prefix, func(r *Route, p keyspace.Prefix) int {
		return cmp.Or(cmp.Compare(r.Config.Prefix.Bits, p.Bits), cmp.Compare(r.Config.Prefix.Length, p.Length))
	})
	return index
}

func (t *table) unindex(r *Route) {
	if t.byPrefix[r.Config.Prefix] == r {
		delete(t.byPrefix, r.Config.Prefix)
		t.depthCounts[r.Config.Prefix.Length]--
	}
}

func (t *table) retire(r *Route) {
	if len(t.retired) == maxRetiredRoutes {
		t.retired = slices.Delete(t.retired, 0, 1)
	}
	t.retired = append(t.retired, r)
}

// findBest returns the route with the highest non-negative score, or nil.
func (t *table) findBest(computeScore func(*Route) int) (best *Route) {
	bestScore := -1
	for _, r := range t.routes {
		if score := computeScore(r); score > bestScore {
			best, bestScore = r, score
		}
	}
	return best
}
