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
	// witnessCount slots are drawn, of which maxMargin collude with probability 3e-5.
	witnessCount = 16
	maxMargin    = 7
	// witnessTerm is the time between two draws. A draw after a failure would let colluders force
	// draws until they hold enough slots.
	witnessTerm = 30 * time.Minute
	// routeRefreshInterval limits the searches for the successors of failed witnesses.
	routeRefreshInterval = time.Minute
	// maxFailedWitnesses is the number of failed witnesses that starts such a search.
	maxFailedWitnesses = 4
)

// witnessSet is a secret order of the slots in the group of a secret key.
type witnessSet struct {
	key                  keyspace.Key
	slots                []int
	drawnAt, refreshedAt time.Duration
	// config is the newest known configuration of key, or nil. members hold the first slots in it.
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

// getMargin returns the number by which confirmations must exceed objections.
func (w *witnessSet) getMargin() int { return min(maxMargin, w.config.FaultLimit()+1) }

func (w *witnessSet) findWitness(id identity.ID) *witness {
	for _, member := range w.members {
		if member.contact.ID == id {
			return member
		}
	}
	return nil
}

// followConfig makes the holders of the drawn slots in config the witnesses, except for self.
func (w *witnessSet) followConfig(config *ring.Config, self identity.ID) {
	if w.config != nil && config.Compare(w.config.Ref) <= 0 {
		return
	}
	var members []*witness
	for _, slot := range w.slots {
		if slot < config.Size() && len(members) < witnessCount && config.Members[slot].ID != self {
			member := cmp.Or(w.findWitness(config.Members[slot].ID), new(witness))
			member.contact = config.Contact(slot)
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
		*w = witnessSet{slots: s.env.Random().Perm(ring.MaxGroupSize), drawnAt: now}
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

// refreshWitnessRoute looks for a newer configuration of the witnesses' group, at a limited rate.
func (s *Service) refreshWitnessRoute() {
	if now := s.env.Now(); !env.IsRecent(s.witnesses.refreshedAt, now, routeRefreshInterval) {
		s.witnesses.refreshedAt = now
		s.router.Resolve(s.witnesses.key, true, func(*ring.Proof, error) {})
	}
}
