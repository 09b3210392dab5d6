// Package netupdate spreads signed updates of the network file. Two processes compare their
// revisions, and the newer one sends its update.
//
// An update is complete, so a process needs only the newest. It compares revisions with peers that it
// calls anyway: periodically, and after a supervisor signature has failed, which may be that of a new key.
// All its routes may be a thief's, so it also asks the bootstrap peers in turn, a client first as it starts.
// No lookup waits for that, so one that began before a revocation arrived may use a revoked route.
//
// A client passes no update on. It is in no backup, so its update may name a key that a restored network lacks.
//
// The list of resets travels in the same messages, also from clients, and any message of the transport prompts its fetch.
// A process with a store keeps it there, so that whatever it does because of a reset is durable no earlier.
package netupdate

import (
	"slices"
	"sync/atomic"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// checkSize is the number of peers that a check asks. All of them must collude to hide an update.
	checkSize = 3
	// maxCheckRequests ends a check whose peers do not answer.
	maxCheckRequests = 2 * checkSize
	// minCheckInterval limits the checks that invalid signatures cause.
	minCheckInterval = time.Second
	// bootstrapCheckLeases separates two answered checks of a bootstrap peer.
	bootstrapCheckLeases = 4
	// pushFanout is the number of peers to which a peer offers an update that it has just learned.
	pushFanout  = 8
	callTimeout = 2 * time.Second
	// updateSize is that of an update with a few bootstrap entries, in bytes.
	updateSize = 450
)

// Options configure a Service.
type Options struct {
	// SampleContacts returns up to count random peers. It is nil for a client, which contacts only
	// the peers that its lookups use.
	SampleContacts func(count int) []ring.Contact
	// HasClientRole, if set, reports whether the peer does not register, and so never calls SearchForSupervisor.
	HasClientRole func() bool
	// Store, if set, receives each new list of resets; see LoadResets.
	Store *store.Store
	// OnUpdate runs after an update or a list of resets has changed the network.
	OnUpdate func()
}

// Service keeps the keys in a network current. It is also an rpc.Transport that adds the requests
// of its periodic check to other calls, so that they cost no round trip and no NAT mapping.
type Service struct {
	rpc.Transport

	env     env.Env
	network *ring.Network
	options Options
	// checkedPeers have answered in the current check, or still may.
	checkedPeers      []identity.ID
	checkRequestCount int
	// checkedAt is when that check began, or zero.
	checkedAt time.Duration
	// searchedAt starts the current interval of SearchForSupervisor.
	searchedAt time.Duration
	// mayBeOutdated is set by any thread that has met an unknown signature or reset since then.
	mayBeOutdated atomic.Bool
	// bootstrapCursor selects the bootstrap peer to ask at nextBootstrapCheckAt.
	bootstrapCursor      int
	nextBootstrapCheckAt time.Duration
	// claimants holds when each sender of a higher reset count was last asked, and fetches limits those requests.
	claimants *lru.Cache[identity.ID, time.Duration]
	fetches   ratelimit.SourceLimiter
	// conflict is the latest list of resets that conflicts with that of the network, or nil.
	conflict *ring.ResetList
}

// New registers a Service in mux.
func New(e env.Env, t rpc.Transport, mux *rpc.Mux, network *ring.Network, options Options) *Service {
	s := &Service{Transport: t, env: e, network: network, options: options, claimants: lru.New[identity.ID, time.Duration](maxClaimants)}
	s.bootstrapCursor = int(t.Self()[0])
	network.OnOutdated = func() { s.mayBeOutdated.Store(true) }
	rpc.Handle(mux, s.handleRevision)
	return s
}

// Call implements rpc.Transport.
func (s *Service) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	interval := s.network.Timing.Lease / 2
	if s.mayBeOutdated.Load() {
		interval = min(interval, minCheckInterval)
	}
	if now := s.env.Now(); !env.IsRecent(s.checkedAt, now, interval) {
		s.checkedPeers, s.checkRequestCount, s.checkedAt = nil, 0, max(now, 1)
		s.mayBeOutdated.Store(false)
		if s.isClient() || s.options.HasClientRole != nil && s.options.HasClientRole() {
			s.checkBootstrapPeer()
		}
	}
	if len(s.checkedPeers) < checkSize && s.checkRequestCount < maxCheckRequests && !options.IsNamedByRequester {
		s.extendCheck(to)
	}
	return s.Transport.Call(to, m, options, onReply)
}

func (s *Service) isClient() bool { return s.options.SampleContacts == nil }

func (s *Service) getBootstrapCheckInterval() time.Duration {
	return bootstrapCheckLeases * s.network.Timing.Lease
}

// checkBootstrapPeer asks the next bootstrap peer if that is due. It asks the supervisor if there is none, or that peer
// does not answer: the missed update may have replaced the whole list.
func (s *Service) checkBootstrapPeer() {
	if s.env.Now() < s.nextBootstrapCheckAt {
		return
	}
	s.nextBootstrapCheckAt = s.env.Now() + s.getBootstrapCheckInterval()
	scheduleRetry := func() { s.nextBootstrapCheckAt = s.env.Now() + s.network.Timing.Lease/4 }
	if len(s.network.Bootstrap) == 0 {
		s.compareRevisions(s.network.PickSupervisor(s.env.Random()), scheduleRetry)
		return
	}
	s.compareRevisions(s.takeBootstrapPeer(), func() {
		scheduleRetry()
		s.compareRevisions(s.network.PickSupervisor(s.env.Random()), func() {})
	})
}

// CheckNextBootstrapPeer compares revisions with one bootstrap peer now, if there is any.
func (s *Service) CheckNextBootstrapPeer() {
	if len(s.network.Bootstrap) > 0 {
		s.compareRevisions(s.takeBootstrapPeer(), func() {})
	}
}

// takeBootstrapPeer returns the bootstrap peers in turn, without their IDs, which may have changed.
func (s *Service) takeBootstrapPeer() ring.Contact {
	s.bootstrapCursor++
	return ring.Contact{Address: s.network.Bootstrap[s.bootstrapCursor%len(s.network.Bootstrap)].Address}
}

func (s *Service) extendCheck(peer ring.Contact) {
	// Peers spare the supervisor, whose load would grow with the network.
	isExempt := !s.isClient() && s.network.IsSupervisor(peer.ID)
	if isExempt || peer.ID == s.Self() || slices.Contains(s.checkedPeers, peer.ID) {
		return
	}
	s.checkedPeers = append(s.checkedPeers, peer.ID)
	s.checkRequestCount++
	s.compareRevisions(peer, func() {
		s.checkedPeers = slices.DeleteFunc(s.checkedPeers, func(id identity.ID) bool { return id == peer.ID })
	})
}

// CheckPeer compares revisions with peer now.
func (s *Service) CheckPeer(peer ring.Contact) { s.compareRevisions(peer, func() {}) }

// CheckRandomPeers compares revisions with a few peers now.
func (s *Service) CheckRandomPeers() { s.compareWithSample(checkSize) }

// SearchForSupervisor compares revisions because the supervisor does not answer: it may have a new key or address.
// In an outage every peer does so after each failed registration, and each random peer costs both sides a key agreement.
// A peer whose periodic check is answered therefore asks random ones only as often as that runs.
func (s *Service) SearchForSupervisor() {
	interval := s.network.Timing.Lease / 2
	isChecked := len(s.checkedPeers) == checkSize && env.IsRecent(s.checkedAt, s.env.Now(), interval)
	if env.TryStartInterval(s.env, &s.searchedAt, interval) || !isChecked {
		s.CheckRandomPeers()
	}
	s.checkBootstrapPeer()
}

func (s *Service) compareWithSample(count int) {
	if !s.isClient() {
		for _, peer := range s.options.SampleContacts(count) {
			s.compareRevisions(peer, func() {})
		}
	}
}

// compareRevisions first discovers an unknown ID, and that of the supervisor, whose key may have been replaced.
func (s *Service) compareRevisions(peer ring.Contact, onFailure func()) {
	if !s.network.IsSupervisor(peer.ID) && peer.ID != (identity.ID{}) {
		s.sendRevision(peer, rpc.CallOptions{}, onFailure)
		return
	}
	s.Discover(peer.Address, callTimeout, func(id identity.ID, err error) {
		if err != nil {
			onFailure()
			return
		}
		s.sendRevision(ring.Contact{ID: id, Address: peer.Address}, rpc.CallOptions{}, onFailure)
	})
}

// sendRevision applies options to its request, and to the offer that may follow.
func (s *Service) sendRevision(peer ring.Contact, options rpc.CallOptions, onFailure func()) {
	options.Timeout = callTimeout
	requestOptions := options
	// Each check asks several peers, so none retransmits.
	requestOptions.ReplySize, requestOptions.Once = updateSize, !s.network.IsSupervisor(peer.ID)
	rpc.Call(s.Transport, peer, s.describeRevision(), requestOptions, func(reply *message.NetworkRevision, err error) {
		if err != nil {
			onFailure()
			return
		}
		if offer := s.buildMessage(reply); offer.Update != nil || offer.Resets != nil {
			s.Transport.Call(peer, offer, options, func(message.Message, error) {})
		}
		s.accept(reply)
	})
}

func (s *Service) handleRevision(request *rpc.Request, m *message.NetworkRevision) {
	reply := s.buildMessage(m)
	if request.Admit(overload.Work{Class: overload.ClassRead, Bytes: len(wire.Encode(reply))}) {
		request.Reply(reply)
		s.accept(m)
	}
}

func (s *Service) describeRevision() *message.NetworkRevision {
	return &message.NetworkRevision{Revision: s.network.Revision, LastReset: s.network.Resets.GetLastNumber()}
}

// buildMessage returns the message for the process that has sent remote.
func (s *Service) buildMessage(remote *message.NetworkRevision) *message.NetworkRevision {
	m := s.describeRevision()
	if m.Revision > remote.Revision && !s.isClient() {
		m.Update = s.network.Update
	}
	// The sender of a conflicting list gets this one, so that both sides report the conflict.
	if m.LastReset > remote.LastReset || remote.Resets != nil && !remote.Resets.Includes(s.network.Resets) {
		m.Resets = s.network.Resets
	}
	return m
}

// accept applies the update and the resets in m, if they are new and valid.
func (s *Service) accept(m *message.NetworkRevision) {
	// The update comes first, because it may bring the root key.
	isUpdated := s.network.ApplyUpdate(m.Update)
	if isUpdated {
		s.env.Logger().Info("network update received", "revision", m.Update.Revision,
			"supervisor_key", m.Update.SupervisorKey, "supervisor_address", m.Update.SupervisorAddress)
	}
	hasNewResets := s.applyResets(m.Resets)
	if isUpdated || hasNewResets {
		// The sample comes first, because OnUpdate may drop the routes from which it is drawn.
		s.compareWithSample(pushFanout)
		s.options.OnUpdate()
	}
}
