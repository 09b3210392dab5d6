package lookup

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
)

// maxRetiredRoutes limits the superseded routes that are kept, because their members go on
// voting in them during a handoff.
const maxRetiredRoutes = 16

// route is a proven configuration and what the local process has observed of its members.
type route struct {
	proof  *ring.Proof
	config *ring.Config
	// reachable and monitors hold frontends only. The other monitors forward when those fail.
	reachable, monitors ring.Slots
	stats               []memberStats
	// confirmedAt is when the route was last seen to be current, or zero.
	confirmedAt time.Duration
	// storedAt is when the route entered the cache, or its estimated origin if it is from an earlier run.
	storedAt, usedAt time.Duration
	// failedAt is when a call last failed a round, or zero if one has succeeded since.
	failedAt time.Duration
	// succeededAt is when a call last had a quorum here, or zero.
	succeededAt time.Duration
	// reads limits the reads of this process that run in the group.
	reads semaphore
}

func newRoute(proof *ring.Proof) *route {
	config := proof.Config()
	return &route{
		proof: proof, config: config, reachable: config.Frontends(), monitors: config.Monitors() & config.Frontends(),
		stats: make([]memberStats, config.Size()),
	}
}

// inheritStats copies the statistics of the members that keep their slots.
func (r *route) inheritStats(previous *route) {
	for slot := range min(len(r.stats), len(previous.stats)) {
		if r.config.Members[slot] == previous.config.Members[slot] {
			r.stats[slot] = previous.stats[slot]
			r.stats[slot].forwardingCount = 0
		}
	}
}

// isConfirmedSince reports whether the route was seen to be current at or after start.
func (r *route) isConfirmedSince(start time.Duration) bool {
	return r.confirmedAt != 0 && r.confirmedAt >= start
}

// isUnconfirmed reports whether the route comes from an earlier run, or has long been unconfirmed.
func (r *route) isUnconfirmed(now time.Duration) bool {
	return !r.isConfirmedSince(now - staleRouteAge)
}

// isExpired reports whether the route has been held for staleRouteAge without a confirmation.
// Churn and terms have then replaced about half of its members, or more.
func (r *route) isExpired(now time.Duration) bool {
	return now-r.storedAt > staleRouteAge && r.isUnconfirmed(now)
}

// isRetiredBy reports whether other, a route of the same key, is beyond the successor of r. A
// configuration is retired before its successor decides another one.
func (r *route) isRetiredBy(other *route) bool { return other.config.Epoch > r.config.Epoch+1 }

// backdate moves storedAt to the time of the route's candidate list. That trusts the local clock,
// whose error costs only a needless or a late walk.
func (r *route) backdate(wallTime time.Time) {
	r.storedAt -= min(max(wallTime.Sub(time.UnixMilli(int64(r.config.ListNumber))), 0), 2*staleRouteAge)
}

// table is a bounded cache of routes. A route stays until newer ones cover its whole range.
type table struct {
	capacity int
	// routes is sorted by prefix, and byPrefix indexes it.
	routes   []*route
	byPrefix map[keyspace.Prefix]*route
	retired  []*route
}

// find returns the newest route that covers target, or nil.
func (t *table) find(target keyspace.Prefix) (newest *route) {
	for length := range min(target.Length, ring.MaxDepth) + 1 {
		if r := t.byPrefix[target.Truncate(length)]; r != nil && (newest == nil || r.config.Compare(newest.config.Ref) > 0) {
			newest = r
		}
	}
	return newest
}

// findRef returns the current or retired route named ref, or nil.
func (t *table) findRef(ref ring.Ref) *route {
	if r := t.byPrefix[ref.Prefix]; r != nil && r.config.Ref == ref {
		return r
	}
	if index := slices.IndexFunc(t.retired, func(r *route) bool { return r.config.Ref == ref }); index >= 0 {
		return t.retired[index]
	}
	return nil
}

// isSuperseded reports whether newer routes cover the range of ref, whole or as two halves.
func (t *table) isSuperseded(ref ring.Ref) bool {
	isCovered := func(prefix keyspace.Prefix) bool {
		r := t.find(prefix)
		return r != nil && r.config.Compare(ref) > 0
	}
	return isCovered(ref.Prefix.Extend(0, 1)) && isCovered(ref.Prefix.Extend(1, 1))
}

// insert adds a route that is neither present nor superseded.
func (t *table) insert(added *route) {
	prefix := added.config.Prefix
	if previous := t.find(prefix); previous != nil {
		added.inheritStats(previous)
	}
	t.byPrefix[prefix] = added
	t.routes = slices.DeleteFunc(t.routes, func(r *route) bool {
		superseded := r.config.Prefix.Overlaps(prefix) && t.isSuperseded(r.config.Ref)
		if superseded {
			t.unindex(r)
			t.retire(r)
		}
		return superseded
	})
	if len(t.routes) >= t.capacity {
		oldest := slices.MinFunc(t.routes, func(a, b *route) int { return cmp.Compare(a.usedAt, b.usedAt) })
		t.unindex(oldest)
		t.routes = slices.DeleteFunc(t.routes, func(r *route) bool { return r == oldest })
	}
	index, _ := slices.BinarySearchFunc(t.routes, prefix, func(r *route, p keyspace.Prefix) int {
		return cmp.Or(cmp.Compare(r.config.Prefix.Bits, p.Bits), cmp.Compare(r.config.Prefix.Length, p.Length))
	})
	t.routes = slices.Insert(t.routes, index, added)
}

func (t *table) unindex(r *route) {
	if t.byPrefix[r.config.Prefix] == r {
		delete(t.byPrefix, r.config.Prefix)
	}
}

func (t *table) retire(r *route) {
	if len(t.retired) == maxRetiredRoutes {
		t.retired = slices.Delete(t.retired, 0, 1)
	}
	t.retired = append(t.retired, r)
}

// findBest returns the route with the highest non-negative score, or nil.
func (t *table) findBest(computeScore func(*route) int) (best *route) {
	bestScore := -1
	for _, r := range t.routes {
		if score := computeScore(r); score > bestScore {
			best, bestScore = r, score
		}
	}
	return best
}
