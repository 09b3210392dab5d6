package group

import (
	"encoding/hex"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/recovery"
)

// Names of the state entries in the store.
const (
	membershipStatePrefix   = "group/membership/"
	commitStatePrefix       = "group/commit/"
	listStatePrefix         = "group/list/"
	droppedConfigsStateName = "group/floors"

	stateFormatVersion = 1
	maxSuccessors      = 4
	maxDroppedConfigs  = 1 << 16
)

// savedMembership is the durable part of a membership.
type savedMembership struct {
	own            *message.Description
	activation     []*ring.Certificate
	ready, retired bool
	// keepsPartialVote is set for a member of a recovery that has not taken over yet. Lookups may need its votes.
	keepsPartialVote  bool
	successors        []*message.Description
	ordered, promised *message.Description
	agreement         agreement.State
	recoveryPlans     recovery.Plans
}

// Code implements wire.Value.
func (s *savedMembership) Code(c *wire.Codec) {
	wire.Ref(c, &s.own)
	wire.SliceFunc(c, &s.activation, ring.MaxPredecessors, wire.Ref[ring.Certificate])
	c.Flags(&s.ready, &s.retired, &s.keepsPartialVote)
	wire.SliceFunc(c, &s.successors, maxSuccessors, wire.Ref[message.Description])
	wire.Optional(c, &s.ordered)
	wire.Optional(c, &s.promised)
	wire.Uint(c, &s.agreement.Round)
	s.agreement.Prevote.Code(c)
	s.agreement.Precommit.Code(c)
	wire.Optional(c, &s.agreement.Lock)
	s.recoveryPlans.Code(c)
}

func (s *services) writeState(name string, value wire.Value) {
	s.store.EncodeState(name, stateFormatVersion, value)
}

func (g *Manager) readState(name string, value wire.Value) error {
	return g.store.DecodeState(name, stateFormatVersion, value)
}

func buildMembershipStateName(hash ring.Hash) string {
	return membershipStatePrefix + hex.EncodeToString(hash[:])
}

// save writes the membership. It is durable after the next Store.Sync.
func (m *membership) save() { m.writeState(buildMembershipStateName(m.hash), m.buildSaved()) }

func (m *membership) buildSaved() *savedMembership {
	saved := &savedMembership{
		own: m.describe(), activation: m.activation, ready: m.state.Has(lifecycle.TookOver),
		retired:   m.state.Has(lifecycle.Retired),
		agreement: m.agreement.GetState(), recoveryPlans: m.recoveryPlans,
	}
	saved.keepsPartialVote = m.config.Origin == ring.OriginRecovery && m.state.Has(lifecycle.Joined) && !saved.ready
	for _, successor := range m.successors {
		saved.successors = append(saved.successors, successor.describe())
	}
	if m.ordered != nil {
		saved.ordered = m.ordered.describe()
	}
	if m.promised != nil {
		saved.promised = m.promised.describe()
	}
	return saved
}

// restore loads the floors, lists and memberships.
func (g *Manager) restore() error {
	if err := g.readState(droppedConfigsStateName, wire.Func(g.codeDroppedConfigs)); err != nil {
		return err
	}
	for _, name := range g.store.StateNames(listStatePrefix) {
		list := new(ring.CandidateList)
		if err := g.readState(name, list); err != nil {
			return err
		}
		g.lists = append(g.lists, list)
	}
	g.DropRevokedLists()
	for _, name := range g.store.StateNames(membershipStatePrefix) {
		var saved savedMembership
		if err := g.readState(name, &saved); err != nil {
			return err
		}
		if saved.own.Config.NetworkID != g.network.ID || saved.own.Config.FindSlot(g.key.ID()) < 0 {
			return fmt.Errorf("state %q belongs to another network or member key: use a new data directory", name)
		}
		if g.network.Resets.IsReplaced(saved.own.Config.Ref) {
			g.sealed = append(g.sealed, &sealedMembership{savedMembership: &saved})
		} else {
			g.restoreMembership(&saved)
		}
	}
	if err := g.restoreCommits(); err != nil {
		return err
	}
	return nil
}

func (g *Manager) restoreMembership(saved *savedMembership) {
	m := g.addMembership(g.internDescription(saved.own))
	if saved.ready {
		m.state.Add(lifecycle.TookOver)
	}
	if saved.keepsPartialVote {
		m.state.Add(lifecycle.Joined)
	}
	if saved.activation != nil {
		m.markActive(saved.activation)
	}
	if saved.retired {
		m.state.Add(lifecycle.Retired)
	}
	m.agreement = agreement.New(m.config, m.slot, saved.agreement)
	m.recoveryPlans, m.reportedActive = saved.recoveryPlans, m.isActive()
	for _, successor := range saved.successors {
		m.markFrozen(g.internDescription(successor))
	}
	if saved.ordered != nil {
		m.ordered = g.internDescription(saved.ordered)
	}
	if saved.promised != nil {
		m.markPromised(g.internDescription(saved.promised))
	}
	m.served = m.listServedViews()
	g.publishRoute(m.view)
}

func (g *Manager) codeDroppedConfigs(c *wire.Codec) {
	wire.Slice(c, &g.droppedConfigs, maxDroppedConfigs)
}

func (g *Manager) markDropped(ref ring.Ref) {
	g.droppedConfigs = append(slices.DeleteFunc(g.droppedConfigs, func(dropped ring.Ref) bool {
		return ref.Prefix.Covers(dropped.Prefix) && ref.Compare(dropped) >= 0
	}), ref)
	g.writeState(droppedConfigsStateName, wire.Func(g.codeDroppedConfigs))
}

func (g *Manager) isDropped(ref ring.Ref) bool {
	return slices.ContainsFunc(g.droppedConfigs, func(dropped ring.Ref) bool { return dropped.Prefix.Overlaps(ref.Prefix) && dropped.Compare(ref) >= 0 })
}
