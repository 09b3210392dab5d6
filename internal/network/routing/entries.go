package routing

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// maxListedEntries limits the result of ListEntries.
	maxListedEntries = 8
	// rowEntryCount is the size of a directory row. In a calm ring, 1.4% of the rows have fewer than two honest members; with five, 3%.
	rowEntryCount = 6
	// entrySize is about the encoding of an entry point, in bytes.
	entrySize = 41
)

// Entry is a probable monitor of a group. Nothing proves that it is a member.
type Entry struct {
	ring.Contact
	// RTT is the result of EstimateRTT.
	RTT time.Duration
}

// EstimateRTT returns the measured round-trip time to contact, or else an estimate from its location.
func (r *Router) EstimateRTT(contact ring.Contact) time.Duration {
	return r.ranker.EstimateRTT(contact.ID, contact.Location)
}

// ListEntries returns the known entry points of the group of key. Their order is the same for the clients of one
// region, except that those that have recently failed this client come last.
func (r *Router) ListEntries(key keyspace.Key) []Entry {
	row := r.findOwnRow(key)
	if !row.Prefix.Contains(key) {
		return nil
	}
	return r.rankEntries(row.Entries)
}

func (r *Router) rankEntries(contacts []ring.Contact) []Entry {
	var entries, failed []Entry
	for _, contact := range contacts {
		entry := Entry{contact, r.EstimateRTT(contact)}
		if r.ranker.HasFailedRecently(contact.ID) {
			failed = append(failed, entry)
		} else {
			entries = append(entries, entry)
		}
	}
	return append(entries, failed...)
}

// AwaitEntries passes entry points of the group of key to onEntries, never from inside the call. Unless those are
// from a current route or row, it can run onEntries again with further ones, until it is cancelled.
func (r *Router) AwaitEntries(key keyspace.Key, trace tracing.Tracer, onEntries func([]Entry)) env.Cancel {
	query := &entryQuery{router: r, key: key, trace: trace, onEntries: onEntries}
	row := r.findOwnRow(key)
	isKnown := row.Prefix.Contains(key) && len(row.Entries) > 0
	if isKnown {
		query.cancelDelivery = r.env.After(0, func() { query.deliver(row.Entries) })
	}
	if !isKnown || !row.IsConfirmed {
		r.referrals.add(query)
	}
	r.pages.noteLookup()
	return query.cancel
}

// AwaitReferrals is AwaitEntries after the entries of the local row or route have failed. It asks near peers of other groups.
func (r *Router) AwaitReferrals(key keyspace.Key, trace tracing.Tracer, onEntries func([]Entry)) env.Cancel {
	query := &entryQuery{router: r, key: key, trace: trace, onEntries: onEntries, hasFailed: true}
	r.referrals.add(query)
	r.pages.suspectPage(key)
	return query.cancel
}

// findOwnRow is findRow for a lookup of the local process, which also tries a route that has long been unconfirmed.
func (r *Router) findOwnRow(key keyspace.Key) directory.Row {
	target := key.Prefix(ring.MaxDepth)
	route := r.table.find(target)
	row := r.findRow(target, r.ranker.Distances, maxListedEntries, route)
	if route == nil && (len(row.Entries) == 0 || !row.Prefix.Covers(target)) {
		return r.findRow(target, r.ranker.Distances, maxListedEntries, r.findClosestRoute(target))
	}
	return row
}

// findRow returns up to count entries from the directory or from route, whichever is closer to target, or else fresher.
// It chooses among the monitors of route, which may be nil, by distances. A row is confirmed if few entries can have left.
func (r *Router) findRow(target keyspace.Prefix, distances directory.Distances, count int, route *Route) directory.Row {
	now := r.env.Now()
	if route != nil && route.Config.Prefix.Covers(target) && route.IsConfirmedSince(now-PageRefreshInterval) {
		return route.buildRow(now, distances, count)
	}
	row := r.pages.findRow(target)
	row.Entries = row.Entries[:min(count, len(row.Entries))]
	if route == nil {
		return row
	}
	closeness := cmp.Compare(directory.RankPrefix(row.Prefix, target), directory.RankPrefix(route.Config.Prefix, target))
	if len(row.Entries) > 0 && (closeness > 0 || closeness == 0 && (row.IsConfirmed || route.IsUnconfirmed(now))) {
		return row
	}
	return route.buildRow(now, distances, count)
}

func (r *Route) buildRow(now time.Duration, distances directory.Distances, count int) directory.Row {
	row := directory.Row{Row: message.Row{Prefix: r.Config.Prefix}, IsConfirmed: !r.IsUnconfirmed(now)}
	for _, slot := range distances.SelectEntries(r.Config, r.Monitors, count) {
		row.Entries = append(row.Entries, r.GetEntryPoint(slot))
	}
	return row
}

// BuildRow returns the row of proof that a source of a page sends to a peer with distances.
func BuildRow(proof *ring.Proof, distances directory.Distances) message.Row {
	return newRoute(proof).buildRow(0, distances, rowEntryCount).Row
}
