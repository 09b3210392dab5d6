package rounds

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// minRoundAllowance is the time that an entry allows a leader for one round, unless its own take longer.
	minRoundAllowance = 240 * time.Millisecond
	// A leader can inflate its round-trip time, so these limit what an entry believes for a near and for a pooled read.
	maxNearRTT, maxPooledRTT = 200 * time.Millisecond, 400 * time.Millisecond
	pingInterval             = 10 * time.Second
	// A missing result adds 1 to the score of a leader, one that needed a repetition lossWeight, and a timely one multiplies it
	// by scoreDecay. From suspectScore, the leader is suspected if a local round confirms the delay.
	lossWeight, scoreDecay, suspectScore = 0.25, 31.0 / 32, 1
	// A suspicion lasts minSuspicion, and four times as long at each repetition. A repetition is forgiven after maxSuspicion.
	minSuspicion, maxSuspicion = time.Minute, 30 * time.Minute
	// shareLifetime is how long an entry believes the share that a leader has advertised.
	shareLifetime = 4 * time.Second
	// failureMemory is how long a local round without a quorum excuses the same result of a leader.
	failureMemory = 10 * time.Second
)

// leaderState is what an entry has observed of one leader.
type leaderState struct {
	score float64
	// lateAt is the time of the latest failure. The reads that were relayed before it fail together, and count once.
	lateAt                 time.Duration
	suspectedUntil         time.Duration
	suspicionCount         int
	share                  uint8
	advertisedAt, pingedAt time.Duration
}

// relay is the request of an entry to a leader for one read.
type relay struct {
	relayKey
	read     *servedRead
	slot     int
	isPooled bool
	// roundDueAt is when the result would arrive if the round took no time. answeredAt is when a complete one did, or zero.
	sentAt, roundDueAt, answeredAt       time.Duration
	isRepeated, isLate, hasPartialResult bool
	cancelTimeout                        env.Cancel
}

type relayKey struct {
	leader identity.ID
	id     message.ShortID
}

func (s *Server) isSuitableLeader(read *servedRead, id identity.ID) bool {
	state, now := &s.openPeer(id).asLeader, s.env.Now()
	return now >= state.suspectedUntil && (!env.IsRecent(state.advertisedAt, now, shareLifetime) || isInShare(read, id, state.share))
}

func (s *Server) relayRead(read *servedRead, slot int, isPooled bool) {
	leader, now := read.config.Contact(slot), s.env.Now()
	r := &relay{relayKey: relayKey{leader.ID, message.ShortID(read.id[:])}, read: read, slot: slot, isPooled: isPooled, sentAt: now}
	s.sendRelay(r)
	rtt := s.estimateLeaderRTT(leader, isPooled)
	r.roundDueAt = now + rtt + s.transport.GetQueueDelay()
	if isPooled {
		r.roundDueAt += MaxHold
	}
	timeout := r.roundDueAt - now + computeAllowance(s.load.roundTime) + 2*fanout.ComputeLoadExtension(s.transport)
	r.cancelTimeout = s.env.After(timeout, func() { s.repeatRelay(r, rtt) })
	read.relay, s.relayed[r.relayKey] = r, r
}

// repeatRelay makes a leader whose result was lost send it again. The leader is late only if a third member answers a ping
// in the meantime, or else the cause is a queue that a further round would prolong.
func (s *Server) repeatRelay(r *relay, rtt time.Duration) {
	config, sentAt := r.read.config, s.env.Now()
	s.sendRelay(r)
	r.isRepeated = true
	awaitResult := func(pingTime time.Duration) {
		dueAt := sentAt + max(rpc.AddTimeoutMargin(rtt), 2*pingTime) + fanout.ComputeLoadExtension(s.transport)
		r.cancelTimeout = s.env.After(max(dueAt-s.env.Now(), 0), func() { s.handleFailure(r, 1) })
	}
	others := slices.DeleteFunc(slices.Collect(config.Monitors().Without(r.slot).All()), func(slot int) bool { return config.Members[slot].ID == s.transport.Self() })
	if len(others) == 0 {
		awaitResult(0)
		return
	}
	witness := config.Contact(others[s.env.Random().IntN(len(others))])
	r.cancelTimeout = s.transport.Call(witness, &message.Ping{}, rpc.CallOptions{Once: true}, func(_ message.Message, err error) {
		if err == nil {
			awaitResult(s.env.Now() - sentAt)
		}
	})
}

func (s *Server) sendRelay(r *relay) {
	read := r.read
	s.transport.Send(read.config.Contact(r.slot), &message.RelayedRead{ReadSubject: read.ReadSubject, Ref: read.config.Ref, IsPooled: r.isPooled})
}

// estimateLeaderRTT returns the longest round trip to leader that is excusable, and measures it if it is unknown.
func (s *Server) estimateLeaderRTT(leader ring.Contact, isPooled bool) time.Duration {
	limit := maxNearRTT
	if isPooled {
		limit = maxPooledRTT
	}
	rtt := s.transport.GetLink(leader.ID).RTT
	if rtt == 0 && env.TryStartInterval(s.env, &s.openPeer(leader.ID).asLeader.pingedAt, pingInterval) {
		s.transport.Call(leader, &message.Ping{}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
	}
	return min(cmp.Or(rtt, limit), limit)
}

func computeAllowance(roundTime time.Duration) time.Duration {
	return max(minRoundAllowance, rpc.AddTimeoutMargin(roundTime)+rpc.TimeoutMargin)
}

func (s *Server) endRelay(r *relay) {
	if r != nil && s.relayed[r.relayKey] == r {
		r.cancelTimeout.Stop()
		delete(s.relayed, r.relayKey)
	}
}

func (s *Server) handleRelayedResults(request *rpc.Request, m *message.RelayedResults) {
	for _, answer := range m.Results {
		r := s.relayed[relayKey{request.From, answer.ID}]
		if r == nil {
			continue
		}
		state := &s.openPeer(request.From).asLeader
		state.share, state.advertisedAt = m.Share, s.env.Now()
		if answer.Result == nil {
			s.handleDecline(r)
		} else {
			s.handleResult(r, answer.Result)
		}
	}
}

// handleDecline chooses the next candidate. An honest leader declines at once.
func (s *Server) handleDecline(r *relay) {
	read := r.read
	s.endRelay(r)
	read.declined = read.declined.With(r.slot)
	limit := r.roundDueAt + rpc.AssumedRTT + fanout.ComputeLoadExtension(s.transport)
	if r.isPooled {
		limit -= MaxHold
	}
	switch {
	case s.env.Now() > limit:
		s.handleFailure(r, 1)
	case !read.isLed:
		s.routeRead(read)
	}
}

// handleResult passes on the result of a leader. One without a quorum counts as a failure, unless the group lacks members.
func (s *Server) handleResult(r *relay, result *message.ReadResult) {
	read := r.read
	switch {
	case s.isCompleteResult(read, result):
		r.answeredAt = s.env.Now()
		s.rateResult(r)
		if s.endRelay(r); read.result == nil {
			read.supplier = r
			s.deliverResult(read, result, true)
		}
	case r.hasPartialResult:
	case env.IsRecent(s.load.failedAt, s.env.Now(), failureMemory):
		r.hasPartialResult = true
		r.cancelTimeout.Stop()
		s.deliverResult(read, result, false)
	default:
		r.hasPartialResult = true
		s.deliverResult(read, result, false)
		r.cancelTimeout.Stop()
		s.handleFailure(r, 2*lossWeight)
	}
}

// rateResult updates the score of a leader that has delivered. If too many results need a repetition, a local round
// shows whether any leader could be faster.
func (s *Server) rateResult(r *relay) {
	switch {
	case r.isLate:
	case !r.isRepeated:
		s.openPeer(r.leader).asLeader.score *= scoreDecay
	case s.countFailure(r, lossWeight).score >= suspectScore:
		r.isLate = true
		s.leadRead(r.read, 0)
	}
}

// isCompleteResult reports whether result would decide read if its votes are authentic.
func (s *Server) isCompleteResult(read *servedRead, result *message.ReadResult) bool {
	if len(result.Base) != len(read.Keys) {
		return false
	}
	useful := listUseful(read, result, s.castVotes(&read.ReadSubject, read.config.Ref))
	return (useful & result.Proof.Voters).Count() >= read.config.Quorum()
}

// handleFailure starts a local round once the leader has reached suspectScore. That round also shows whether the members are the cause.
func (s *Server) handleFailure(r *relay, weight float64) {
	if r.isLate {
		return
	}
	r.isLate = true
	if state := s.countFailure(r, weight); r.read.result == nil && state.score >= suspectScore {
		s.leadRead(r.read, 0)
	}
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
	case !isComplete || r.answeredAt != 0 && r.answeredAt <= r.roundDueAt+computeAllowance(roundTime):
		state.score = max(state.score-1, 0)
	case state.score >= suspectScore:
		s.suspectLeader(state)
	}
}

func (s *Server) suspectLeader(state *leaderState) {
	now := s.env.Now()
	if now < state.suspectedUntil {
		return
	}
	state.suspicionCount = max(state.suspicionCount-int((now-state.suspectedUntil)/maxSuspicion), 0)
	duration := ratelimit.ComputeBackoff(minSuspicion, maxSuspicion, 2*state.suspicionCount)
	state.suspectedUntil, state.suspicionCount = now+env.AddJitter(s.env, duration), min(state.suspicionCount+1, 5)
	state.score = suspectScore / 2.0
}
