package candidates

import (
	"iter"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/storage/statesync"
)

const (
	// maxLearners limits the ranges for which one peer tracks invitations.
	maxLearners = 64
	// maxUnknownSources limits the configurations whose invitations wait for a description.
	maxUnknownSources = 16
)

// Source is the configuration whose range a learner copies.
type Source struct {
	Config *ring.Config
	Tag    message.Tag
}

// Inviter is the sender of an Invitation, with its flag.
type Inviter struct {
	ID         identity.ID
	DefersCopy bool
}

// LearnerOptions are the dependencies of Learners.
type LearnerOptions struct {
	Transfers *statesync.Service
	Timing    *timing.Intervals
	// HasJoined reports whether the peer has caught up as a member of a successor of source.
	HasJoined      func(source *ring.Config) bool
	SendHeartbeats func(source *ring.Config)
	// StartRepair runs anti-entropy with a member of source.
	StartRepair func(repairer *statesync.Repairer, source Source)
	OnCopied    func()
}

// Learners copies the ranges that the peer expects to hold soon, and keeps the copies current. A copy has a lower priority
// than lookups. The group waits for it only for a while: the peer then becomes a member, and finishes it as one.
type Learners struct {
	options  LearnerOptions
	learners []*learner
	// earlyInviters holds the invitations that arrived before their configuration.
	earlyInviters *lru.Cache[message.Tag, []Inviter]
}

// learner is the state of one range.
type learner struct {
	source Source
	// copyRequesters are the inviters whose latest invitation asks for the copy.
	inviters, copyRequesters ring.Slots
	// renewedAt is the time of the latest invitation.
	renewedAt              time.Duration
	isInvited, hasCopied   bool
	repairer               statesync.Repairer
	cancelCopy, cancelTick env.Cancel
}

// NewLearners returns Learners without a range.
func NewLearners(options LearnerOptions) *Learners {
	return &Learners{options: options, earlyInviters: lru.New[message.Tag, []Inviter](maxUnknownSources)}
}

// DeferInvitation keeps an invitation until the description of its configuration arrives.
func (s *Learners) DeferInvitation(tag message.Tag, from Inviter) {
	inviters, _ := s.earlyInviters.Get(tag)
	inviters = slices.DeleteFunc(inviters, func(other Inviter) bool { return other.ID == from.ID })
	if len(inviters) < 2*ring.MaxGroupSize {
		s.earlyInviters.Add(tag, append(inviters, from))
	}
}

// TakeDeferredInvitations removes and returns the invitations that wait for the configuration tag.
func (s *Learners) TakeDeferredInvitations(tag message.Tag) []Inviter {
	inviters, _ := s.earlyInviters.Get(tag)
	s.earlyInviters.Remove(tag)
	return inviters
}

// CountInvitation reports whether the peer has copied the range of source. The copy starts or stops only when more than
// FaultLimit members request that, so colluders cannot cause transfers.
func (s *Learners) CountInvitation(source Source, from Inviter) (hasCopied bool) {
	slot, faultLimit := source.Config.FindSlot(from.ID), source.Config.FaultLimit()
	if slot < 0 {
		return false
	}
	l := s.ensureLearner(source)
	if l == nil || l.source.Tag != source.Tag {
		return false
	}
	l.inviters, l.copyRequesters = l.inviters.With(slot), l.copyRequesters.With(slot)
	if from.DefersCopy {
		l.copyRequesters = l.copyRequesters.Without(slot)
	}
	if l.inviters.Count() <= faultLimit {
		return l.hasCopied
	}
	l.renewedAt, l.isInvited = s.options.Transfers.Env.Now(), true
	switch {
	case l.copyRequesters.Count() > faultLimit:
		s.startCopy(l)
	case l.cancelCopy != nil && !l.hasCopied && (l.inviters&^l.copyRequesters).Count() > faultLimit:
		s.log(l, "learner paused")
		l.cancelCopy()
		l.cancelCopy = nil
	}
	return l.hasCopied
}

// Copy starts or renews the learner of source without an invitation, as before a merge.
func (s *Learners) Copy(source Source) {
	l := s.ensureLearner(source)
	if l != nil {
		l.renewedAt, l.isInvited = s.options.Transfers.Env.Now(), true
		s.startCopy(l)
	}
}

// ensureLearner returns the learner of the range of source, which it creates or moves on to source. It returns nil at the limit.
func (s *Learners) ensureLearner(source Source) *learner {
	for _, l := range s.learners {
		if l.source.Config.Prefix == source.Config.Prefix {
			if source.Config.Supersedes(l.source.Config.Ref) {
				l.source, l.inviters, l.copyRequesters = source, 0, 0
			}
			return l
		}
	}
	if len(s.learners) >= maxLearners {
		return nil
	}
	l := &learner{source: source, renewedAt: s.options.Transfers.Env.Now()}
	l.cancelTick = env.Repeat(s.options.Transfers.Env, s.options.Timing.Tick, func() { s.tick(l) })
	s.learners = append(s.learners, l)
	return l
}

// startCopy does nothing if the copy of l has started.
func (s *Learners) startCopy(l *learner) {
	if l.cancelCopy != nil {
		return
	}
	s.log(l, "learner started")
	transfers := s.options.Transfers
	getSource := func() (*ring.Config, statesync.Scope) {
		return l.source.Config, statesync.Scope{Source: l.source.Tag, Successor: l.source.Tag}
	}
	l.cancelCopy = transfers.CopyInBackground(l.source.Config.Prefix, getSource, func() statesync.Urgency { return statesync.UrgencyLow }, func() {
		s.log(l, "learner copied")
		l.hasCopied = true
		for slot := range l.inviters.All() {
			transfers.Transport.Send(l.source.Config.Contact(slot), &message.LearnerStatus{Tag: l.source.Tag, Copied: true})
		}
		s.options.OnCopied()
	})
}

func (s *Learners) log(l *learner, event string, attributes ...any) {
	_, byteCount := s.options.Transfers.Store.Usage(l.source.Config.Prefix)
	attributes = append([]any{"configuration", l.source.Config.Ref, "byte_count", byteCount}, attributes...)
	s.options.Transfers.Env.Logger().Debug(event, attributes...)
}

func (s *Learners) tick(l *learner) {
	hasJoined := s.options.HasJoined(l.source.Config)
	if hasJoined || s.options.Transfers.Env.Now()-l.renewedAt > s.options.Timing.Batch {
		s.log(l, "learner stopped", "has_joined", hasJoined)
		s.stop(l)
		return
	}
	if l.isInvited {
		s.options.SendHeartbeats(l.source.Config)
	}
	if l.hasCopied {
		s.options.StartRepair(&l.repairer, l.source)
	}
}

func (s *Learners) stop(l *learner) {
	l.cancelTick()
	l.cancelCopy.Stop()
	l.repairer.Stop()
	s.learners = slices.DeleteFunc(s.learners, func(other *learner) bool { return other == l })
}

// StopReplaced stops the learners whose sources resets have invalidated.
func (s *Learners) StopReplaced(resets *ring.ResetList) {
	for _, l := range slices.Clone(s.learners) {
		if resets.IsReplaced(l.source.Config.Ref) {
			s.stop(l)
		}
	}
}

// ListSources iterates over the sources of all learners.
func (s *Learners) ListSources() iter.Seq[Source] {
	return func(yield func(Source) bool) {
		for _, l := range s.learners {
			if !yield(l.source) {
				return
			}
		}
	}
}

// HoldsCopy reports whether a learner has copied all of prefix.
func (s *Learners) HoldsCopy(prefix keyspace.Prefix) bool {
	return slices.ContainsFunc(s.learners, func(l *learner) bool { return l.hasCopied && l.source.Config.Prefix.Covers(prefix) })
}

// HasSourceMember reports whether id is a member of the source of a learner.
func (s *Learners) HasSourceMember(id identity.ID) bool {
	return slices.ContainsFunc(s.learners, func(l *learner) bool { return l.source.Config.FindSlot(id) >= 0 })
}

// IsInvitedByPredecessor reports whether a predecessor of successor has invited the peer.
func (s *Learners) IsInvitedByPredecessor(successor *ring.Config) bool {
	return slices.ContainsFunc(s.learners, func(l *learner) bool {
		return l.isInvited && slices.Contains(successor.Predecessors, l.source.Config.Hash())
	})
}
