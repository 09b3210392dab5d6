package routing

import (
	"reflect"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/tracing"
)

const (
	// Every entryPeriod-th path starts at a bootstrap or seed peer.
	entryPeriod = 4
	// minSeedPeerCount is the number of seed peers that replace the bootstrap peers in one search.
	minSeedPeerCount = 6
	// maxBootstrapBacklog is the number of rows at which a burst waits for the ID of another bootstrap peer.
	maxBootstrapBacklog = 12 * message.MaxReferralTargets
)

// hop is a peer on a path.
type hop struct {
	ring.Contact
	// index is the number of referrals that led to the peer.
	index int
}

// startPath sends the first request of a new path, and reports whether any peer is left for that.
func (s *search) startPath() bool {
	if s.pathCount == maxPaths || s.options.IsPrecaution && s.pathCount == entryPeriod || !s.hasBudget(false) {
		return false
	}
	position := s.pathCount % entryPeriod
	prefersEntry := position == entryPeriod-1 || s.options.IsRetry && s.pathCount == 0
	if s.prefersBootstrap {
		prefersEntry = !prefersEntry
	}
	// After a long absence, most unconfirmed routes have lost all their members.
	hasStarted := prefersEntry && s.startAtEntryPeer() || s.startAtReferrer() || s.startInGroup(position == 0) || s.startAtEntryPeer() || s.startInGroup(true) || s.startAtSpare()
	if hasStarted {
		s.pathCount++
	}
	return hasStarted
}

// chooseFirstPeers lets a search for a route begin at the key's group, or in its section. Background searches
// spare the bootstrap peers and the supervisors, whose load would grow with the network.
func (s *search) chooseFirstPeers() {
	r, target := s.router, s.key.Prefix(ring.MaxDepth)
	if s.options.isBackground {
		s.seedPeers = slices.Clone(r.options.ListSeedPeers())
		r.env.Random().Shuffle(len(s.seedPeers), reflect.Swapper(s.seedPeers))
	}
	if len(s.seedPeers) < minSeedPeerCount {
		s.seedPeers, s.supervisors = nil, r.network.RankSigners(target)
	}
	row := r.pages.findRow(target)
	var contacts []ring.Contact
	for _, entry := range r.rankEntries(row.Entries[:min(len(row.Entries), MaxWidth)]) {
		if s.baseline == nil || s.baseline.Config.FindSlot(entry.ID) < 0 {
			contacts = append(contacts, entry.Contact)
		}
	}
	if row.Prefix.Covers(target) && s.baseline == nil {
		s.backups, s.referrers = contacts, r.listReferrers(s.key)
		return
	}
	closest := r.findClosestRoute(target)
	if closest == nil || directory.RankPrefix(row.Prefix, target) >= directory.RankPrefix(closest.Config.Prefix, target) {
		s.referrers = contacts
	}
}

func (s *search) startAtReferrer() bool {
	s.referrers = slices.DeleteFunc(s.referrers, func(referrer ring.Contact) bool { return s.queried[referrer.ID] })
	// A refresh begins with the known members, one of which must confirm the route.
	if len(s.referrers) == 0 || s.baseline != nil && !s.options.IsSuspect && s.pathCount < s.options.ConfirmationCount {
		return false
	}
	s.requestReferral(hop{Contact: takeFirst(&s.referrers)})
	return true
}

// startAtEntryPeer starts a path at a seed or bootstrap peer, and reports whether one was left.
func (s *search) startAtEntryPeer() bool {
	r := s.router
	if len(s.seedPeers) > 0 {
		s.requestReferral(hop{Contact: takeFirst(&s.seedPeers)})
		return true
	}
	if s.seedPeers != nil || !s.hasBudget(true) {
		return false
	}
	contact, isFound := r.findBootstrapPeer(s.queried)
	if isFound && (r.referrals.backlogs[contact.ID] < maxBootstrapBacklog || !r.isRacing()) {
		s.requestReferral(hop{Contact: contact})
		return true
	}
	if !r.startRace(s.options.isBackground) {
		return false
	}
	s.options.Trace.Emit(tracing.Route, identity.ID{}, "discover a bootstrap peer")
	race := s.hedger.Add(raceTimeout)
	s.outstandingCount++
	r.bootstrap.waiters = append(r.bootstrap.waiters, func(isFound bool) {
		if isFound && s.state == searchRunning {
			s.startAtEntryPeer()
		}
		s.endRequest(race, identity.ID{}, nil)
	})
	return true
}

// startInGroup starts a path in the closest cached group. Each path lowers the priority of its group.
func (s *search) startInGroup(acceptsUnconfirmed bool) bool {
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
		case s.queried[contact.ID]:
			continue
		case group.Config.Prefix.Contains(s.key):
			s.fetchRoute(contact)
		default:
			s.requestReferral(hop{Contact: contact})
		}
		return true
	}
	s.pathCounts[group] = ring.MaxGroupSize
	return s.startInGroup(acceptsUnconfirmed)
}

func (s *search) startAtSpare() bool {
	s.spares = slices.DeleteFunc(s.spares, func(spare hop) bool { return s.queried[spare.ID] })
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
	var held *ring.Ref
	if s.baseline != nil {
		held = &s.baseline.Config.Ref
	}
	request := s.awaitReply(r.referrals.estimateTimeout(to.Contact))
	s.queried[to.ID] = true
	s.outstandingCount++
	r.referrals.requestRow(to, s.key.Prefix(ring.MaxDepth), held, func(row message.Row, err error) {
		switch {
		case len(row.Entries) == 0:
		case s.options.onRow != nil && row.Prefix.Contains(s.key):
			s.stop()
			s.options.onRow(row.Entries)
			r.shareRow(to.Contact, row)
		case s.state == searchRunning:
			s.followReferral(to, row)
		}
		s.endRequest(request, to.ID, err)
	})
}

// followReferral continues the path of from at one entry of row, and keeps the others for later.
func (s *search) followReferral(from hop, row message.Row) {
	isOwner := row.Prefix.Overlaps(s.options.scope)
	entries := slices.DeleteFunc(row.Entries, func(entry ring.Contact) bool { return s.fetched[entry.ID] || !isOwner && s.queried[entry.ID] })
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
