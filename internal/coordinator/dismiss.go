package coordinator

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// The members of a reopened configuration have promised nothing. If a quorum of them returns, it serves beside the
// new group until its members receive a proof of that group.

// dismissalLists is the number of list intervals for which the supervisor calls those members.
const dismissalLists = 16

// dismissalRate limits the calls that puzzle requests cause, which anyone can send.
var dismissalRate = ratelimit.Rate{Interval: 10 * time.Millisecond, Burst: 2 * ring.MaxGroupSize}

// dismissMembers calls each member of lost twice per heartbeat, until it has acknowledged the replacement.
func (s *Supervisor) dismissMembers(lost *ring.Config) {
	deadline := s.env.Now() + dismissalLists*s.network.Timing.ListInterval
	for slot := range lost.Members {
		s.dismissMember(lost, slot, deadline)
	}
}

func (s *Supervisor) dismissMember(lost *ring.Config, slot int, deadline time.Duration) {
	s.sendReplacement(s.findContact(lost, slot), lost.Ref, func() {
		if s.env.Now() < deadline {
			s.env.After(env.AddJitter(s.env, s.network.Timing.Heartbeat/2), func() { s.dismissMember(lost, slot, deadline) })
		}
	})
}

// dismissRegistrant sends the replacement of a configuration in known that a reopening has ended.
func (s *Supervisor) dismissRegistrant(request *rpc.Request, known []ring.Ref) {
	index := slices.IndexFunc(known, func(ref ring.Ref) bool { return s.findReplacement(ref) != nil })
	if index >= 0 && s.dismissals.Take(s.env.Now(), dismissalRate) {
		s.sendReplacement(ring.Contact{ID: request.From, Address: request.Address}, known[index], func() {})
	}
}

// findReplacement returns a reopened group that shares a key with ref and has a higher generation, or nil.
func (s *Supervisor) findReplacement(ref ring.Ref) *group {
	// Any group of the range ends the membership, so the first few suffice for a forged wide prefix.
	overlapping, _ := s.groups.findOverlapping(ref.Prefix)
	for _, g := range overlapping[:min(len(overlapping), ring.MaxPredecessors)] {
		if g.ref.Generation > ref.Generation && g.config().Era > 0 {
			return g
		}
	}
	return nil
}

// sendReplacement pings peer first, because its address may be forged or belong to another host by now.
func (s *Supervisor) sendReplacement(peer ring.Contact, ref ring.Ref, onFailure func()) {
	s.Transport.Call(peer, &message.Ping{}, rpc.CallOptions{Timeout: probeTimeout, Once: true}, func(_ message.Message, err error) {
		g := s.findReplacement(ref)
		if err != nil || g == nil || g.pendingSyncCount > 0 {
			onFailure()
			return
		}
		s.Transport.Call(peer, &message.Assignment{Proof: g.proof}, rpc.CallOptions{Timeout: callTimeout}, func(_ message.Message, err error) {
			if err != nil {
				onFailure()
			}
		})
	})
}
