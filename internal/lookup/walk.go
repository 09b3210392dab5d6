package lookup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// A walk falls back to a search with proofs after maxWalkStalls timeouts or maxWalkRequests requests.
	maxWalkStalls   = 6
	maxWalkRequests = 24
	// maxHopWidth limits the peers that a walk asks at once before its last hop.
	maxHopWidth = 3
	// discoveryCount is the number of bootstrap peers from which a walk takes the nearest.
	discoveryCount = 6
	// A referral names spareMonitorCount monitors beyond those asked first, and at least minMonitorCount.
	minMonitorCount   = 4
	spareMonitorCount = 2
	// monitorSize is the usual size of one monitor in a Referral, in bytes.
	monitorSize = 40
	// walkTimeout is the time after which a peer without a known round-trip time is overdue.
	walkTimeout = 200 * time.Millisecond
	// nearRTT is the round-trip time below which a peer is asked alone.
	nearRTT = 50 * time.Millisecond
)

// peerList holds peers that a walk can ask: bootstrap peers, or members of one group.
type peerList struct {
	// commonLength is the number of bits that the group shares with the key, or -1.
	commonLength int
	// isOwner says that the group is believed to hold the key.
	isOwner bool
	// group is the cached route from which the peers come, or nil.
	group *route
	// peers are best first. Each is a slot of group, an index of monitors, or else one of Router.bootstrap.
	peers      []int
	monitors   []ring.Member
	askedCount int
}

// walk is the first phase of a search. It follows referrals, which are one small datagram each
// but prove nothing, and fetches only the route that it ends at. So it can ask several peers in
// each hop, and the first member of the key's group to answer is a near forwarder. A false
// referral costs a timeout.
type walk struct {
	*search
	lists []*peerList
	// sources are the peers that have offered the route and were not yet asked for it.
	sources []ring.Contact
	// hotSourceCount counts the sources that shed the reads of a hot key.
	hotSourceCount int
	// closestLength is the commonLength of the list that was asked last.
	closestLength             int
	sentCount, stallCount     int
	outstandingCount          int
	isFetching, hasFallenBack bool
}

func (s *search) startWalk() {
	w := &walk{search: s, closestLength: -1}
	w.lists = []*peerList{{commonLength: -1, peers: s.rankBootstrapPeers()}}
	now, closest := s.env.Now(), s.chooseGroup()
	if closest != nil && closest.isUnconfirmed(now) && s.baseline == nil {
		w.addGroup(closest, s.getHopWidth())
	}
	if confirmed := s.table.findBest(func(group *route) int {
		if group.isUnconfirmed(now) || s.needsWalk && group.config.Prefix.Contains(s.key) || s.needsQuorumOrigin && group.succeededAt == 0 {
			return -1
		}
		return s.countCommonBits(group)
	}); confirmed != nil {
		w.addGroup(confirmed, ring.MaxGroupSize)
	}
	w.askNextPeers()
}

// addGroup adds a list of at most peerCount members of group.
func (w *walk) addGroup(group *route, peerCount int) {
	peers := w.rankUnasked(group)
	w.lists = append(w.lists, &peerList{commonLength: w.countCommonBits(group), group: group, peers: peers[:min(len(peers), peerCount)]})
}

// getHopWidth returns the number of peers that a walk asks at once before its last hop.
func (s *search) getHopWidth() int { return min((s.walkWidth+1)/2, maxHopWidth) }

// chooseList returns the closest list, or nil. Each request lowers the priority of a list.
func (w *walk) chooseList() (best *peerList) {
	computeScore := func(l *peerList) int { return l.commonLength - l.askedCount }
	for _, l := range w.lists {
		if l.askedCount < len(l.peers) && (best == nil || computeScore(l) > computeScore(best)) {
			best = l
		}
	}
	return best
}

// askNextPeers sends the next requests, or ends the walk.
func (w *walk) askNextPeers() {
	l := w.chooseList()
	if l == nil && w.outstandingCount > 0 && w.stallCount < maxWalkStalls/2 {
		w.awaitReplies(walkTimeout)
		return
	}
	if l == nil || w.stallCount >= maxWalkStalls || w.sentCount >= maxWalkRequests {
		w.fallBack()
		return
	}
	width, timeout := w.walkWidth, walkTimeout
	if width == 1 {
		// In a large burst, a needless request costs a NAT mapping.
		timeout += walkTimeout / 2
	}
	if !l.isOwner {
		width = w.getHopWidth()
	}
	if l.group != nil {
		if rtt := w.getRTT(l.group, l.peers[l.askedCount]); rtt != 0 && (rtt < nearRTT || width == 1) {
			width, timeout = 1, rpc.AddTimeoutMargin(rtt)
		}
	}
	w.closestLength = l.commonLength
	w.awaitReplies(timeout)
	if l.commonLength < 0 {
		w.askBootstrapPeers(l, width)
		return
	}
	for _, peer := range l.takePeers(width) {
		w.askPeer(l, peer)
	}
}

func (l *peerList) takePeers(count int) []int {
	taken := l.peers[l.askedCount:min(l.askedCount+count, len(l.peers))]
	l.askedCount += len(taken)
	return taken
}

// fallBack ends the walk, and continues its search with proofs.
func (w *walk) fallBack() {
	if !w.hasFallenBack {
		w.hasFallenBack, w.needsWalk = true, false
		w.startFirstHop()
	}
}

// awaitReplies takes the next step after timeout, unless a reply leads to one sooner.
func (w *walk) awaitReplies(timeout time.Duration) {
	w.cancelHedge.Stop()
	if !env.IsRecent(w.contactedAt, w.env.Now(), recentSuccessAge) {
		// If no walk gets replies, the cause is not the choice of peers.
		timeout <<= w.stallCount / 2
	}
	w.cancelHedge = w.env.After(timeout+2*w.getQueueDelay(), func() {
		w.trace.emit(TraceTimeout, identity.ID{}, "no referral")
		w.stallCount++
		w.takeNextStep()
	})
}

func (w *walk) takeNextStep() {
	if w.isFetching = len(w.sources) > 0 && w.stallCount < maxWalkStalls; w.isFetching {
		w.fetchRoute()
	} else {
		w.askNextPeers()
	}
}

func (w *walk) askPeer(l *peerList, peer int) {
	if l.group == nil {
		w.requestReferral(ring.Contact{ID: l.monitors[peer].ID, Address: l.monitors[peer].Address}, func(bool) {}, l)
		return
	}
	w.requestReferral(l.group.config.Contact(peer), func(isHelpful bool) {
		countOutcome(&l.group.stats[peer].failureCount, isHelpful)
		w.saveRTT(l.group, peer)
	}, l)
}

// requestReferral asks a peer of l, and tells onOutcome whether its answer was progress.
func (w *walk) requestReferral(contact ring.Contact, onOutcome func(isHelpful bool), l *peerList) {
	w.trace.emit(TraceRoute, contact.ID, "request referral from %s", contact.Address)
	request := &message.ReferralRequest{Target: w.key.Prefix(ring.MaxDepth), MonitorCount: uint8(max(w.walkWidth+spareMonitorCount, minMonitorCount))}
	options := rpc.CallOptions{Timeout: routeTimeout, Once: true}
	if !l.isOwner {
		options.ReplySize = monitorSize * int(request.MonitorCount+1)
	}
	sentAt := w.env.Now()
	w.sentCount, w.outstandingCount = w.sentCount+1, w.outstandingCount+1
	rpc.Call(w.transport, contact, request, options, func(referral *message.Referral, err error) {
		if err == nil {
			w.addContactRTT(w.env.Now() - sentAt)
		}
		w.outstandingCount--
		onOutcome(err == nil && (referral.HasRoute || int(referral.Prefix.CommonLength(request.Target)) > l.commonLength))
		if err == nil && !w.isDone && !w.hasFallenBack {
			w.addReferral(contact, referral)
		}
	})
}

func (w *walk) addReferral(from ring.Contact, referral *message.Referral) {
	added := &peerList{
		commonLength: int(referral.Prefix.CommonLength(w.key.Prefix(ring.MaxDepth))), isOwner: referral.Prefix.Contains(w.key),
		monitors: referral.Monitors,
	}
	for index, monitor := range referral.Monitors {
		isNew := !slices.ContainsFunc(w.lists, func(l *peerList) bool { return slices.Contains(l.monitors, monitor) })
		if isNew && rpc.IsInScope(from.Address.Addr(), monitor.Address.Addr()) {
			added.peers = append(added.peers, index)
		}
	}
	w.lists = append(w.lists, added)
	if referral.HasRoute {
		w.sources = append(w.sources, from)
		if referral.IsHot {
			w.hotSourceCount++
		}
	}
	isProgress := referral.HasRoute || len(added.peers) > 0 && added.commonLength > w.closestLength
	if !w.isFetching && (isProgress || w.outstandingCount == 0 || w.walkWidth == 1) {
		w.trace.emit(TraceRoute, from.ID, "hop to %s", referral.Prefix)
		w.takeNextStep()
	}
}

// fetchRoute asks the first source for the route. A route to the key ends the search.
func (w *walk) fetchRoute() {
	source := w.sources[0]
	w.sources = w.sources[1:]
	w.sentCount++
	requestNumber := w.sentCount
	w.awaitReplies(rpc.AddTimeoutMargin(cmp.Or(w.transport.GetLink(source.ID).RTT, walkTimeout)) + rpc.TimeoutMargin)
	if w.onSource != nil && w.hotSourceCount > 0 {
		w.queryBeforeFetch(source)
		return
	}
	w.trace.emit(TraceRoute, source.ID, "request route from %s", source.Address)
	w.fetch(source, w.key, nil, func(found *route, err error) {
		switch {
		case w.baseline != nil && !w.isDone && (found == w.baseline || errors.Is(err, errNoBetterRoute)):
			w.fallBack()
		case err == nil && found.config.Prefix.Contains(w.key):
			if slot := found.config.FindSlot(source.ID); slot >= 0 {
				found.stats[slot].hasForwarded = true
			}
			w.finishSatisfiedSearches(found.config.Prefix, true)
		case !w.isDone && !w.hasFallenBack && w.sentCount == requestNumber:
			w.takeNextStep()
		}
	})
	if w.onSource != nil {
		w.onSource(source, func(bool) {})
		w.onSource = nil
	}
}
