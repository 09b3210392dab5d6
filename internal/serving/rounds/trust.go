package rounds

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// A missing result adds 1 to the score of a leader, one that needed a repetition lossWeight, and a timely one multiplies it
	// by scoreDecay. From suspectScore, the leader is suspected for suspicionTime if a local round confirms the delay.
	lossWeight, scoreDecay, suspectScore = 0.25, 31.0 / 32, 1
	suspicionTime                        = 20 * time.Minute
	// wholeAccusation is the weight that each monitor divides among the leaders that it accuses. Faulty monitors are a
	// minority, so they cannot put more weight on each honest leader than the honest ones put on each of them.
	wholeAccusation = 840
	// A monitor with convictionWeight against it leads only if all others have more.
	convictionWeight = 2 * wholeAccusation
	// A monitor repeats a new accusation after firstRepetition, and then once in repetitionInterval.
	firstRepetition, repetitionInterval = time.Second, 2 * time.Minute
	// An overloaded monitor accuses itself for overloadTime. Its processor is overloaded from highUtilization, if that exceeds
	// the median member's by overloadMargin.
	overloadTime, overloadMargin = 45 * time.Second, 0.15
)

// leaderState is what an entry has observed of one leader.
type leaderState struct {
	score float64
	// lateAt is the time of the latest failure. The reads that were relayed before it fail together, and count once.
	lateAt                             time.Duration
	suspectedUntil                     time.Duration
	share                              uint8
	advertisedAt, pingedAt, repeatedAt time.Duration
}

// accusation is the latest message.Accusation of one monitor, which arrived at receivedAt. leaders omits that monitor.
type accusation struct {
	leaders      []identity.ID
	isOverloaded bool
	receivedAt   time.Duration
}

// announcement is the latest message.Accusation of the local peer in one configuration, and the time to repeat it.
type announcement struct {
	leaders ring.Slots
	dueAt   time.Duration
}

// weights holds the weight of the accusations against each slot.
type weights [ring.MaxGroupSize]int

// rateCandidates sums the accusations in config. The local suspicions count no more than those of others, because entries
// that disagree cause a round at each of their leaders. A convicted monitor has no say, so it cannot retaliate.
func (s *Server) rateCandidates(config *ring.Config) weights {
	monitors := config.Monitors()
	if self := config.FindSlot(s.transport.Self()); self >= 0 {
		// Rows also name former monitors.
		monitors = monitors.With(self)
	}
	distrust, credible := s.sumAccusations(config, monitors), monitors
	for slot := range monitors.All() {
		if distrust[slot] >= convictionWeight {
			credible = credible.Without(slot)
		}
	}
	if credible == monitors {
		return distrust
	}
	return s.sumAccusations(config, credible)
}

func (s *Server) sumAccusations(config *ring.Config, accusers ring.Slots) (distrust weights) {
	for slot := range (config.Monitors() | accusers).All() {
		latest := s.findAccusation(config.Members[slot].ID)
		if latest.isOverloaded {
			distrust[slot] += wholeAccusation
		}
		for _, id := range latest.leaders {
			if accused := config.FindSlot(id); accused >= 0 && accusers.Has(slot) {
				distrust[accused] += wholeAccusation / len(latest.leaders)
			}
		}
	}
	return distrust
}

// findAccusation returns the valid accusation of accuser, or the zero value.
func (s *Server) findAccusation(accuser identity.ID) accusation {
	if state, _ := s.peers.Peek(accuser); state != nil && env.IsRecent(state.accusation.receivedAt, s.env.Now(), suspicionTime) {
		return state.accusation
	}
	return accusation{}
}

// isDispensable reports whether the local link is congested while most monitors of config are not overloaded.
func (s *Server) isDispensable(config *ring.Config) bool {
	if !s.transport.IsLinkCongested() {
		return false
	}
	overloadedCount := 0
	for slot := range config.Monitors().All() {
		if s.findAccusation(config.Members[slot].ID).isOverloaded {
			overloadedCount++
		}
	}
	return 2*overloadedCount <= config.Monitors().Count()
}

// checkOverload makes the local peer suspect itself while its link is congested, or while it leads on an overloaded
// processor. Each of its rounds would have that delay three times.
func (s *Server) checkOverload(isLeading bool) {
	isBusy := isLeading && s.env.GetProcessorUtilization() >= max(highUtilization, s.getGroupUtilization()+overloadMargin)
	if isBusy || s.transport.IsLinkCongested() {
		s.openPeer(s.transport.Self()).asLeader.suspectedUntil = s.env.Now() + overloadTime
	}
}

// listSuspects returns the monitors of config that the local peer accuses.
func (s *Server) listSuspects(config *ring.Config) (suspects ring.Slots) {
	for slot := range config.Monitors().All() {
		if state, _ := s.peers.Peek(config.Members[slot].ID); state != nil && s.env.Now() < state.asLeader.suspectedUntil {
			suspects = suspects.With(slot)
		}
	}
	return suspects
}

// announceAccusation sends the local suspects to the possible entries of config if they have changed, or a repetition is due.
func (s *Server) announceAccusation(config *ring.Config) {
	now, self := s.env.Now(), s.transport.Self()
	latest, _ := s.announcements.Get(config.Ref)
	m := &message.Accusation{Ref: config.Ref, Leaders: s.listSuspects(config)}
	if m.Leaders == latest.leaders && (now < latest.dueAt || m.Leaders == 0) {
		return
	}
	s.storeAccusation(config, self, m.Leaders)
	interval := repetitionInterval
	if m.Leaders != latest.leaders {
		interval = firstRepetition
	}
	s.announcements.Add(config.Ref, announcement{m.Leaders, now + interval})
	for slot := range (config.Monitors() | config.Reachable()).All() {
		if config.Members[slot].ID != self {
			s.transport.Send(config.Contact(slot), m)
		}
	}
}

func (s *Server) handleAccusation(request *rpc.Request, m *message.Accusation) {
	config := s.voter.SelectConfig(m.Ref.Prefix.FirstKey(), m.Ref)
	if config != nil && config.Ref == m.Ref && config.FindSlot(request.From) >= 0 {
		s.storeAccusation(config, request.From, m.Leaders&config.Monitors())
	}
}

func (s *Server) storeAccusation(config *ring.Config, accuser identity.ID, leaders ring.Slots) {
	stored := accusation{receivedAt: s.env.Now()}
	for slot := range leaders.All() {
		if id := config.Members[slot].ID; id == accuser {
			stored.isOverloaded = true
		} else {
			stored.leaders = append(stored.leaders, id)
		}
	}
	s.openPeer(accuser).accusation = stored
}

func (s *Server) countFailure(r *relay, weight float64) *leaderState {
	state := &s.openPeer(r.leader).asLeader
	if r.sentAt >= state.lateAt {
		state.score, state.lateAt = state.score+weight, s.env.Now()
	}
	return state
}

// judgeLeader compares a late relay with a local round that took roundTime.
func (s *Server) judgeLeader(r *relay, roundTime time.Duration, isComplete bool) {
	state := &s.openPeer(r.leader).asLeader
	switch {
	case !r.isLate:
	case !isComplete || r.answeredAt != 0 && r.answeredAt <= s.computeDueTime(r, roundTime):
		state.score = max(state.score-1, 0)
	case state.score >= suspectScore:
		s.suspectLeader(r)
	}
}

func (s *Server) suspectLeader(r *relay) {
	state := &s.openPeer(r.leader).asLeader
	state.suspectedUntil, state.score = s.env.Now()+suspicionTime, suspectScore/2.0
	s.announceAccusation(r.read.config)
}
