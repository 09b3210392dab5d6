package registration

import (
	"errors"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// session is the registration with the supervisor that has index in the network. An update can give the index to another
// supervisor, which the session then meets at its next renewal, so that not all peers register at once.
type session struct {
	*Client
	index int
	// cancelStep cancels the one timer or call of the registration that is pending, and cancelOffer that of offerProofs.
	cancelStep, cancelOffer env.Cancel
	retryDelay              time.Duration
	// isIdle is set while the session is not needed.
	isIdle      bool
	requestedAt time.Duration
	// unansweredAt is when the latest puzzle request failed, or zero if it was answered.
	unansweredAt time.Duration
	failureCount int
	// puzzleIssuedAt identifies the latest registration that was sent.
	puzzleIssuedAt uint64
	expiresAt      time.Duration
	// source is the address at which the supervisor has last seen the peer.
	source netip.AddrPort
}

func (s *session) getSupervisor() ring.Contact { return s.network.GetSupervisor(s.index) }

// isNeeded reports whether the supervisor may be in the peer's shard. Supervisors can see a peer at different addresses.
// A paused peer calls them only to offer its proofs.
func (s *session) isNeeded() bool {
	if s.index >= s.network.CountSupervisors() || s.isPaused && len(s.options.Proofs()) == 0 {
		return false
	}
	return s.selectShard(s.latestSource).Has(s.index) || s.source.IsValid() && s.selectShard(s.source).Has(s.index)
}

// becomeIdle sends nothing until the next renewal would be due. An update may have changed the shard by then.
func (s *session) becomeIdle() {
	s.isIdle = true
	s.scheduleRenewal()
}

func (s *session) scheduleRenewal() {
	s.scheduleAttempt(env.AddJitter(s.env, s.network.Timing.Lease/renewalsPerLease))
}

// getTimeout grows with the retry delay after a failure, so that a path with a long queue ends the retries.
func (s *session) getTimeout() time.Duration {
	if s.failureCount == 0 {
		return callTimeout
	}
	return min(max(callTimeout, s.retryDelay/4), maxCallTimeout)
}

func (s *session) refresh() {
	s.retryDelay = firstRetryDelay
	s.scheduleAttempt(refreshDelay)
}

func (s *session) scheduleAttempt(delay time.Duration) {
	s.cancelStep.Stop()
	s.cancelStep = s.env.After(delay, s.requestPuzzle)
}

func (s *session) scheduleRetry(cause error) {
	s.lastErr = cause
	s.failureCount++
	if s.failureCount >= warningFailureCount && s.GetError() != nil && !errors.Is(cause, s.loggedErr) {
		s.loggedErr = cause
		s.env.Logger().Warn("the peer is not registered, and gets no new slots", "cause", cause, "supervisor_address", s.getSupervisor().Address)
	}
	delay := min(s.retryDelay, s.network.Timing.Lease/renewalsPerLease)
	s.retryDelay = 2 * delay
	s.scheduleAttempt(env.AddJitter(s.env, delay))
}

func (s *session) requestPuzzle() {
	if !s.isNeeded() {
		s.becomeIdle()
		return
	}
	s.isIdle, s.requestedAt = false, s.env.Now()
	proofs := s.options.Proofs()
	contact, _ := s.options.Contact()
	request := &message.PuzzleRequest{Known: listFirstRefs(proofs), NeedsSeedPeers: !contact.IsReachable() || len(proofs) == 0}
	// Retransmissions from all peers would keep an overloaded supervisor from recovering.
	// Following a moved supervisor's probes would hide from it that most peers lack its address.
	options := rpc.CallOptions{Timeout: s.getTimeout(), Once: s.unansweredAt != 0, IsAddressFixed: true}
	if request.NeedsSeedPeers {
		options.ReplySize = puzzleReplySize
	}
	acceptLease := func(*message.WriteLeaseReply) {}
	if s.options.StartLeaseRequest != nil {
		acceptLease = s.options.StartLeaseRequest()
	}
	s.cancelStep = rpc.Call(s.transport, s.getSupervisor(), request, options, func(reply *message.PuzzleReply, err error) {
		if err == nil {
			acceptLease(&reply.WriteLease)
			s.unansweredAt = 0
			if reply.Revision > s.network.Revision && s.options.OnUnanswered != nil {
				s.options.OnUnanswered()
			}
			s.offerProofs(proofs, reply.Missing)
			s.acceptPuzzle(reply)
			return
		}
		s.unansweredAt = s.env.Now()
		s.scheduleRetry(errUnanswered)
		if !s.latestSource.IsValid() {
			s.guessCount++
			s.wakeSessions()
		}
		if s.options.OnUnanswered != nil {
			s.options.OnUnanswered()
		}
	})
}

func (s *session) acceptPuzzle(reply *message.PuzzleReply) {
	if len(reply.SeedPeers) > 0 {
		s.seedPeers = reply.SeedPeers
	}
	s.source, s.latestSource = reply.Source, reply.Source
	s.wakeSessions()
	if !s.isNeeded() {
		s.becomeIdle()
		return
	}
	if s.isPaused {
		s.scheduleRenewal()
		return
	}
	contact, isDetermined := s.options.Contact()
	if !isDetermined {
		s.scheduleRetry(errUndetermined)
		return
	}
	if s.isResigning() {
		s.scheduleRetry(errResigning)
		return
	}
	registration := &message.Registration{Contact: contact, Puzzle: reply.Puzzle, Build: s.options.Build}
	s.solvePuzzle(registration, 0, s.env.Now()+admission.PuzzleLifetime)
}

func (s *session) solvePuzzle(registration *message.Registration, firstNonce uint64, deadline time.Duration) {
	nonce, found := registration.Puzzle.Search(firstNonce, hashesPerSlice)
	switch {
	case found:
		registration.Nonce = nonce
		s.sendRegistration(registration)
	case s.env.Now() > deadline:
		s.scheduleRetry(errPuzzleTimeout)
	default:
		s.cancelStep = s.env.After(slicePause, func() { s.solvePuzzle(registration, firstNonce+hashesPerSlice, deadline) })
	}
}

func (s *session) sendRegistration(registration *message.Registration) {
	s.puzzleIssuedAt = registration.Puzzle.IssuedAt
	sentAt, lease := s.env.Now(), s.network.Timing.Lease
	options := rpc.CallOptions{Timeout: s.getTimeout()}
	s.cancelStep = rpc.Call(s.transport, s.getSupervisor(), registration, options, func(reply *message.RegistrationReply, err error) {
		if err != nil {
			s.scheduleRetry(errUnanswered)
			return
		}
		if !reply.Accepted {
			s.scheduleRetry(errRefused)
			return
		}
		if s.loggedErr != nil {
			s.env.Logger().Info("the peer is registered")
		}
		s.lastErr, s.loggedErr, s.failureCount = errPending, nil, 0
		s.expiresAt, s.retryDelay = sentAt+lease, lease/renewalRetriesPerLease
		s.scheduleRenewal()
	})
}
