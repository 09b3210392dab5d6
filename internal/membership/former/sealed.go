package former

import (
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/retention"
)

// Sealed holds the memberships that resets have invalidated. The peer never votes, acknowledges, retires or promises there
// again, and only tells the loader what it knew. The stored list of resets makes that durable, and the saved membership
// stays as it was, until new groups serve the whole range. See spec/reset.pml and spec/reset_overlap.pml.
type Sealed struct {
	options     Options
	memberships []*sealedMembership
	// committed holds the first configurations that their loaders may have opened.
	committed        []*ring.Proof
	cancelHeartbeats env.Cancel
}

// LoadSealed reads the commits from the store, and answers the loaders of resets on mux.
func LoadSealed(options Options, mux *rpc.Mux) (*Sealed, error) {
	committed, err := stored.OpenCommits(options.Store).ReadAll()
	s := &Sealed{options: options, committed: committed}
	rpc.Handle(mux, s.handleSeal)
	return s, err
}

// Add seals saved, which is in the store. Call SendHeartbeats afterwards.
func (s *Sealed) Add(saved *stored.Membership) {
	s.memberships = append(s.memberships, &sealedMembership{Membership: saved})
}

// ListPrefixes returns the ranges whose records must stay.
func (s *Sealed) ListPrefixes() (prefixes []keyspace.Prefix) {
	for _, m := range s.memberships {
		prefixes = append(prefixes, m.getConfig().Prefix)
	}
	return prefixes
}

// sealedMembership is what remains of a membership after a reset.
type sealedMembership struct {
	*stored.Membership
	// served holds the parts of the range that new groups have been seen to serve.
	served []keyspace.Prefix
	writeBack
}

func (m *sealedMembership) getConfig() *ring.Config { return m.Own.Config }

// ListProofs returns the proofs of the sealed memberships.
func (s *Sealed) ListProofs() (proofs []*ring.Proof) {
	for _, m := range s.memberships {
		if m.Own.Proof != nil && !m.getConfig().IsLoading() {
			proofs = append(proofs, m.Own.Proof)
		}
	}
	return proofs
}

func (s *Sealed) handleSeal(request *rpc.Request, seal *message.Seal) {
	config, reply := seal.Config, new(message.SealReply)
	if !s.options.Network.Resets.IsReplaced(config.Ref) || !s.options.Network.Resets.HasLoader(request.From) {
		request.Reply(reply)
		return
	}
	m := s.sealSlot(config)
	reply.HasNoSlot = m == nil
	if m != nil {
		reply.Activation = m.Activation
		reply.IsSealed = seal.Commit == nil || s.commitSuccessor(seal.Commit)
	}
	for _, successor := range s.listSuccessors(config) {
		reply.Successors = append(reply.Successors, message.NewTag(successor.Config.Hash()))
	}
	if len(reply.Successors) > message.MaxSealSuccessors || s.options.Store.Err() != nil {
		request.Reply(&message.SealReply{HasNoSlot: reply.HasNoSlot})
		return
	}
	s.options.Store.Sync(func() { request.Reply(reply) })
}

// sealSlot returns the sealed membership in config, which it creates if the peer has not heard of its slot. It returns
// nil if the peer has no slot or has dropped it, and with it perhaps the records.
func (s *Sealed) sealSlot(config *ring.Config) *sealedMembership {
	hash := config.Hash()
	for _, m := range s.memberships {
		if m.getConfig().Ref == config.Ref && m.getConfig().Hash() == hash {
			return m
		}
	}
	if config.NetworkID != s.options.Network.ID || config.FindSlot(s.options.ID) < 0 || s.options.Dropped.Includes(config.Ref) {
		return nil
	}
	own := &message.Description{Succession: ring.Succession{Config: config}}
	m := &sealedMembership{Membership: &stored.Membership{Own: own}}
	stored.OpenMemberships(s.options.Store).Write(m.Membership)
	s.memberships = append(s.memberships, m)
	s.SendHeartbeats()
	return m
}

// commitSuccessor stores the first configuration of a reset, and reports false if a later reset has invalidated it.
// Either the loader of that reset hears of the configuration, or the configuration lacks this member's commit.
func (s *Sealed) commitSuccessor(first *ring.Proof) bool {
	if first.Verify(s.options.Network) != nil {
		return false
	}
	hash := first.Config().Hash()
	if !slices.ContainsFunc(s.committed, func(known *ring.Proof) bool { return known.Config().Hash() == hash }) {
		s.committed = append(s.committed, first)
		stored.OpenCommits(s.options.Store).Write(first)
	}
	return true
}

// listSuccessors returns the configurations that the peer has helped to take the range of config over, or has
// held since.
func (s *Sealed) listSuccessors(config *ring.Config) (successors []*message.Description) {
	for _, m := range s.memberships {
		if m.getConfig().Ref == config.Ref {
			successors = append(append(successors, m.Successors...), m.Promised)
		} else if m.getConfig().Supersedes(config.Ref) && (config.IsLoading() || !m.getConfig().IsLoading()) {
			successors = append(successors, m.Own)
		}
	}
	for _, first := range s.committed {
		if first.Config().Supersedes(config.Ref) {
			successors = append(successors, message.DescribeProof(first))
		}
	}
	// The loader derives a half of a split that lacks its proof from the other one.
	return slices.DeleteFunc(successors, func(d *message.Description) bool {
		return d == nil || d.Proof == nil && d.Order == nil
	})
}

// FindDescription returns the description of a sealed membership or of one of its successors, or nil.
func (s *Sealed) FindDescription(tag message.Tag) *message.Description {
	for _, m := range s.memberships {
		for _, description := range append(s.listSuccessors(m.getConfig()), m.Own) {
			if message.NewTag(description.Config.Hash()) == tag {
				return description
			}
		}
	}
	return nil
}

// SendHeartbeats repeats itself while a membership is sealed. The heartbeats let the loader reach a member behind NAT.
func (s *Sealed) SendHeartbeats() {
	s.cancelHeartbeats.Stop()
	for _, m := range s.memberships {
		s.options.SendHeartbeats(m.getConfig())
	}
	if len(s.memberships) > 0 {
		s.cancelHeartbeats = s.options.Env.After(s.options.Interval, s.SendHeartbeats)
	}
}

// ReleaseServed releases the sealed memberships whose ranges serve again.
func (s *Sealed) ReleaseServed() {
	for _, m := range s.memberships {
		s.checkServed(m, m.getConfig().Prefix)
	}
}

// checkServed adds to m.served the groups in prefix that serve, and releases m once they cover its range.
func (s *Sealed) checkServed(m *sealedMembership, prefix keyspace.Prefix) {
	if prefix.IsCoveredBy(m.served) {
		return
	}
	s.options.Resolve(prefix.FirstKey(), true, func(route *ring.Proof, err error) {
		if err != nil || !route.Config().Supersedes(m.getConfig().Ref) {
			return
		}
		if !route.Config().Prefix.Covers(prefix) {
			s.checkServed(m, prefix.Extend(0, 1))
			s.checkServed(m, prefix.Extend(1, 1))
			return
		}
		markServed := func() {
			m.served = append(m.served, prefix)
			if m.getConfig().Prefix.IsCoveredBy(m.served) {
				s.release(m)
			}
		}
		retention.CheckServing(s.options.Transport, route.Config(), func() {
			if s.hasMissedRollback(m, route.Config()) {
				s.writeBackRecords(m, prefix, route.Config(), markServed)
			} else {
				markServed()
			}
		})
	})
}

func (s *Sealed) release(m *sealedMembership) {
	s.options.Dropped.Add(m.getConfig().Ref)
	stored.OpenMemberships(s.options.Store).Delete(m.Membership)
	s.memberships = slices.DeleteFunc(s.memberships, func(other *sealedMembership) bool { return other == m })
	s.committed = slices.DeleteFunc(s.committed, func(first *ring.Proof) bool {
		isNeeded := slices.ContainsFunc(s.memberships, func(m *sealedMembership) bool {
			return first.Config().Supersedes(m.getConfig().Ref)
		})
		if !isNeeded {
			stored.OpenCommits(s.options.Store).Delete(first)
		}
		return !isNeeded
	})
}

// HoldsKey reports whether the store holds key on behalf of a sealed membership.
func (s *Sealed) HoldsKey(key keyspace.Key) bool {
	return slices.ContainsFunc(s.memberships, func(m *sealedMembership) bool { return m.getConfig().Prefix.Contains(key) })
}
