package rounds

import (
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// A missing result adds 1 to the score of a leader, one that needed a repetition lossWeight, and a timely one multiplies it
	// by scoreDecay. From suspectScore, the leader is suspected if a local round confirms the delay.
	lossWeight, scoreDecay, suspectScore = 0.25, 31.0 / 32, 1
	// A suspicion lasts minSuspicion, and four times as long at each repetition. A repetition is forgiven after maxSuspicion.
	minSuspicion, maxSuspicion = time.Minute, 30 * time.Minute
	maxSuspicionCount          = 3
)

// distrust orders the candidates for a leader. A single accusation may come from a faulty monitor.
type distrust uint8

const (
	trusted distrust = iota
	accusedOnce
	suspected
)

// leaderState is what an entry has observed of one leader.
type leaderState struct {
	score float64
	// lateAt is the time of the latest failure. The reads that were relayed before it fail together, and count once.
	lateAt time.Duration
	// suspectedUntil follows a local observation. suspicionCount also counts accusations, of which the last ends at clearedAt.
	suspectedUntil, clearedAt          time.Duration
	suspicionCount                     int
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
	if credible == monitors {
		return levels
	}
	return s.countAccusations(config, credible)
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
			levels[accused] = min(levels[accused]+1, suspected)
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
	for slot := range config.Monitors().All() {
		if config.Members[slot].ID != s.transport.Self() {
			s.transport.Send(config.Contact(slot), &message.Accusation{Ref: config.Ref, Leader: r.leader, Seconds: uint16(duration.Seconds())})
		}
	}
}

func (s *Server) handleAccusation(request *rpc.Request, m *message.Accusation) {
	config := s.voter.SelectConfig(m.Ref.Prefix.FirstKey(), m.Ref)
	if config == nil || config.FindSlot(request.From) < 0 || config.FindSlot(m.Leader) < 0 {
		return
	}
	now, duration := s.env.Now(), min(time.Duration(m.Seconds)*time.Second, maxSuspicion)
	s.openPeer(request.From).accusation = accusation{m.Leader, now + duration}
	s.openPeer(m.Leader).asLeader.noteSuspicion(now, duration)
}
