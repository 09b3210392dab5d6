package routing

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// Route is a proven configuration and what the local process has observed of it.
type Route struct {
	Proof  *ring.Proof
	Config *ring.Config
	// Frontends are the members that a client contacts, and Monitors those of them that forward. Neither is empty: in a group
	// with few reachable members, they include some that are reached through relays.
	Frontends, Monitors ring.Slots
	// Hints are the latest known changes of the contacts in Config.
	Hints ring.Hints
	// storedAt is when the route entered the cache, or its estimated origin if it is from an earlier run.
	storedAt, usedAt time.Duration
	// The latest times, or zero, at which the route was seen to be current, gave a quorum, and was
	// the result of a search for a newer one.
	confirmedAt, succeededAt, searchedAt time.Duration
}

func newRoute(proof *ring.Proof) *Route {
	config := proof.Config()
	frontends := config.Frontends() | config.Monitors()&^config.Reachable()
	return &Route{Proof: proof, Config: config, Frontends: frontends, Monitors: config.Monitors() & frontends}
}

// HasRelayedMonitors reports whether some monitors have no address. The group's datagrams then cross a few relays,
// whose queues neither a client nor a leader can measure.
func (r *Route) HasRelayedMonitors() bool {
	for slot := range r.Monitors.All() {
		if !r.Config.Members[slot].Address.IsValid() {
			return true
		}
	}
	return false
}

// Contact returns all known paths to the member in slot.
func (r *Route) Contact(slot int) ring.Contact { return r.Hints.Contact(r.Config, slot) }

// GetEntryPoint returns the short contact of the monitor in slot, for a referral or a directory.
func (r *Route) GetEntryPoint(slot int) ring.Contact {
	contact := r.Contact(slot)
	if len(r.Hints.Relays) > 0 && !contact.IsReachable() {
		// The relays of the configuration, which come first, have probably failed.
		slices.Reverse(contact.Relays[min(1, len(contact.Relays)):])
	}
	return contact.ToEntryPoint()
}

func (r *Route) hasMonitor(id identity.ID) bool {
	slot := r.Config.FindSlot(id)
	return slot >= 0 && r.Monitors.Has(slot)
}

// confirm records that r was current at the time at, which may precede the start of the process.
func (r *Route) confirm(at time.Duration) {
	if r.confirmedAt == 0 || at > r.confirmedAt {
		r.confirmedAt = at
	}
}

// NoteQuorum records that a quorum of r has answered at now.
func (r *Route) NoteQuorum(now time.Duration) { r.confirmedAt, r.succeededAt = now, now }

// HasQuorumSince reports whether a quorum of r has answered at or after start.
func (r *Route) HasQuorumSince(start time.Duration) bool {
	return r.succeededAt != 0 && r.succeededAt >= start
}

// IsConfirmedSince reports whether r was seen to be current at or after start.
func (r *Route) IsConfirmedSince(start time.Duration) bool {
	return r.confirmedAt != 0 && r.confirmedAt >= start
}

// IsUnconfirmed reports whether r comes from an earlier run, or has long been unconfirmed.
func (r *Route) IsUnconfirmed(now time.Duration) bool {
	return !r.IsConfirmedSince(now - staleRouteAge)
}

// IsExpired reports whether r has been held for staleRouteAge without a confirmation. Churn and
// terms have then replaced about half of its members, or more.
func (r *Route) IsExpired(now time.Duration) bool {
	return now-r.storedAt > staleRouteAge && r.IsUnconfirmed(now)
}

// IsRetiredBy reports whether other, a route of the same key, is beyond the successor of r. A
// configuration is retired before its successor decides another one.
func (r *Route) IsRetiredBy(other *Route) bool { return other.Config.Epoch > r.Config.Epoch+1 }

// backdate moves storedAt to the time of the route's candidate list. That trusts the local clock,
// whose error costs only a needless or a late search.
func (r *Route) backdate(wallTime time.Time) {
	r.storedAt -= min(max(wallTime.Sub(time.UnixMilli(int64(r.Config.ListNumber))), 0), 2*staleRouteAge)
}
