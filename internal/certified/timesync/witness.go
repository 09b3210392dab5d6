package timesync

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
)

const (
	// witnessTerm is the time between two draws of the witnesses' group.
	witnessTerm = 30 * time.Minute
	// routeRefreshInterval limits the searches for the successors of failed witnesses, and the replacements of their group.
	routeRefreshInterval = time.Minute
)

// witnessSet holds the members of the group of key. Any proven configuration is safe, so the choice needs no secrecy.
type witnessSet struct {
	key                              keyspace.Key
	drawnAt, refreshedAt, replacedAt time.Duration
	// config is the newest known configuration of key, or nil. members are its members, except for the local peer.
	config  *ring.Config
	members []*witness
}

type witness struct {
	contact ring.Contact
	// replyTime is the smoothed duration of its replies, or zero before the first.
	replyTime time.Duration
	// penalty is set while it is silent or outvoted.
	penalty int
}

func (w *witness) addReplyTime(sample time.Duration) {
	w.replyTime = (cmp.Or(w.replyTime, sample) + sample) / 2
}

// getMargin returns the number by which confirmations must exceed objections. One of them then comes
// from an honest member whose clocks have not paused.
func (w *witnessSet) getMargin() int { return w.config.FaultLimit() + 1 }

func (w *witnessSet) findWitness(id identity.ID) *witness {
	for _, member := range w.members {
		if member.contact.ID == id {
			return member
		}
	}
	return nil
}

// followConfig makes the members of config the witnesses, except for self.
func (w *witnessSet) followConfig(config *ring.Config, self identity.ID) {
	if w.config != nil && config.Compare(w.config.Ref) <= 0 {
		return
	}
	var members []*witness
	for slot := range config.Members {
		if contact := config.Contact(slot); contact.ID != self {
			member := cmp.Or(w.findWitness(contact.ID), new(witness))
			member.contact = contact
			members = append(members, member)
		}
	}
	w.config, w.members = config, members
}

// rankWitnesses returns the witnesses in the order in which to ask them.
func (w *witnessSet) rankWitnesses() []*witness {
	return slices.SortedStableFunc(slices.Values(w.members), func(a, b *witness) int {
		return cmp.Or(cmp.Compare(a.penalty, b.penalty), cmp.Compare(a.replyTime, b.replyTime))
	})
}

// resolveWitnesses runs onDone, possibly at once, when s.witnesses has a configuration or cannot get one.
func (s *Service) resolveWitnesses(onDone func(isResolved bool)) {
	w, now := &s.witnesses, s.env.Now()
	if !env.IsRecent(w.drawnAt, now, witnessTerm) {
		*w = witnessSet{drawnAt: now}
		binary.BigEndian.PutUint64(w.key[:], s.env.Random().Uint64())
	}
	// Most members of an expired route have left, and those that remain are more likely to collude.
	cached := s.router.FindRoute(w.key)
	if cached != nil && !cached.IsExpired(now) {
		w.followConfig(cached.Config, s.transport.Self())
	}
	if w.config != nil {
		onDone(true)
		return
	}
	s.router.Search(w.key, routing.SearchOptions{Width: routing.MaxWidth, IsSuspect: cached != nil}, func(route *routing.Route, err error) {
		if err == nil && route.Config.Prefix.Contains(w.key) {
			w.followConfig(route.Config, s.transport.Self())
		}
		onDone(w.config != nil)
	})
}

// ReplaceWitnesses makes the members of the group of key the witnesses, at a limited rate. The caller holds a
// certificate of that group, and the present witnesses are overdue. A running survey restarts there.
func (s *Service) ReplaceWitnesses(key keyspace.Key) {
	w, now := &s.witnesses, s.env.Now()
	if w.config != nil && w.config.Prefix.Contains(key) || env.IsRecent(w.replacedAt, now, routeRefreshInterval) {
		return
	}
	*w = witnessSet{key: key, drawnAt: now, replacedAt: now}
	if overdue := s.surveys.running; overdue != nil {
		s.startSurvey()
		s.surveys.running.observers, overdue.observers = overdue.observers, nil
	}
}

// refreshWitnessRoute looks for a newer configuration of the witnesses' group, at a limited rate.
func (s *Service) refreshWitnessRoute() {
	if now := s.env.Now(); !env.IsRecent(s.witnesses.refreshedAt, now, routeRefreshInterval) {
		s.witnesses.refreshedAt = now
		s.router.Resolve(s.witnesses.key, true, func(*ring.Proof, error) {})
	}
}
