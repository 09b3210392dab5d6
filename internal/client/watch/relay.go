package watch

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// pingInterval, with its jitter, stays below mappingTimeout, the shortest common timeout of a NAT.
	pingInterval   = 20 * time.Second
	mappingTimeout = 30 * time.Second
	// During a silence, the pings are apart by its duration over silenceDivisor, up to pingInterval.
	silenceDivisor = 8
)

// relaySet keeps NAT mappings to the few peers through which all members notify the client. Its
// pings also show when notifications may have been lost.
type relaySet struct {
	set    *Set
	relays [message.MaxNotificationRelays]relay
	// The latest answer came at answeredAt, and at answerWallTime by the clock that runs during a suspend.
	answeredAt     time.Duration
	answerWallTime time.Time
	isDisconnected bool
	// retryAt is the time of the latest scheduled ping after a failure.
	retryAt time.Duration
}

type relay struct {
	contact ring.Contact
	// observed is the client's address as the relay has last seen it, or zero.
	observed netip.AddrPort
	// isIdle is set from an answer to the next ping.
	isIdle     bool
	cancelStep env.Cancel
}

// startRelays takes the first relays from route, which has just answered. Other cached routes may be days old.
func startRelays(set *Set, route *routing.Route) *relaySet {
	s := &relaySet{set: set, answeredAt: set.env.Now(), answerWallTime: set.env.WallTime()}
	excluded := []identity.ID{set.transport.Self()}
	for index := range s.relays {
		r := &s.relays[index]
		r.contact = chooseMember(route, cmp.Or(route.Frontends&route.Config.Reachable(), route.Frontends), excluded, set.env.Random().Uint64())
		if outside := route.Config.GetOutsideRelays(); !r.contact.IsReachable() && len(outside) > 0 {
			r.contact = outside[index%len(outside)].ToContact()
		}
		// Only a direct ping opens a NAT mapping.
		r.contact.Relays = nil
		excluded = append(excluded, r.contact.ID)
		s.ping(r)
	}
	return s
}

func (s *relaySet) stop() {
	for _, r := range s.relays {
		r.cancelStep()
	}
}

func (s *relaySet) list() (members []ring.Member) {
	for _, r := range s.relays {
		members = append(members, r.contact.ToMember())
	}
	return members
}

// testConnection pings one relay now, unless all have failed.
func (s *relaySet) testConnection() {
	if index := slices.IndexFunc(s.relays[:], func(r relay) bool { return r.isIdle }); index >= 0 {
		s.relays[index].cancelStep()
		s.ping(&s.relays[index])
	}
}

func (s *relaySet) ping(r *relay) {
	e, options := s.set.env, rpc.CallOptions{Timeout: 2 * callTimeout, Once: s.set.isSilent()}
	r.isIdle = false
	r.cancelStep = rpc.Call(s.set.transport, r.contact, &message.Ping{}, options, func(pong *message.Pong, err error) {
		if err != nil {
			r.cancelStep = e.After(s.reserveRetryDelay(), func() { s.ping(r) })
			s.set.noteTimeout()
			s.handleFailure(r)
			return
		}
		r.isIdle, r.cancelStep = true, e.After(env.AddJitter(e, pingInterval), func() { s.ping(r) })
		s.handleAnswer(r, pong.Observed)
		s.set.noteAnswer()
	})
}

// reserveRetryDelay returns the time from a failed ping to the next one of its relay.
func (s *relaySet) reserveRetryDelay() time.Duration {
	e := s.set.env
	if !s.set.isSilent() {
		return env.AddJitter(e, callTimeout)
	}
	s.retryAt = max(s.retryAt+min((e.Now()-s.answeredAt)/silenceDivisor, pingInterval), e.Now())
	return s.retryAt - e.Now()
}

func (s *relaySet) handleFailure(r *relay) {
	for _, candidate := range s.set.router.SampleContacts(2 * len(s.relays)) {
		if !slices.ContainsFunc(s.relays[:], func(other relay) bool { return other.contact.ID == candidate.ID }) {
			r.contact, r.observed = candidate.ToMember().ToContact(), netip.AddrPort{}
			break
		}
	}
	silence := s.set.env.Now() - s.answeredAt
	if !s.isDisconnected && silence > overload.ExtendTimeout(s.set.transport, mappingTimeout, overload.Fallback) {
		s.isDisconnected = true
		s.set.reportDisconnection(silence)
	}
}

func (s *relaySet) handleAnswer(r *relay, observed netip.AddrPort) {
	e := s.set.env
	silence := max(e.Now()-s.answeredAt, e.WallTime().Sub(s.answerWallTime))
	if silence > mappingTimeout || r.observed.IsValid() && r.observed.Addr() != observed.Addr() {
		for index := range s.relays {
			s.relays[index].observed = netip.AddrPort{}
		}
		s.set.refreshWatches()
	}
	r.observed, s.answeredAt, s.answerWallTime, s.isDisconnected = observed, e.Now(), e.WallTime(), false
}
