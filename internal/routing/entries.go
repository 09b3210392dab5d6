package routing

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

// maxListedEntries limits the result of ListEntries.
const maxListedEntries = 8

// Entry is a probable monitor of a group. Nothing proves that it is a member.
type Entry struct {
	ring.Contact
	// RTT is the result of EstimateRTT.
	RTT time.Duration
}

// EstimateRTT returns the measured round-trip time to contact, or else an estimate.
func (r *Router) EstimateRTT(contact ring.Contact) time.Duration {
	return cmp.Or(r.ranker.GetRTT(contact.ID), rpc.AssumedRTT)
}

// ListEntries returns the known entry points of the group of key, the nearest and most reliable first.
func (r *Router) ListEntries(key keyspace.Key) (entries []Entry) {
	route := r.FindRoute(key)
	if route == nil {
		return nil
	}
	for _, slot := range r.ranker.RankForwarders(route.Config, route.Monitors, func(int) time.Duration { return 0 }) {
		contact := route.Config.Contact(slot)
		entries = append(entries, Entry{contact, r.EstimateRTT(contact)})
	}
	return entries[:min(len(entries), maxListedEntries)]
}

// AwaitEntries passes entry points of the group of key to onEntries, never from inside the call. Until it is
// cancelled, it can run onEntries again with further ones, because a referral may be false.
func (r *Router) AwaitEntries(key keyspace.Key, trace tracing.Tracer, onEntries func([]Entry)) env.Cancel {
	return r.Await(key, SearchOptions{Width: MaxWidth, Trace: trace}, func(*Route) { onEntries(r.ListEntries(key)) })
}
