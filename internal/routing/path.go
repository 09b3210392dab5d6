package routing

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

const (
	// Every entryPeriod-th path starts at a bootstrap or seed peer.
	entryPeriod = 4
	// A referral names referralMonitorCount monitors in about referralSize bytes.
	referralMonitorCount = 4
	referralSize         = 40 * (referralMonitorCount + 1)
)

// hop is a peer on a path.
type hop struct {
	ring.Contact
	// index is the number of referrals that led to the peer.
	index int
	// prefix is the range of the peer's group according to the latest of them.
	prefix keyspace.Prefix
}

// startPath sends the first request of a new path, and reports whether any peer is left for that.
func (s *search) startPath() bool {
	if s.pathCount == maxPaths {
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
	for _, entry := range r.rankEntries(row.Entries[:min(len(row.Entries), MaxWidth)]) {
		switch closest := r.findClosestRoute(target); {
		case row.Prefix.Covers(target) && s.baseline == nil:
			s.sources = append(s.sources, entry.Contact)
		case s.baseline != nil && s.baseline.Config.FindSlot(entry.ID) >= 0:
		case row.Prefix.Covers(target) || closest == nil || s.countCommonBits(row.Prefix) > s.countCommonBits(closest.Config.Prefix):
			s.rowEntries = append(s.rowEntries, entry.Contact)
		}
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
			s.asked[contact.ID] = true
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
	m := &message.ReferralRequest{Target: s.key.Prefix(ring.MaxDepth), MonitorCount: referralMonitorCount}
	// A repair must not cause further ones.
	m.HasFailed = (s.options.IsRetry || s.options.IsSuspect) && !s.options.isBackground
	if s.baseline != nil {
		m.Held = &s.baseline.Config.Ref
	}
	// Without cached routes there may be no other first peer, so the request is retransmitted.
	options := rpc.CallOptions{Timeout: routeTimeout, Once: to.index > 0 || len(r.table.routes) > 0, IsNamedByRequester: to.index > 0}
	if !s.isOwner(to) {
		options.ReplySize = referralSize
	}
	request := s.awaitReply(r.ranker.EstimateTimeout(to.ID))
	s.asked[to.ID] = true
	s.outstandingCount++
	rpc.Call(r.transport, to.Contact, m, options, func(referral *message.Referral, err error) {
		if err != nil {
			r.forgetBootstrapID(to.Contact)
		} else if s.state == searchRunning {
			s.addReferral(to, referral)
		}
		s.endRequest(request, to.ID, err == nil, err)
	})
}

// isOwner reports whether a referral has named peer as a member of the key's group.
func (s *search) isOwner(peer hop) bool { return peer.index > 0 && peer.prefix.Contains(s.key) }

func (s *search) addReferral(from hop, referral *message.Referral) {
	switch {
	case referral.HasRoute:
		s.sources = append(s.sources, from.Contact)
		if referral.IsHot {
			s.hotSourceCount++
		}
	case from.index < maxHops && len(referral.Monitors) > 0:
		s.options.Trace.Emit(tracing.Route, from.ID, "hop to %s", referral.Prefix)
		s.followReferral(from, referral)
	}
}

// followReferral continues the path of from, and keeps the monitors that it does not ask as spares.
func (s *search) followReferral(from hop, referral *message.Referral) {
	width := 1
	if referral.Prefix.Contains(s.key) && !s.isOwner(from) {
		// The first of several members to answer is a near forwarder.
		s.referrers, width = append(s.referrers, from.Contact), s.options.Width
	}
	for _, monitor := range referral.Monitors {
		next := hop{monitor, from.index + 1, referral.Prefix}
		switch {
		case s.asked[next.ID] || !rpc.IsContactInScope(from.Contact, monitor):
		case width > 0:
			width--
			s.requestReferral(next)
		default:
			s.spares = append(s.spares, next)
		}
	}
}
