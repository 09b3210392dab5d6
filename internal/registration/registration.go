// Package registration keeps a peer registered with the supervisor, so that it can be sampled for slots.
// Reads and writes do not depend on it.
package registration

import (
	"errors"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/admission"
	"pollen.example/pollen/internal/capabilities"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// renewalsPerLease leaves time for retries before a lease ends. The longest retry delay is
	// the renewal interval too, so a restarted supervisor hears from every peer within half a lease.
	renewalsPerLease = 3
	firstRetryDelay  = time.Second
	callTimeout      = 4 * time.Second
	// renewalRetriesPerLease sets the first retry of a renewal, which is not urgent. Prompt retries from
	// all peers would overload a supervisor that returns from a short outage.
	renewalRetriesPerLease = 10
	// refreshDelay batches changes of the contact.
	refreshDelay = 100 * time.Millisecond
	// hashesPerSlice bounds the proof of work in one callback to about a millisecond, and
	// slicePause lets other callbacks run in between.
	hashesPerSlice = 4096
	slicePause     = time.Millisecond
	// warningFailureCount is the number of consecutive failures that a normal start does not reach.
	warningFailureCount = 4
	// puzzleReplySize is the size of a PuzzleReply with seed peers, in bytes.
	puzzleReplySize = 650
)

// The results of GetError.
var (
	errPending       = errors.New("an attempt is in progress")
	errUnanswered    = errors.New("the supervisor does not answer: check the connection, and its address and key in the network file")
	errUndetermined  = errors.New("NAT detection has found neither a public address nor a relay")
	errResigning     = errors.New("writes to the disk fail")
	errPuzzleTimeout = errors.New("the proof of work took longer than its lifetime")
	errRefused       = errors.New("the supervisor refused the registration: this address may have too many peers")
)

// Options are the inputs that a Client reads at each registration.
type Options struct {
	// Contact returns the local contact, and whether its reachability is determined.
	Contact func() (ring.Contact, bool)
	// Proofs returns the proofs from which a restored supervisor can relearn the ring.
	Proofs func() []*ring.Proof
	// IsResigning, if set, reports that the peer must not be sampled at present.
	IsResigning func() bool
	// IsProvisional, if set, reports that the peer looks for relays although its contact has an address.
	IsProvisional func() bool
	// Build is advertised to the supervisor.
	Build capabilities.Build
	// OnUnanswered, if set, runs when the supervisor does not answer: it may have a new key or address.
	OnUnanswered func()
	// StartLeaseRequest, if set, runs before each PuzzleRequest. Its result receives PuzzleReply.WriteLease.
	StartLeaseRequest func() (acceptReply func(*message.WriteLeaseReply))
}

// Client registers one peer, renews its lease and answers challenges.
type Client struct {
	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	options   Options

	// cancelStep cancels the one timer or call that is pending.
	cancelStep env.Cancel
	retryDelay time.Duration
	isPaused   bool
	// unansweredAt is when the latest puzzle request failed, or zero if it was answered.
	unansweredAt time.Duration
	// lastErr is the cause of the latest of failureCount consecutive failures, and loggedErr that of the latest warning.
	lastErr, loggedErr error
	failureCount       int

	// puzzleIssuedAt identifies the latest registration that was sent.
	puzzleIssuedAt uint64

	expiresAt time.Duration
	source    netip.AddrPort
	seedPeers []ring.Contact
}

// New starts a Client.
func New(e env.Env, t rpc.Transport, mux *rpc.Mux, network *ring.Network, options Options) *Client {
	c := &Client{env: e, transport: t, network: network, options: options, retryDelay: firstRetryDelay, lastErr: errPending}
	rpc.Handle(mux, c.handleChallenge)
	c.scheduleAttempt(0)
	return c
}

// IsRegistered reports whether the peer holds a lease.
func (c *Client) IsRegistered() bool { return c.env.Now() < c.expiresAt }

// GetError returns why the peer holds no lease, or nil if it holds one or is paused.
func (c *Client) GetError() error {
	if c.IsRegistered() || c.isPaused {
		return nil
	}
	return c.lastErr
}

// SeedPeers returns the reachable peers that the supervisor named last.
func (c *Client) SeedPeers() []ring.Contact { return c.seedPeers }

// Refresh registers again soon, because the contact has changed.
func (c *Client) Refresh() {
	if !c.isPaused {
		c.retryDelay = firstRetryDelay
		c.scheduleAttempt(refreshDelay)
	}
}

// RetryRecentFailure repeats an attempt that has just failed, because the supervisor has changed.
// Other peers keep their schedule, so that an update does not make all of them register at once.
func (c *Client) RetryRecentFailure() {
	if env.IsRecent(c.unansweredAt, c.env.Now(), callTimeout) {
		c.Refresh()
	}
}

// SetPaused ends the registration, or starts it again.
func (c *Client) SetPaused(isPaused bool) {
	switch {
	case isPaused == c.isPaused:
	case isPaused:
		c.Leave()
	default:
		c.isPaused = false
		c.Refresh()
	}
}

// Leave ends the registration.
func (c *Client) Leave() {
	c.cancelStep.Stop()
	c.isPaused, c.expiresAt = true, 0
	if c.puzzleIssuedAt != 0 {
		c.transport.Send(c.network.Supervisor, &message.Deregistration{PuzzleIssuedAt: c.puzzleIssuedAt})
	}
}

func (c *Client) isResigning() bool { return c.options.IsResigning != nil && c.options.IsResigning() }

func (c *Client) scheduleAttempt(delay time.Duration) {
	c.cancelStep.Stop()
	c.cancelStep = c.env.After(delay, c.requestPuzzle)
}

func (c *Client) scheduleRetry(cause error) {
	c.lastErr = cause
	if c.failureCount++; c.failureCount >= warningFailureCount && !c.IsRegistered() && !errors.Is(cause, c.loggedErr) {
		c.loggedErr = cause
		c.env.Logger().Warn("the peer is not registered, and gets no new slots", "cause", cause, "supervisor_address", c.network.Supervisor.Address)
	}
	delay := min(c.retryDelay, c.network.Timing.Lease/renewalsPerLease)
	c.retryDelay = 2 * delay
	c.scheduleAttempt(env.AddJitter(c.env, delay))
}

func (c *Client) requestPuzzle() {
	proofs := c.options.Proofs()
	proofs = proofs[:min(len(proofs), message.MaxKnownRefs)]
	contact, _ := c.options.Contact()
	isProvisional := c.options.IsProvisional != nil && c.options.IsProvisional()
	request := &message.PuzzleRequest{NeedsSeedPeers: !contact.IsReachable() || isProvisional || len(proofs) == 0}
	for _, proof := range proofs {
		request.Known = append(request.Known, proof.Config().Ref)
	}
	// Retransmissions from all peers would keep an overloaded supervisor from recovering.
	// Following a moved supervisor's probes would hide from it that most peers lack its address.
	options := rpc.CallOptions{Timeout: callTimeout, Once: c.unansweredAt != 0, IsAddressFixed: true}
	if request.NeedsSeedPeers {
		options.ReplySize = puzzleReplySize
	}
	acceptLease := func(*message.WriteLeaseReply) {}
	if c.options.StartLeaseRequest != nil {
		acceptLease = c.options.StartLeaseRequest()
	}
	c.cancelStep = rpc.Call(c.transport, c.network.Supervisor, request, options, func(reply *message.PuzzleReply, err error) {
		if err == nil {
			acceptLease(&reply.WriteLease)
			c.unansweredAt = 0
			c.acceptPuzzle(reply, proofs)
			return
		}
		c.unansweredAt = c.env.Now()
		if c.scheduleRetry(errUnanswered); c.options.OnUnanswered != nil {
			c.options.OnUnanswered()
		}
	})
}

func (c *Client) acceptPuzzle(reply *message.PuzzleReply, proofs []*ring.Proof) {
	if len(reply.SeedPeers) > 0 {
		c.seedPeers = reply.SeedPeers
	}
	contact, isDetermined := c.options.Contact()
	if !isDetermined {
		c.scheduleRetry(errUndetermined)
		return
	}
	if c.isResigning() {
		c.scheduleRetry(errResigning)
		return
	}
	registration := &message.Registration{Contact: contact, Puzzle: reply.Puzzle, Build: c.options.Build}
	for _, proof := range proofs {
		if reply.Missing != nil && proof.Config().Ref == *reply.Missing {
			registration.Proof = proof
		}
	}
	c.solvePuzzle(registration, 0, c.env.Now()+admission.PuzzleLifetime)
}

func (c *Client) solvePuzzle(registration *message.Registration, firstNonce uint64, deadline time.Duration) {
	nonce, found := registration.Puzzle.Search(firstNonce, hashesPerSlice)
	switch {
	case found:
		registration.Nonce = nonce
		c.sendRegistration(registration)
	case c.env.Now() > deadline:
		c.scheduleRetry(errPuzzleTimeout)
	default:
		c.cancelStep = c.env.After(slicePause, func() { c.solvePuzzle(registration, firstNonce+hashesPerSlice, deadline) })
	}
}

func (c *Client) sendRegistration(registration *message.Registration) {
	c.puzzleIssuedAt = registration.Puzzle.IssuedAt
	sentAt, lease := c.env.Now(), c.network.Timing.Lease
	options := rpc.CallOptions{Timeout: callTimeout}
	c.cancelStep = rpc.Call(c.transport, c.network.Supervisor, registration, options, func(reply *message.RegistrationReply, err error) {
		if err != nil {
			c.scheduleRetry(errUnanswered)
			return
		}
		if !reply.Accepted {
			c.scheduleRetry(errRefused)
			return
		}
		if c.loggedErr != nil {
			c.env.Logger().Info("the peer is registered")
		}
		c.lastErr, c.loggedErr, c.failureCount = errPending, nil, 0
		c.expiresAt, c.source, c.retryDelay = sentAt+lease, reply.Source, lease/renewalRetriesPerLease
		c.scheduleAttempt(env.AddJitter(c.env, lease/renewalsPerLease))
	})
}

// handleChallenge fetches the token of the challenge directly from the supervisor.
func (c *Client) handleChallenge(request *rpc.Request, _ *message.Challenge) {
	if request.From != c.network.Supervisor.ID || c.isPaused || c.isResigning() {
		return
	}
	rpc.Call(c.transport, c.network.Supervisor, &message.ChallengeTokenRequest{}, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.ChallengeToken, err error) {
		if err != nil {
			return
		}
		request.Reply(&message.ChallengeReply{Token: reply.Token})
		if !admission.IsSameAddress(reply.Observed.Addr(), c.source.Addr()) {
			c.Refresh()
		}
	})
}
