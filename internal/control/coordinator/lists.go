package coordinator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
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
)

// listing is the candidate list of a group and its schedule.
type listing struct {
	// list has no Candidates. They are in candidates, which shares the contacts of the registry.
	list       *ring.CandidateList
	candidates []*ring.Contact
	// listUsage is replaced with each list, so that a late result of a check changes nothing.
	*listUsage
	// usableLists holds the lists with sources, the latest first, from which the next configuration may take members.
	usableLists []*listUsage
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
	countPeers := sync.OnceValue(s.countPeers)
	due := slices.DeleteFunc(slices.Clone(s.groups), func(g *group) bool {
		return !s.mayBuildList(g) || !s.isListDue(g) && !s.needsRenewal(g, countPeers)
	})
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
		return isDepleted || g.isShrinkPostponed || g.health.diagnosis.Health == HealthUnavailable
	}
	return isDepleted && g.config().ListNumber >= g.list.Number
}

// postponeAfterRemoteList postpones the next list of g if its configuration next has used one of another supervisor. So a takeover
// keeps the schedule, and two signers together end no more terms than one.
func (s *Supervisor) postponeAfterRemoteList(g *group, next *ring.Config) {
	if !s.isAlone() && next.ListNumber > g.config().ListNumber && (g.list == nil || next.ListNumber > g.list.Number) {
		g.list, g.candidates, g.listUsage = nil, nil, new(listUsage)
		g.nextListAt = s.env.Now() + env.AddJitter(s.env, s.network.Timing.ListInterval)
	}
}

// mayBuildList reports whether the supervisor may start a build for g now.
func (s *Supervisor) mayBuildList(g *group) bool {
	minAge := min(s.network.Timing.Heartbeat, s.network.Timing.ListInterval) / 4
	return !g.isBuilding && !env.IsRecent(g.builtAt, s.env.Now(), minAge) && s.maySignList(g)
}

// awaitsListUse reports whether g has a recent list that no configuration has used yet.
func (s *Supervisor) awaitsListUse(g *group) bool {
	isUnused := g.list != nil && g.hasCurrentOrder() && g.list.Number > g.config().ListNumber
	return isUnused && s.env.Now()-g.builtAt < unusedListHeartbeats*s.network.Timing.Heartbeat
}

// isListDue reports whether g needs a list, whoever is in it. That depends only on time and proven configurations, never on a request.
func (s *Supervisor) isListDue(g *group) bool {
	switch {
	case s.awaitsListUse(g):
		return false
	case s.env.Now() >= g.nextListAt, isListUrgent(g):
		return true
	case g.list == nil:
		return g.order != ring.ResizeNone && !s.isAlone()
	default:
		return !g.hasCurrentOrder() || g.config().ListNumber > g.list.Number
	}
}

func (s *Supervisor) buildList(g *group) {
	g.isBuilding = true
	s.buildCount++
	startedAt, isDue := s.env.Now(), s.isListDue(g)
	s.drawListSample(g, func(drawn sample) {
		isShort := drawn.countRegularPeers() < g.config().Size()
		if probe := g.health.lastProbe; isShort && probe != nil && probe.lacksSurvivors() {
			// The group is lost or cut off. Lists would only rotate a large ring onto the few peers that the supervisor reaches.
			drawn.contacts, drawn.spareCount = nil, 0
		}
		if isShort && len(drawn.contacts) > 0 && g.list == nil {
			s.fetchFormerCandidates(g, func() { s.finishList(g, drawn, startedAt, isDue) })
		} else {
			s.finishList(g, drawn, startedAt, isDue)
		}
	})
}

// finishList ends the build for g, and signs a list of drawn unless that sample is unusable. If no list isDue, it must be
// better than the current one.
func (s *Supervisor) finishList(g *group, drawn sample, startedAt time.Duration, isDue bool) {
	s.buildCount--
	g.isBuilding = false
	// A supervisor that misses most candidates while it reaches a quorum of the members is not cut off.
	hasCollapsed := s.isCollapse(drawn.drawnCount, drawn.answerCount) && (isDue || g.silent == nil || !g.hasQuorum)
	if !isDue && !hasCollapsed && !s.confirmsRenewal(g, drawn) {
		g.discardedAt = s.env.Now()
		return
	}
	g.builtAt = s.env.Now()
	if hasCollapsed {
		s.noteFailedSample(drawn.drawnCount - drawn.answerCount)
		return
	}
	if len(drawn.contacts) == 0 || !s.maySignList(g) || s.groups.find(g.prefix()) != g {
		return
	}
	s.recordSample(g, drawn)
	s.scheduleNextList(g, startedAt)
	s.signList(g, drawn)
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

func (s *Supervisor) signList(g *group, drawn sample) {
	regularCount := drawn.countRegularPeers()
	size := min(s.network.GroupSize, regularCount)
	number := g.firstListNumber
	if number == 0 || number != g.config().ListNumber || !s.isOwnListNumber(number) {
		number = s.allocateListNumber()
	}
	g.list = &ring.CandidateList{Prefix: g.prefix(), Number: number, Size: uint8(size), Resize: g.order}
	g.candidates = admission.ArrangeCandidates(drawn.contacts[:regularCount], size)
	g.listUsage = &listUsage{number: number, sample: g.candidates[:regularCount], sources: drawn.sources, spareCount: drawn.spareCount}
	if drawn.spareCount > 0 {
		spares := drawn.contacts[regularCount : len(drawn.contacts)-len(drawn.substitutes)]
		g.candidates, g.list.Substitutions = admission.AppendSubstitutes(append(g.candidates, spares...), drawn.substitutes)
		g.sample = drawn.contacts
	}
	g.rememberSources()
	s.extendReserve(g)
	if g.order == ring.ResizeNone && s.isSplitOverdue(g) {
		g.list.Resize = ring.ResizePrepare
	}
	signed := g.expandList()
	signed.Sign(s.network.ID, s.key)
	g.list.Signature = signed.Signature
	g.firstListNumber = 0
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
