package coordinator

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// maxPendingBuilds allows for builds that take ten seconds, because departed peers time out.
	maxPendingBuilds = 512
	// maxWaitingChallenges lasts for more than a tick. A longer queue would delay each round of every build.
	maxWaitingChallenges = 16384
	// unusedListHeartbeats is how long a group gets to use a list. A new one names other
	// candidates, so lists that come faster than learners copy would stop all changes.
	unusedListHeartbeats = 9
	// earlyRenewalCount is the number of replacements from one list after which it is renewed
	// early, before ring.Config.IsListExhausted stops writes. Colluders are too few to reach it.
	earlyRenewalCount = ring.MaxGroupSize * 3 / 8
	// sparesPerMissingPeer is the number of candidates beyond the group size for which a short list may lack one peer.
	sparesPerMissingPeer = 4
)

// listing is the candidate list of a group and its schedule.
type listing struct {
	// list has no Candidates. They are in candidates, which shares the contacts of the registry.
	list       *ring.CandidateList
	candidates []*ring.Contact
	// shortSample holds the peers of list if they are fewer than two full groups.
	shortSample []*ring.Contact
	// sizeAtExtension is the size that the group had when list was signed, if list names former candidates. Otherwise it is zero.
	sizeAtExtension int
	// firstListNumber is set for a configuration that the supervisor created. Its first list
	// has that number, and so ends no term.
	firstListNumber uint64

	isBuilding bool
	// builtAt is when the last build ended, with or without a list.
	builtAt, nextListAt time.Duration
}

// expandList returns the complete list, which is not nil.
func (l *listing) expandList() *ring.CandidateList {
	list := *l.list
	list.Candidates = make([]ring.Contact, len(l.candidates))
	for index, candidate := range l.candidates {
		list.Candidates[index] = *candidate
	}
	return &list
}

// hasCurrentOrder reports whether the list of g, which is not nil, carries its order.
func (g *group) hasCurrentOrder() bool {
	return g.list.Resize == g.order || g.list.Resize == ring.ResizePrepare && g.order == ring.ResizeNone
}

// staggerLists spreads the next lists over half an interval, the oldest first.
func (s *Supervisor) staggerLists() {
	window := min(s.network.Timing.ListInterval/2, time.Duration(len(s.groups))*maxTickInterval)
	compareAge := func(a, b *group) int { return cmp.Compare(a.config().ListNumber, b.config().ListNumber) }
	for rank, g := range slices.SortedStableFunc(slices.Values(s.groups), compareAge) {
		g.nextListAt = s.env.Now() + window*time.Duration(rank)/time.Duration(len(s.groups))
	}
}

// checkLists starts the builds that are due, the most overdue first.
func (s *Supervisor) checkLists() {
	s.adjustTaskRate()
	if env.IsRecent(s.refill.sampleFailedAt, s.env.Now(), failedSampleBackoff) {
		return
	}
	due := slices.DeleteFunc(slices.Clone(s.groups), func(g *group) bool { return g.isBuilding || !s.maySignList(g) || !s.isListDue(g) })
	slices.SortStableFunc(due, func(a, b *group) int { return cmp.Compare(a.nextListAt, b.nextListAt) })
	for _, g := range due {
		if s.buildCount < maxPendingBuilds && len(s.sampler.queue.waiting) < maxWaitingChallenges {
			s.buildList(g)
		}
	}
}

// maySignList reports whether the supervisor is the signer of g, or stands in for one with its saved leases.
func (s *Supervisor) maySignList(g *group) bool {
	if s.refill.isActive {
		return s.isRefillingFromSavedLeases() && g.signer == identity.ID{} && g.prober == s.key.ID() && isListUrgent(g)
	}
	return s.isSigner(g)
}

// isListUrgent reports whether g will soon refuse writes without a new list, or may lack one for its recovery, as after the
// revocation of a key.
func isListUrgent(g *group) bool {
	isDepleted := g.config().ReplacementCount >= earlyRenewalCount
	if g.list == nil {
		return isDepleted || g.health.diagnosis.Health == HealthUnavailable
	}
	return isDepleted && g.config().ListNumber >= g.list.Number
}

// postponeAfterRemoteList postpones the next list of g if its configuration next has used one of another supervisor. So a takeover
// keeps the schedule, and two signers together end no more terms than one.
func (s *Supervisor) postponeAfterRemoteList(g *group, next *ring.Config) {
	if !s.isAlone() && next.ListNumber > g.config().ListNumber && (g.list == nil || next.ListNumber > g.list.Number) {
		g.list, g.candidates, g.shortSample = nil, nil, nil
		g.nextListAt = s.env.Now() + env.AddJitter(s.env, s.network.Timing.ListInterval)
	}
}

// isListDue depends only on time, the registry and proven configurations, never on a request.
func (s *Supervisor) isListDue(g *group) bool {
	timing, config, now := s.network.Timing, g.config(), s.env.Now()
	age := now - g.builtAt
	switch {
	case g.builtAt != 0 && age < min(timing.Heartbeat, timing.ListInterval)/4:
		return false
	case g.list != nil && g.hasCurrentOrder() && g.list.Number > config.ListNumber && age < unusedListHeartbeats*timing.Heartbeat:
		return false
	case now >= g.nextListAt, isListUrgent(g):
		return true
	case g.list == nil:
		return g.order != ring.ResizeNone && !s.isAlone()
	case !g.hasCurrentOrder(), config.ListNumber > g.list.Number:
		return true
	case g.shortSample == nil:
		// The group must shrink if a census after the list has found too few peers.
		return s.registryCounts.PeerCount < int(g.list.Size) && age > s.network.Timing.Lease/censusesPerLease
	default:
		return s.isShortListStale(g, age)
	}
}

// isShortListStale reports whether the list of a small network is too large for the peers that remain,
// or lacks enough new peers to matter. Each list ends terms, so it costs an epoch and several copies.
func (s *Supervisor) isShortListStale(g *group, age time.Duration) bool {
	counts := s.countPeers()
	if counts.PeerCount < int(g.list.Size) {
		return true
	}
	isFull := int(g.list.Size) == s.network.GroupSize
	if isFull && age <= s.network.Timing.Heartbeat {
		return false
	}
	sampledCount, missingCount := len(g.shortSample), counts.EligibleCount-len(g.shortSample)
	if !s.network.IsSharded() {
		sampledCount, missingCount = s.registry.CompareSample(g.shortSample, s.env.Now())
	}
	return sparesPerMissingPeer*missingCount > max(0, sampledCount-s.network.GroupSize)
}

func (s *Supervisor) buildList(g *group) {
	g.isBuilding = true
	s.buildCount++
	startedAt := s.env.Now()
	s.drawSample(admission.CountListSamples(s.network.GroupSize), message.SampleForList, func(drawn sample) {
		isShort := len(drawn.contacts) < g.config().Size()
		if probe := g.health.lastProbe; isShort && probe != nil && probe.lacksSurvivors() {
			// The group is lost or cut off. Lists would only rotate a large ring onto the few peers that the supervisor reaches.
			drawn.contacts = nil
		}
		if isShort && len(drawn.contacts) > 0 && g.list == nil {
			s.fetchFormerCandidates(g, func() { s.finishList(g, drawn, startedAt) })
		} else {
			s.finishList(g, drawn, startedAt)
		}
	})
}

// finishList ends the build for g, and signs a list of drawn unless that sample is unusable.
func (s *Supervisor) finishList(g *group, drawn sample, startedAt time.Duration) {
	s.buildCount--
	g.isBuilding, g.builtAt = false, s.env.Now()
	if s.isCollapse(drawn.drawnCount, drawn.answerCount) {
		s.noteFailedSample(drawn.drawnCount - drawn.answerCount)
		return
	}
	if len(drawn.contacts) == 0 || !s.maySignList(g) || s.groups.find(g.prefix()) != g {
		return
	}
	s.recordSample(g, drawn.contacts)
	s.scheduleNextList(g, startedAt)
	s.signList(g, drawn.contacts)
	s.deliverList(g)
}

// scheduleNextList gives a group a random phase at its first list, which staggers the groups.
func (s *Supervisor) scheduleNextList(g *group, startedAt time.Duration) {
	interval := s.network.Timing.ListInterval
	if g.list == nil {
		g.nextListAt = startedAt + interval/4 + time.Duration(s.env.Random().Int64N(int64(interval)))
	} else {
		g.nextListAt = startedAt + env.AddJitter(s.env, interval)
	}
}

func (s *Supervisor) signList(g *group, contacts []*ring.Contact) {
	size := min(s.network.GroupSize, len(contacts))
	number := g.firstListNumber
	if number == 0 || number != g.config().ListNumber || !s.isOwnListNumber(number) {
		number = s.allocateListNumber()
	}
	g.list = &ring.CandidateList{Prefix: g.prefix(), Number: number, Size: uint8(size), Resize: g.order}
	g.candidates = admission.ArrangeCandidates(contacts, size)
	s.extendReserve(g)
	if g.order == ring.ResizeNone && s.isSplitOverdue(g) {
		g.list.Resize = ring.ResizePrepare
	}
	signed := g.expandList()
	signed.Sign(s.network.ID, s.key)
	g.list.Signature = signed.Signature
	g.firstListNumber, g.shortSample = 0, nil
	if len(contacts) < 2*s.network.GroupSize {
		g.shortSample = contacts
	}
	s.counters.Lists++
}

// allocateListNumber returns the calendar time in milliseconds, or more if the clock is behind
// a number that is already in use.
func (s *Supervisor) allocateListNumber() uint64 {
	s.lastListNumber = max(s.lastListNumber+1, uint64(max(0, s.env.WallTime().UnixMilli())))
	for !s.isOwnListNumber(s.lastListNumber) {
		s.lastListNumber++
	}
	s.writeState(listNumberStateName, wire.Func(s.codeListNumber))
	return s.lastListNumber
}

// isOwnListNumber keeps two supervisors from giving one number to different lists, on which a group could not agree.
func (s *Supervisor) isOwnListNumber(number uint64) bool {
	return s.isAlone() || number%ring.MaxSupervisors == uint64(max(0, s.getIndex()))
}
