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

// dismissMembers calls each member of lost twice per heartbeat, until it has acknowledged the replacement. A restarted
// supervisor begins again.
func (s *Supervisor) dismissMembers(lost *ring.Config) {
	if lost.Size() == 0 {
		return
	}
	name, pendingCount := dismissalStatePrefix+lost.String(), lost.Size()
	s.writeState(name, lost)
	deadline := s.env.Now() + dismissalLists*s.network.Timing.ListInterval
	for slot := range lost.Members {
		s.dismissMember(lost, slot, deadline, func() {
			if pendingCount--; pendingCount == 0 {
				s.store.SetState(name, nil)
			}
		})
	}
}

func (s *Supervisor) dismissMember(lost *ring.Config, slot int, deadline time.Duration, onDone func()) {
	s.sendReplacement(s.findContact(lost, slot), lost.Ref, func(isAcknowledged bool) {
		if isAcknowledged || s.env.Now() >= deadline {
			onDone()
			return
		}
		s.env.After(env.AddJitter(s.env, s.network.Timing.Heartbeat/2), func() { s.dismissMember(lost, slot, deadline, onDone) })
	})
}

func (s *Supervisor) restoreDismissals() error {
	for _, name := range s.store.StateNames(dismissalStatePrefix) {
		lost := new(ring.Config)
		if err := s.readState(name, lost); err != nil {
			return err
		}
		s.dismissMembers(lost)
	}
	return nil
}

// dismissRegistrant sends the replacement of a configuration in known that a reopening or a restore has ended.
func (s *Supervisor) dismissRegistrant(request *rpc.Request, known []ring.Ref) {
	index := slices.IndexFunc(known, func(ref ring.Ref) bool { return s.findReplacement(ref) != nil })
	if index >= 0 && s.dismissals.Take(s.env.Now(), dismissalRate) {
		s.sendReplacement(ring.Contact{ID: request.From, Address: request.Address}, known[index], func(bool) {})
	}
}

// findReplacement returns a reopened or restored group that shares a key with ref and has a higher generation, or nil.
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

// sendReplacement pings peer first, because its address may be forged or belong to another host by now. It then sends
// the network update, because peer may have been away while the key that signs the replacement spread.
func (s *Supervisor) sendReplacement(peer ring.Contact, ref ring.Ref, onDone func(isAcknowledged bool)) {
	options := rpc.CallOptions{Timeout: callTimeout}
	sendProof := func(_ message.Message, updateErr error) {
		g := s.findReplacement(ref)
		if g == nil || g.pendingSyncCount > 0 {
			onDone(false)
			return
		}
		proof := g.proof
		if proof.Config().Generation <= ref.Generation {
			onDone(false)
			return
		}
		s.Transport.Call(peer, &message.Assignment{Proof: proof}, options, func(_ message.Message, err error) { onDone(err == nil && updateErr == nil) })
	}
	s.Transport.Call(peer, &message.Ping{}, rpc.CallOptions{Timeout: probeTimeout, Once: true}, func(_ message.Message, err error) {
		switch {
		case err != nil:
			onDone(false)
		case s.network.Update == nil:
			sendProof(nil, nil)
		default:
			s.Transport.Call(peer, &message.NetworkRevision{Revision: s.network.Revision, Update: s.network.Update}, options, sendProof)
		}
	})
}
