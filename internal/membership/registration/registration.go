// Package registration keeps a peer registered with the supervisors of its shard, so that it can be sampled for slots.
// Reads and writes do not depend on it.
package registration

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// renewalsPerLease leaves time for retries before a lease ends. The longest retry delay is
	// the renewal interval too, so a restarted supervisor hears from every peer within half a lease.
	renewalsPerLease = 3
	firstRetryDelay  = time.Second
	callTimeout      = 4 * time.Second
	maxCallTimeout   = 15 * time.Second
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
	errUndetermined  = errors.New("no other peer has reported the address of this one yet")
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
	// HasSealedSlots, if set, reports that the loader of a reset may be searching for the peer.
	HasSealedSlots func() bool
	// IsResigning, if set, reports that the peer must not be sampled at present.
	IsResigning func() bool
	// Build is advertised to the supervisor.
	Build capabilities.Build
	// OnUnanswered, if set, runs when a supervisor has a newer network file, or does not answer and may have a new key or address.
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

	// sessions has one entry for each index that a supervisor has had.
	sessions []*session
	isPaused bool
	// lastErr is the cause of the latest failure, and loggedErr that of the latest warning.
	lastErr, loggedErr error
	// latestSource is the address at which a supervisor has last seen the peer. Until one has, the peer guesses its shard
	// anew after each of guessCount failures.
	latestSource netip.AddrPort
	guessCount   uint64
	seedPeers    []ring.Contact
}

// New starts a Client.
func New(e env.Env, t rpc.Transport, mux *rpc.Mux, network *ring.Network, options Options) *Client {
	c := &Client{env: e, transport: t, network: network, options: options, lastErr: errPending}
	rpc.Handle(mux, c.handleChallenge)
	c.addSessions(func() time.Duration { return 0 })
	return c
}

// addSessions starts a session for each supervisor that has none, after the result of getDelay.
func (c *Client) addSessions(getDelay func() time.Duration) {
	for len(c.sessions) < c.network.CountSupervisors() {
		s := &session{Client: c, index: len(c.sessions), retryDelay: firstRetryDelay}
		c.sessions = append(c.sessions, s)
		s.scheduleAttempt(getDelay())
	}
}

// GetSource returns the address at which a supervisor has last seen the peer, or zero.
func (c *Client) GetSource() netip.AddrPort { return c.latestSource }

// selectShard returns the shard of source, or a guess if that is not valid.
func (c *Client) selectShard(source netip.AddrPort) ring.Shard {
	if source.IsValid() {
		return c.network.SelectShard(admission.GetShardKey(source.Addr()))
	}
	contact, _ := c.options.Contact()
	return c.network.SelectShard(binary.BigEndian.Uint64(contact.ID[:]) + c.guessCount)
}

// wakeSessions starts the idle sessions that have become needed. Two supervisors that see the peer in each other's shards
// must not cause a loop.
func (c *Client) wakeSessions() {
	for _, s := range c.sessions {
		if s.isIdle && s.isNeeded() && !env.IsRecent(s.requestedAt, c.env.Now(), c.network.Timing.Lease/renewalRetriesPerLease) {
			s.isIdle = false
			s.scheduleAttempt(0)
		}
	}
}

// SkipsSupervisor reports whether the peer knows that the supervisor with index is not in its shard.
func (c *Client) SkipsSupervisor(index int) bool {
	return c.latestSource.IsValid() && !c.selectShard(c.latestSource).Has(index)
}

// IsRegistered reports whether the peer holds a lease of any supervisor.
func (c *Client) IsRegistered() bool {
	return slices.ContainsFunc(c.sessions, func(s *session) bool { return c.env.Now() < s.expiresAt })
}

// GetError returns why the peer holds no lease, or nil if it holds one or is paused.
func (c *Client) GetError() error {
	if c.IsRegistered() || c.isPaused {
		return nil
	}
	return c.lastErr
}

// ListSampledPeers returns the peers that a supervisor named last. In a small network, some addresses are unconfirmed.
func (c *Client) ListSampledPeers() []ring.Contact { return c.seedPeers }

// SeedPeers returns the reachable ones of ListSampledPeers.
func (c *Client) SeedPeers() []ring.Contact {
	return slices.DeleteFunc(slices.Clone(c.seedPeers), func(peer ring.Contact) bool { return !peer.IsReachable() })
}

// Refresh registers again soon, because the contact has changed.
func (c *Client) Refresh() {
	for _, s := range c.sessions {
		if !c.isPaused {
			s.refresh()
		}
	}
}

// ApplyUpdate follows a change of the supervisors or of the resets. It repeats at once only the attempts that have just
// failed, and the failed ones of sealed members, so that an update does not make all peers register together.
func (c *Client) ApplyUpdate() {
	isSealed := c.options.HasSealedSlots != nil && c.options.HasSealedSlots()
	for _, s := range c.sessions {
		if isSealed && s.unansweredAt != 0 || env.IsRecent(s.unansweredAt, c.env.Now(), callTimeout) {
			s.refresh()
		}
	}
	c.addSessions(func() time.Duration {
		return time.Duration(c.env.Random().Int64N(int64(c.network.Timing.Lease / renewalsPerLease)))
	})
}

// SetPaused ends the registration, or starts it again. A paused peer still offers its proofs.
func (c *Client) SetPaused(isPaused bool) {
	switch {
	case isPaused == c.isPaused:
	case isPaused:
		c.Leave()
		for _, s := range c.sessions {
			s.refresh()
		}
	default:
		c.isPaused = false
		c.Refresh()
	}
}

// Leave ends the registration.
func (c *Client) Leave() {
	c.isPaused = true
	for _, s := range c.sessions {
		s.cancelStep.Stop()
		s.cancelOffer.Stop()
		s.expiresAt = 0
		if s.puzzleIssuedAt != 0 && !s.isIdle {
			c.transport.Send(s.getSupervisor(), &message.Deregistration{PuzzleIssuedAt: s.puzzleIssuedAt})
		}
	}
}

func (c *Client) isResigning() bool { return c.options.IsResigning != nil && c.options.IsResigning() }

// handleChallenge fetches the token of the challenge directly from the supervisor.
func (c *Client) handleChallenge(request *rpc.Request, _ *message.Challenge) {
	index := c.network.FindSupervisor(request.From)
	if index < 0 || index >= len(c.sessions) || c.isPaused || c.isResigning() {
		return
	}
	s := c.sessions[index]
	rpc.Call(c.transport, s.getSupervisor(), &message.ChallengeTokenRequest{}, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.ChallengeToken, err error) {
		if err != nil {
			return
		}
		request.Reply(&message.ChallengeReply{Token: reply.Token})
		if !admission.IsSameAddress(reply.Observed.Addr(), s.source.Addr()) {
			c.Refresh()
		}
	})
}
