package routing

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

// Every entryPeriod-th path starts at a bootstrap or seed peer.
const entryPeriod = 4

// hop is a peer on a path.
type hop struct {
	ring.Contact
	// index is the number of referrals that led to the peer.
	index int
}

// startPath sends the first request of a new path, and reports whether any peer is left for that.
func (s *search) startPath() bool {
	if s.pathCount == maxPaths || !s.hasBudget(false) {
		return false
	}
	position := s.pathCount % entryPeriod
	prefersEntry := position == entryPeriod-1 || s.options.IsRetry && s.pathCount == 0
	// After a long absence, most unconfirmed routes have lost all their members.
	hasStarted := prefersEntry && s.askEntryPeer() || s.askRowEntry() || s.askGroup(position == 0) || s.askEntryPeer() || s.askGroup(true) || s.askSpare()
	if hasStarted {
		s.pathCount++
	}
	return hasStarted
}

// addDirectoryRow lets the search begin at the key's group, or in its section.
func (s *search) addDirectoryRow() {
	r, target := s.router, s.key.Prefix(ring.MaxDepth)
	row := r.pages.findRow(target)
	var contacts []ring.Contact
	for _, entry := range r.rankEntries(row.Entries[:min(len(row.Entries), MaxWidth)]) {
		if s.baseline == nil || s.baseline.Config.FindSlot(entry.ID) < 0 {
			contacts = append(contacts, entry.Contact)
		}
	}
	if row.Prefix.Covers(target) && s.baseline == nil {
		s.backups = contacts
		return
	}
	closest := r.findClosestRoute(target)
	if closest == nil || directory.RankPrefix(row.Prefix, target) >= directory.RankPrefix(closest.Config.Prefix, target) {
		s.rowEntries = contacts
	}
}

func (s *search) askRowEntry() bool {
	// A refresh begins with the known members, one of which must confirm the route.
	if len(s.rowEntries) == 0 || s.baseline != nil && !s.options.IsSuspect && s.pathCount < s.options.ConfirmationCount {
		return false
	}
	s.requestReferral(hop{Contact: takeFirst(&s.rowEntries)})
	return true
}

// askGroup starts a path in the closest cached group. Each path lowers the priority of its group.
func (s *search) askGroup(acceptsUnconfirmed bool) bool {
	r := s.router
	group := r.table.findBest(func(group *Route) int {
		isExcluded := s.options.IsSuspect && group.Config.Prefix.Contains(s.key) || !acceptsUnconfirmed && group.IsUnconfirmed(r.env.Now())
		if isExcluded || s.pathCounts[group] >= group.Frontends.Count() {
			return -1
		}
		return maxPaths + 2*s.countCommonBits(group.Config.Prefix) - s.pathCounts[group]
	})
	if group == nil {
		return false
	}
	s.pathCounts[group]++
	for _, slot := range r.ranker.Rank(group.Config, group.Frontends, func(slot int) time.Duration {
		if s.options.isBackground {
			// The nearest member could otherwise confirm an outdated route for ever.
			return time.Duration(r.env.Random().Int64N(int64(fanout.Penalty)))
		}
		// The narrow searches of a large burst spare the NAT table.
		if s.options.Width == 1 && r.ranker.GetRTT(group.Config.Members[slot].ID) == 0 {
			return fanout.Penalty / 2
		}
		return 0
	}) {
		switch contact := group.Contact(slot); {
		case s.asked[contact.ID]:
			continue
		case group.Config.Prefix.Contains(s.key):
			s.fetchRoute(contact)
		default:
			s.requestReferral(hop{Contact: contact})
		}
		return true
	}
	s.pathCounts[group] = ring.MaxGroupSize
	return s.askGroup(acceptsUnconfirmed)
}

func (s *search) askSpare() bool {
	s.spares = slices.DeleteFunc(s.spares, func(spare hop) bool { return s.asked[spare.ID] })
	if len(s.spares) == 0 {
		return false
	}
	s.requestReferral(takeFirst(&s.spares))
	return true
}

func (s *search) countCommonBits(prefix keyspace.Prefix) int {
	return int(prefix.CommonLength(s.key.Prefix(ring.MaxDepth)))
}

func (s *search) requestReferral(to hop) {
	r := s.router
	s.options.Trace.Emit(tracing.Route, to.ID, "request referral from %s", to.Address)
	m := &message.ReferralRequest{Targets: []keyspace.Prefix{s.key.Prefix(ring.MaxDepth)}, Distances: r.ranker.Distances, EntryCount: rowEntryCount}
	if s.baseline != nil {
		m.Held = &s.baseline.Config.Ref
	}
	// Without cached routes there may be no other first peer, so the request is retransmitted.
	options := rpc.CallOptions{Timeout: routeTimeout, Once: to.index > 0 || len(r.table.routes) > 0, IsNamedByRequester: to.index > 0}
	options.ReplySize = rowEntryCount * entrySize
	request := s.awaitReply(r.ranker.EstimateTimeout(to.ID))
	s.asked[to.ID] = true
	s.outstandingCount++
	settle := r.chargeRequest(to.Contact)
	rpc.Call(r.transport, to.Contact, m, options, func(referral *message.Referral, err error) {
		settle(err == nil)
		if err != nil {
			r.forgetBootstrapID(to.Contact)
		} else if s.state == searchRunning && len(referral.Rows) > 0 {
			s.followReferral(to, referral.Rows[0])
		}
		s.endRequest(request, to.ID, err == nil, err)
	})
}

// followReferral continues the path of from at one entry of row, and keeps the others for later.
func (s *search) followReferral(from hop, row message.Row) {
	isOwner := row.Prefix.Overlaps(s.options.scope)
	entries := slices.DeleteFunc(row.Entries, func(entry ring.Contact) bool {
		return !rpc.IsContactInScope(from.Contact, entry) || s.fetched[entry.ID] || !isOwner && s.asked[entry.ID]
	})
	s.options.Trace.Emit(tracing.Route, from.ID, "hop to %s", row.Prefix)
	switch {
	case isOwner:
		// If the entries are silent, the proof of the referrer names others.
		queued := slices.Insert(entries, min(len(entries), 2), from.Contact)
		s.sources, s.backups = append(s.sources, queued[0]), append(s.backups, queued[1:]...)
	case from.index < maxHops && len(entries) > 0 && s.hasBudget(false):
		s.requestReferral(hop{entries[0], from.index + 1})
		for _, entry := range entries[1:] {
			s.spares = append(s.spares, hop{entry, from.index + 1})
		}
	}
}
