package rounds

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// A missing result adds 1 to the score of a leader, one that needed a repetition lossWeight, and a timely one multiplies it
	// by scoreDecay. From suspectScore, the leader is suspected if a local round confirms the delay.
	lossWeight, scoreDecay, suspectScore = 0.25, 31.0 / 32, 1
	// A suspicion lasts minSuspicion, and four times as long at each repetition. A repetition is forgiven after maxSuspicion.
	minSuspicion, maxSuspicion = time.Minute, 30 * time.Minute
	maxSuspicionCount          = 3
	// minFastMonitors exceeds the colluders among the monitors of most groups.
	minFastMonitors = 5
	// A congested monitor tells the others once in congestionInterval, and they believe it for congestionLifetime.
	congestionInterval, congestionLifetime = 8 * time.Second, 20 * time.Second
)

// distrust orders the candidates for a leader. A single accusation may come from a faulty monitor.
type distrust uint8

const (
	trusted distrust = iota
	accusedOnce
	// congested is the level of a monitor that has accused itself.
	congested
	suspected
)

func (d distrust) addAccusation() distrust {
	if d == trusted {
		return accusedOnce
	}
	return suspected
}

// leaderState is what an entry has observed of one leader.
type leaderState struct {
	score float64
	// lateAt is the time of the latest failure. The reads that were relayed before it fail together, and count once.
	lateAt time.Duration
	// suspectedUntil follows a local observation. suspicionCount also counts accusations, of which the last ends at clearedAt.
	suspectedUntil, clearedAt          time.Duration
	suspicionCount                     int
	congestedUntil                     time.Duration
	shares                             message.Shares
	advertisedAt, pingedAt, repeatedAt time.Duration
}

// accusation is the latest message.Accusation of one monitor. Each has one, so faulty monitors can displace only as many leaders.
type accusation struct {
	accused identity.ID
	until   time.Duration
}

// rateCandidates returns the distrust of each slot of config. A suspected monitor has no say, so it cannot retaliate.
func (s *Server) rateCandidates(config *ring.Config) [ring.MaxGroupSize]distrust {
	monitors := config.Monitors()
	levels, credible := s.countAccusations(config, monitors), monitors
	for slot := range monitors.All() {
		if levels[slot] == suspected {
			credible = credible.Without(slot)
		}
	}
	if credible != monitors {
		levels = s.countAccusations(config, credible)
	}
	for slot := range monitors.All() {
		if state, _ := s.peers.Peek(config.Members[slot].ID); state != nil && s.env.Now() < state.asLeader.congestedUntil {
			levels[slot] = max(levels[slot], congested)
		}
	}
	return levels
}

// isDispensable reports whether the local link is congested while those of minFastMonitors others are not. Under a general overload, nobody is.
func (s *Server) isDispensable(config *ring.Config) bool {
	if !s.transport.IsLinkCongested() {
		return false
	}
	levels, fastCount := s.rateCandidates(config), 0
	for slot := range config.Monitors().All() {
		if levels[slot] < congested {
			fastCount++
		}
	}
	return fastCount >= minFastMonitors
}

// announceCongestion makes the monitors of config pass over the local peer while its link is congested. Each of its rounds would
// have that delay three times, and fill the uplink that its own lookups need.
func (s *Server) announceCongestion(config *ring.Config) {
	announcedAt, _ := s.announcements.Get(config.Ref)
	if !s.transport.IsLinkCongested() || !env.TryStartInterval(s.env, &announcedAt, congestionInterval) {
		return
	}
	s.announcements.Add(config.Ref, announcedAt)
	s.openPeer(s.transport.Self()).asLeader.congestedUntil = s.env.Now() + congestionLifetime
	s.sendAccusation(config, s.transport.Self(), congestionLifetime)
}

// countAccusations combines the local suspicions with the accusations of the monitors in accusers.
func (s *Server) countAccusations(config *ring.Config, accusers ring.Slots) (levels [ring.MaxGroupSize]distrust) {
	now := s.env.Now()
	for slot := range config.Monitors().All() {
		state, _ := s.peers.Peek(config.Members[slot].ID)
		if state == nil {
			continue
		}
		if now < state.asLeader.suspectedUntil {
			levels[slot] = suspected
		}
		if now >= state.accusation.until || !accusers.Has(slot) {
			continue
		}
		if accused := config.FindSlot(state.accusation.accused); accused >= 0 {
			levels[accused] = levels[accused].addAccusation()
		}
	}
	return levels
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
		s.suspectLeader(r, state.computeSuspicion(s.env.Now()))
	}
}

func (l *leaderState) computeSuspicion(now time.Duration) time.Duration {
	return ratelimit.ComputeBackoff(minSuspicion, maxSuspicion, 2*l.countSuspicions(now))
}

func (l *leaderState) countSuspicions(now time.Duration) int {
	if now < l.clearedAt {
		return max(l.suspicionCount-1, 0)
	}
	return max(l.suspicionCount-int((now-l.clearedAt)/maxSuspicion), 0)
}

func (l *leaderState) noteSuspicion(now, duration time.Duration) {
	l.suspicionCount, l.clearedAt = min(l.countSuspicions(now)+1, maxSuspicionCount), max(l.clearedAt, now+duration)
}

// suspectLeader passes over the leader of r for duration. It tells the other monitors, because entries that disagree
// cause a round at each of their leaders.
func (s *Server) suspectLeader(r *relay, duration time.Duration) {
	state, now, config := &s.openPeer(r.leader).asLeader, s.env.Now(), r.read.config
	if now+duration <= state.suspectedUntil+minSuspicion && now < state.suspectedUntil {
		return
	}
	isKnown := now+duration/2 < state.clearedAt && now >= state.suspectedUntil && s.rateCandidates(config)[r.slot] == suspected
	state.noteSuspicion(now, duration)
	state.suspectedUntil, state.score = now+duration, suspectScore/2.0
	if isKnown {
		return
	}
	own := &s.openPeer(s.transport.Self()).accusation
	if former := &s.openPeer(own.accused).asLeader; own.accused != r.leader && former.suspectedUntil <= now+minSuspicion {
		// The others forget the former accusation, which was probably chance.
		former.suspectedUntil = 0
	}
	*own = accusation{r.leader, now + duration}
	s.sendAccusation(config, r.leader, duration)
}

func (s *Server) sendAccusation(config *ring.Config, leader identity.ID, duration time.Duration) {
	for slot := range config.Monitors().All() {
		if config.Members[slot].ID != s.transport.Self() {
			s.transport.Send(config.Contact(slot), &message.Accusation{Ref: config.Ref, Leader: leader, Seconds: uint16(duration.Seconds())})
		}
	}
}

func (s *Server) handleAccusation(request *rpc.Request, m *message.Accusation) {
	config := s.voter.SelectConfig(m.Ref.Prefix.FirstKey(), m.Ref)
	if config == nil || config.FindSlot(request.From) < 0 || config.FindSlot(m.Leader) < 0 {
		return
	}
	now, duration := s.env.Now(), min(time.Duration(m.Seconds)*time.Second, maxSuspicion)
	if m.Leader == request.From {
		s.openPeer(m.Leader).asLeader.congestedUntil = now + duration
		return
	}
	s.openPeer(request.From).accusation = accusation{m.Leader, now + duration}
	s.openPeer(m.Leader).asLeader.noteSuspicion(now, duration)
}
