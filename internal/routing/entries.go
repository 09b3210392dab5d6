package routing

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/directory"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

const (
	// maxListedEntries limits the result of ListEntries.
	maxListedEntries = 8
	// rowEntryCount is the size of a directory row. All five have left or collude for 0.7% of the groups after a storm.
	rowEntryCount = 5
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
	return cmp.Or(r.ranker.GetRTT(contact.ID), r.distances.EstimateRTT(contact.Location), rpc.AssumedRTT)
}

// ListEntries returns the known entry points of the group of key. Their order is the same for the clients of one
// region, except that those that have recently failed this client come last.
func (r *Router) ListEntries(key keyspace.Key) []Entry {
	row := r.findRow(key.Prefix(ring.MaxDepth), r.distances, maxListedEntries)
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
	row := r.findRow(key.Prefix(ring.MaxDepth), r.distances, maxListedEntries)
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

// findRow returns up to count entries of the group of target, or else of the closest known one, or none. It chooses
// among the monitors of a route by distances. A row is confirmed if few of its entries can have left.
func (r *Router) findRow(target keyspace.Prefix, distances directory.Distances, count int) directory.Row {
	now, route := r.env.Now(), r.table.find(target)
	if route != nil && route.IsConfirmedSince(now-PageRefreshInterval) {
		return route.buildRow(now, distances, count)
	}
	row := r.pages.findRow(target)
	row.Entries = row.Entries[:min(count, len(row.Entries))]
	isCovered := len(row.Entries) > 0 && row.Prefix.Covers(target)
	if isCovered && (row.IsConfirmed || route == nil || route.IsUnconfirmed(now)) {
		return row
	}
	if route == nil {
		route = r.findClosestRoute(target)
	}
	if route == nil || len(row.Entries) > 0 && row.Prefix.CommonLength(target) > route.Config.Prefix.CommonLength(target) {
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

func (r *Router) handleEntryRequest(request *rpc.Request, m *message.EntryRequest) {
	count, distances := min(int(m.EntryCount), message.MaxRowEntries), directory.Distances(m.Distances)
	if !request.Admit(overload.Work{Class: overload.ClassRead, Bytes: len(m.Targets) * count * entrySize}) {
		return
	}
	if len(distances) == 0 {
		// The requester has chosen a near peer to ask.
		distances = r.distances
	}
	reply := new(message.EntryReply)
	for _, target := range m.Targets {
		row := r.findRow(target, distances, count)
		isListed := slices.ContainsFunc(reply.Rows, func(other message.Row) bool { return other.Prefix == row.Prefix })
		if len(row.Entries) > 0 && !isListed {
			reply.Rows = append(reply.Rows, row.Row)
		}
	}
	request.Reply(reply)
}
