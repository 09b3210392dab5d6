// Package netupdate spreads signed updates of the network file. Two processes compare their
// revisions, and the newer one sends its update.
//
// An update is complete, so a process needs only the newest. It compares revisions with peers that it
// calls anyway, and a client sometimes with a bootstrap peer, in case all its routes are a thief's.
// No lookup waits for that, so one that began before a revocation arrived may use a revoked route.
package netupdate

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/wire"
)

const (
	// checkSize is the number of peers that a check asks. All of them must collude to hide an update.
	checkSize = 3
	// A client adds a bootstrap peer to one in bootstrapCheckPeriod checks: with routes that a stolen
	// key has signed, it would otherwise ask only the thief's peers.
	bootstrapCheckPeriod = 8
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
	// OnUpdate runs after an update has changed the network.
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
	checkedPeers []identity.ID
	nextCheckAt  time.Duration
}

// New registers a Service in mux.
func New(e env.Env, t rpc.Transport, mux *rpc.Mux, network *ring.Network, options Options) *Service {
	s := &Service{Transport: t, env: e, network: network, options: options}
	rpc.Handle(mux, s.handleRevision)
	return s
}

// Call implements rpc.Transport.
func (s *Service) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if now := s.env.Now(); now >= s.nextCheckAt {
		s.checkedPeers, s.nextCheckAt = nil, now+s.network.Timing.Lease/2
		s.checkBootstrapPeer()
	}
	if len(s.checkedPeers) < checkSize && !options.IsNamedByRequester {
		s.extendCheck(to)
	}
	return s.Transport.Call(to, m, options, onReply)
}

func (s *Service) checkBootstrapPeer() {
	if random := s.env.Random(); s.options.SampleContacts == nil && random.IntN(bootstrapCheckPeriod) == 0 {
		peer := s.network.Supervisor
		if bootstrap := s.network.Bootstrap; len(bootstrap) > 0 {
			peer = ring.Contact{Address: bootstrap[random.IntN(len(bootstrap))].Address}
		}
		s.compareRevisions(peer, func() {})
	}
}

func (s *Service) extendCheck(peer ring.Contact) {
	// Peers spare the supervisor, whose load would grow with the network.
	isSpared := s.options.SampleContacts != nil && peer.ID == s.network.Supervisor.ID
	if isSpared || peer.ID == s.Self() || slices.Contains(s.checkedPeers, peer.ID) {
		return
	}
	s.checkedPeers = append(s.checkedPeers, peer.ID)
	s.compareRevisions(peer, func() {
		s.checkedPeers = slices.DeleteFunc(s.checkedPeers, func(id identity.ID) bool { return id == peer.ID })
	})
}

// CheckRandomPeers compares revisions with a few peers now.
func (s *Service) CheckRandomPeers() { s.compareWithSample(checkSize) }

func (s *Service) compareWithSample(count int) {
	if s.options.SampleContacts != nil {
		for _, peer := range s.options.SampleContacts(count) {
			s.compareRevisions(peer, func() {})
		}
	}
}

// compareRevisions first discovers an unknown ID, and that of the supervisor, whose key may have been replaced.
func (s *Service) compareRevisions(peer ring.Contact, onFailure func()) {
	if peer.ID != s.network.Supervisor.ID && peer.ID != (identity.ID{}) {
		s.sendRevision(peer, onFailure)
		return
	}
	s.Discover(peer.Address, callTimeout, func(id identity.ID, err error) {
		if err != nil {
			onFailure()
			return
		}
		s.sendRevision(ring.Contact{ID: id, Address: peer.Address}, onFailure)
	})
}

func (s *Service) sendRevision(peer ring.Contact, onFailure func()) {
	request := &message.NetworkRevision{Revision: s.network.Revision}
	rpc.Call(s.Transport, peer, request, rpc.CallOptions{Timeout: callTimeout, ReplySize: updateSize}, func(reply *message.NetworkRevision, err error) {
		if err != nil {
			onFailure()
			return
		}
		if offer := s.buildMessage(reply.Revision); offer.Update != nil {
			s.Transport.Call(peer, offer, rpc.CallOptions{Timeout: callTimeout}, func(message.Message, error) {})
		}
		s.acceptUpdate(reply.Update)
	})
}

func (s *Service) handleRevision(request *rpc.Request, m *message.NetworkRevision) {
	reply := s.buildMessage(m.Revision)
	if request.Admit(overload.Work{Class: overload.ClassRead, Bytes: len(wire.Encode(reply))}) {
		request.Reply(reply)
		s.acceptUpdate(m.Update)
	}
}

// buildMessage returns the message for a process that has remoteRevision.
func (s *Service) buildMessage(remoteRevision uint64) *message.NetworkRevision {
	m := &message.NetworkRevision{Revision: s.network.Revision}
	if m.Revision > remoteRevision {
		m.Update = s.network.Update
	}
	return m
}

func (s *Service) acceptUpdate(update *ring.NetworkUpdate) {
	if !s.network.ApplyUpdate(update) {
		return
	}
	s.env.Logger().Info("network update received", "revision", update.Revision, "supervisor_key", update.SupervisorKey, "supervisor_address", update.SupervisorAddress)
	// The sample comes first, because OnUpdate may drop the routes from which it is drawn.
	s.compareWithSample(pushFanout)
	s.options.OnUpdate()
}
