package routing

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	// refetchSpacing keeps the whole routes that all peers request at once to a small share of their uplinks.
	refetchSpacing = 250 * time.Millisecond
	// maxRefetchAttempts are one heartbeat apart, which gives a group time to be countersigned again.
	maxRefetchAttempts = 4
)

// DropRevokedRoutes removes the routes that depend on a supervisor key that is no longer accepted.
// A peer asks their members for new proofs: if all peers lost all routes at once,
// no search could find them again.
func (r *Router) DropRevokedRoutes() {
	isRevoked := func(route *Route) bool { return route.Proof.Verify(r.network) != nil }
	r.table.retired = slices.DeleteFunc(r.table.retired, isRevoked)
	var delay time.Duration
	r.table.routes = slices.DeleteFunc(r.table.routes, func(route *Route) bool {
		if !isRevoked(route) {
			return false
		}
		r.table.unindex(route)
		if r.options.IsPeer {
			delay += refetchSpacing
			r.refetchRoute(route, delay, maxRefetchAttempts)
		}
		return true
	})
}

func (r *Router) refetchRoute(revoked *Route, delay time.Duration, attemptCount int) {
	r.env.After(env.AddJitter(r.env, delay), func() {
		key, slots := revoked.Config.Prefix.FirstKey(), slices.Collect(revoked.Frontends.All())
		if attemptCount > 0 && len(slots) > 0 && r.FindRoute(key) == nil {
			r.Fetch(revoked.Contact(slots[r.env.Random().IntN(len(slots))]), key, nil, func(*Route, error) {})
			r.refetchRoute(revoked, r.network.Timing.Heartbeat, attemptCount-1)
		}
	})
}
