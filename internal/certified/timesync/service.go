// Package timesync obtains a process's time bounds, from the supervisor or from a majority of a
// group, and has witnesses confirm that a certificate has not expired. Package certified gives the rules.
package timesync

import (
	"encoding/binary"
	"slices"
	"time"

	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
)

const (
	callTimeout = 3 * time.Second
	// pollsPerLease makes the longest jittered poll interval shorter than the origin interval.
	pollsPerLease = 3
	maxNonces     = 4
	// originSlackDivisor gives the part of the origin interval by which a collector may be ahead of a signer.
	originSlackDivisor = 10
)

// Router finds the configuration of a key. routing.Router implements it.
type Router interface {
	FindRoute(key keyspace.Key) *routing.Route
	Search(key keyspace.Key, options routing.SearchOptions, onDone func(*routing.Route, error)) env.Cancel
	Resolve(key keyspace.Key, refresh bool, onDone func(*ring.Proof, error)) env.Cancel
}

// Service holds the time bounds and the witnesses of one peer or client.
type Service struct {
	// Clock holds the bounds.
	Clock *timebound.Clock

	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	router    Router

	// peerTransport has the key under which a peer is registered.
	peerTransport rpc.Transport
	isPeer        bool
	nonces        []drawnNonce
	// previousNonce is the latest that the supervisor is believed to hold.
	previousNonce timebound.Nonce
	pollBucket    ratelimit.Bucket

	witnesses witnessSet
	surveys   surveyState
	// latestCheck is the newest Check, or nil.
	latestCheck *Check
}

type drawnNonce struct {
	nonce   timebound.Nonce
	drawnAt time.Duration
}

// New returns the Service of a client.
func New(e env.Env, t rpc.Transport, network *ring.Network, router Router) *Service {
	return &Service{Clock: timebound.NewClock(e), env: e, transport: t, network: network, router: router}
}

// ServePeers makes s the Service of a peer, which polls the supervisor through peerTransport and is a witness for others.
func (s *Service) ServePeers(peerTransport rpc.Transport, mux *rpc.Mux) {
	s.isPeer, s.peerTransport = true, peerTransport
	rpc.Handle(mux, func(request *rpc.Request, m *message.ClockRequest) {
		request.Reply(&message.ClockReply{Nonce: m.Nonce, Reading: s.Clock.Read(), WallTime: uint32(s.env.WallTime().Unix())})
	})
	s.env.After(0, s.pollSupervisor)
	env.Repeat(s.env, s.network.Timing.Lease/pollsPerLease, s.pollSupervisor)
}

// ChooseOrigin returns the origin for a new certificate: the youngest that all peers know, whose
// bounds are the narrowest, or else the oldest.
func (s *Service) ChooseOrigin() (chosen timebound.Bounds, found bool) {
	for _, chosen = range s.Clock.Read() {
		if found = true; chosen.Earliest >= getOriginInterval(s.network) {
			break
		}
	}
	return chosen, found
}

// FindBounds returns the current bounds of origin. If they are incomplete, it starts to obtain them.
func (s *Service) FindBounds(origin timebound.OriginID) (timebound.Bounds, bool) {
	bounds, found := s.Clock.Read().Find(origin)
	if !found {
		s.RefreshOrigins()
	} else if bounds.Latest >= timebound.Unbounded {
		s.SuggestSurvey()
	}
	return bounds, found
}

// IsPremature reports whether origin is too young for all peers to know it, although an older one exists.
// Readers and witnesses would reject its certificates.
func (s *Service) IsPremature(origin timebound.OriginID) bool {
	proposed, _ := s.Clock.Read().Find(origin)
	chosen, _ := s.ChooseOrigin()
	interval := getOriginInterval(s.network)
	return proposed.Earliest+interval/originSlackDivisor < min(chosen.Earliest, interval)
}

// PrepareBounds starts a survey if the process has no upper bound for the origin that certificates probably use.
func (s *Service) PrepareBounds() {
	if bounds, found := s.ChooseOrigin(); !found || bounds.Latest >= timebound.Unbounded {
		s.SuggestSurvey()
	}
}

// RefreshOrigins looks for unknown origins, at a limited rate.
func (s *Service) RefreshOrigins() {
	now := s.env.Now()
	switch {
	case len(s.nonces) > 0 && now-s.nonces[len(s.nonces)-1].drawnAt < time.Second:
	case s.isPeer && s.pollBucket.Take(now, ratelimit.Rate{Interval: s.network.Timing.Lease, Burst: 2}):
		s.pollSupervisor()
	default:
		s.SuggestSurvey()
	}
}

func (s *Service) drawNonce() (nonce timebound.Nonce) {
	binary.LittleEndian.PutUint64(nonce[:], s.env.Random().Uint64())
	binary.LittleEndian.PutUint32(nonce[8:], s.env.Random().Uint32())
	return nonce
}

func (s *Service) pollSupervisor() { s.sendNonce(true) }

// sendNonce gives the supervisor a new nonce. With mayRepeat it sends another if the supervisor has
// expected another previous one, as it does after a local restart or a lost reply.
func (s *Service) sendNonce(mayRepeat bool) {
	// A pause before this point must not invalidate the new nonce.
	s.Clock.Read()
	drawn := drawnNonce{drawnAt: s.env.Now(), nonce: s.drawNonce()}
	s.nonces = append(s.nonces[max(0, len(s.nonces)+1-maxNonces):], drawn)
	request, options := &message.OriginRequest{Nonce: drawn.nonce, Previous: new(s.previousNonce)}, rpc.CallOptions{Timeout: callTimeout}
	rpc.Call(s.peerTransport, s.network.Supervisor, request, options, func(reply *message.OriginReply, err error) {
		if err != nil {
			return
		}
		s.applyReports(reply.Reports)
		if s.previousNonce = drawn.nonce; reply.ExpectedPrevious != nil {
			s.previousNonce = *reply.ExpectedPrevious
			s.nonces = slices.DeleteFunc(s.nonces, func(other drawnNonce) bool { return other == drawn })
			if mayRepeat {
				s.sendNonce(false)
			}
		}
	})
}

func (s *Service) applyReports(reports []timebound.Report) {
	for _, report := range reports {
		now, nonceAges := s.env.Now(), map[timebound.Nonce]time.Duration{}
		for _, drawn := range s.nonces {
			if !s.Clock.HasPausedSince(drawn.drawnAt) {
				nonceAges[drawn.nonce] = now - drawn.drawnAt
			}
		}
		s.Clock.Narrow(report.ComputeBounds(nonceAges), now)
	}
}
