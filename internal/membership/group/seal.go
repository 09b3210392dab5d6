package group

import (
	"fmt"
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/retention"
)

// A membership that a reset invalidates is sealed: the peer never votes, acknowledges, retires or promises there again,
// and only tells the loader what it knew. The stored list of resets makes that durable, and the saved membership stays
// as it was. The peer keeps that and its records until new groups serve the whole range. See spec/reset.pml and
// spec/reset_overlap.pml.

// sealedMembership is what remains of a membership after a reset.
type sealedMembership struct {
	*savedMembership
	// served holds the parts of the range that new groups have been seen to serve.
	served []keyspace.Prefix
}

func (s *sealedMembership) getConfig() *ring.Config { return s.own.Config }

// sealing is the state of a Manager for the ranges that are being reset.
type sealing struct {
	sealed []*sealedMembership
	// committed holds the first configurations that their loaders may have opened.
	committed          []*ring.Proof
	cancelSealedReview env.Cancel
}

// ApplyResets seals the memberships, and stops the learners, that the resets of the network have invalidated.
func (g *Manager) ApplyResets() {
	for _, m := range slices.Clone(g.memberships) {
		if g.network.Resets.IsReplaced(m.config.Ref) {
			m.save()
			m.stop()
			g.sealed = append(g.sealed, &sealedMembership{savedMembership: m.buildSaved()})
			g.env.Logger().Info("membership sealed by a reset", "configuration", m.config.Ref)
		}
	}
	for _, l := range slices.Clone(g.learners) {
		if g.network.Resets.IsReplaced(l.source.config.Ref) {
			l.stop()
		}
	}
	g.reviewSealed()
}

// SampleCandidates returns up to count random reachable candidates of the peer's groups. In a small ring,
// they are the only peers that a group knows beside its own members.
func (g *Manager) SampleCandidates(count int) (sample []ring.Contact) {
	for _, m := range g.memberships {
		if list := m.findList(); list != nil {
			for _, relay := range m.config.SelectStandbyRelays(list.Candidates) {
				sample = append(sample, relay.ToContact())
			}
		}
	}
	g.env.Random().Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	return sample[:min(count, len(sample))]
}

// ListSealedProofs returns the proofs of the sealed memberships.
func (g *Manager) ListSealedProofs() (proofs []*ring.Proof) {
	for _, s := range g.sealed {
		if s.own.Proof != nil && !s.getConfig().IsLoading() {
			proofs = append(proofs, s.own.Proof)
		}
	}
	return proofs
}

func (g *Manager) handleSeal(request *rpc.Request, seal *message.Seal) {
	config, reply := seal.Config, new(message.SealReply)
	if !g.network.Resets.IsReplaced(config.Ref) || !g.network.Resets.HasLoader(request.From) {
		request.Reply(reply)
		return
	}
	s := g.sealSlot(config)
	if s != nil {
		reply.Activation = s.activation
		reply.IsSealed = seal.Commit == nil || g.commitSuccessor(seal.Commit)
	}
	for _, successor := range g.listSealedSuccessors(config) {
		reply.Successors = append(reply.Successors, message.NewTag(successor.Config.Hash()))
	}
	if len(reply.Successors) > message.MaxSealSuccessors || g.store.Err() != nil {
		request.Reply(new(message.SealReply))
		return
	}
	g.store.Sync(func() { request.Reply(reply) })
}

// sealSlot returns the sealed membership in config, which it creates if the peer has not heard of its slot. It returns
// nil if the peer has no slot or has dropped it, and with it perhaps the records.
func (g *Manager) sealSlot(config *ring.Config) *sealedMembership {
	hash := config.Hash()
	for _, s := range g.sealed {
		if s.getConfig().Ref == config.Ref && s.getConfig().Hash() == hash {
			return s
		}
	}
	if config.NetworkID != g.network.ID || config.FindSlot(g.key.ID()) < 0 || g.isDropped(config.Ref) {
		return nil
	}
	own := &message.Description{Succession: ring.Succession{Config: config}}
	s := &sealedMembership{savedMembership: &savedMembership{own: own}}
	g.writeState(buildMembershipStateName(hash), s.savedMembership)
	g.sealed = append(g.sealed, s)
	g.reviewSealed()
	return s
}

// commitSuccessor stores the first configuration of a reset, and reports false if a later reset has invalidated it.
// Either the loader of that reset hears of the configuration, or the configuration lacks this member's commit.
func (g *Manager) commitSuccessor(first *ring.Proof) bool {
	if first.Verify(g.network) != nil {
		return false
	}
	hash := first.Config().Hash()
	if !slices.ContainsFunc(g.committed, func(known *ring.Proof) bool { return known.Config().Hash() == hash }) {
		g.committed = append(g.committed, first)
		g.writeState(buildCommitStateName(first), first)
	}
	return true
}

func buildCommitStateName(first *ring.Proof) string {
	return commitStatePrefix + fmt.Sprintf("%x", first.Config().Hash())
}

// listSealedSuccessors returns the configurations that the peer has helped to take the range of config over, or has
// held since.
func (g *Manager) listSealedSuccessors(config *ring.Config) (successors []*message.Description) {
	for _, s := range g.sealed {
		if s.getConfig().Ref == config.Ref {
			successors = append(append(successors, s.successors...), s.promised)
		} else if s.getConfig().Supersedes(config.Ref) && (config.IsLoading() || !s.getConfig().IsLoading()) {
			successors = append(successors, s.own)
		}
	}
	for _, first := range g.committed {
		if first.Config().Supersedes(config.Ref) {
			successors = append(successors, message.DescribeProof(first))
		}
	}
	// The loader derives a half of a split that lacks its proof from the other one.
	return slices.DeleteFunc(successors, func(d *message.Description) bool {
		return d == nil || d.Proof == nil && d.Order == nil
	})
}

// findSealedDescription returns the description of a sealed membership or of one of its successors, or nil.
func (g *Manager) findSealedDescription(tag message.Tag) *message.Description {
	for _, s := range g.sealed {
		for _, description := range append(g.listSealedSuccessors(s.getConfig()), s.own) {
			if message.NewTag(description.Config.Hash()) == tag {
				return description
			}
		}
	}
	return nil
}

// reviewSealed repeats itself while a membership is sealed. Its heartbeats let the loader reach a member behind NAT.
func (g *Manager) reviewSealed() {
	g.cancelSealedReview.Stop()
	for _, s := range g.sealed {
		g.detector.SendHeartbeats(s.getConfig())
	}
	if len(g.sealed) > 0 {
		g.cancelSealedReview = g.env.After(g.timing.tick, g.reviewSealed)
	}
}

// collectSealed releases the sealed memberships whose ranges serve again.
func (g *Manager) collectSealed() {
	for _, s := range g.sealed {
		g.checkServed(s, s.getConfig().Prefix)
	}
}

// checkServed adds to s.served the groups in prefix that serve, and releases s once they cover its range.
func (g *Manager) checkServed(s *sealedMembership, prefix keyspace.Prefix) {
	if prefix.IsCoveredBy(s.served) {
		return
	}
	g.router.Resolve(prefix.FirstKey(), true, func(route *ring.Proof, err error) {
		if err != nil || !route.Config().Supersedes(s.getConfig().Ref) {
			return
		}
		if !route.Config().Prefix.Covers(prefix) {
			g.checkServed(s, prefix.Extend(0, 1))
			g.checkServed(s, prefix.Extend(1, 1))
			return
		}
		retention.CheckServing(g.transport, route.Config(), func() {
			s.served = append(s.served, prefix)
			if s.getConfig().Prefix.IsCoveredBy(s.served) {
				g.releaseSealed(s)
			}
		})
	})
}

func (g *Manager) releaseSealed(s *sealedMembership) {
	g.markDropped(s.getConfig().Ref)
	g.store.SetState(buildMembershipStateName(s.getConfig().Hash()), nil)
	g.sealed = slices.DeleteFunc(g.sealed, func(other *sealedMembership) bool { return other == s })
	g.committed = slices.DeleteFunc(g.committed, func(first *ring.Proof) bool {
		isNeeded := slices.ContainsFunc(g.sealed, func(s *sealedMembership) bool {
			return first.Config().Supersedes(s.getConfig().Ref)
		})
		if !isNeeded {
			g.store.SetState(buildCommitStateName(first), nil)
		}
		return !isNeeded
	})
}

// isSealedKey reports whether the store holds key on behalf of a sealed membership.
func (g *Manager) isSealedKey(key keyspace.Key) bool {
	return slices.ContainsFunc(g.sealed, func(s *sealedMembership) bool { return s.getConfig().Prefix.Contains(key) })
}

func (g *Manager) restoreCommits() error {
	for _, name := range g.store.StateNames(commitStatePrefix) {
		first := new(ring.Proof)
		if err := g.readState(name, first); err != nil {
			return err
		}
		g.committed = append(g.committed, first)
	}
	return nil
}
