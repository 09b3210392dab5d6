package group

import (
	"fmt"

	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/membership/candidates"
	"pollen.example/pollen/internal/membership/former"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/network/rpc"
)

// save writes the membership. It is durable after the next Store.Sync.
func (m *membership) save() { stored.OpenMemberships(m.store).Write(m.buildSaved()) }

func (m *membership) buildSaved() *stored.Membership {
	saved := &stored.Membership{
		Own: m.describe(), Activation: m.activation,
		IsReady: m.state.Has(lifecycle.TookOver), IsRetired: m.state.Has(lifecycle.Retired),
		Agreement: m.agreement.GetState(), RecoveryPlans: m.recoveryPlans,
	}
	saved.KeepsPartialVote = m.config.Origin == ring.OriginRecovery && m.state.Has(lifecycle.Joined) && !saved.IsReady
	for _, successor := range m.successors {
		saved.Successors = append(saved.Successors, successor.describe())
	}
	if m.ordered != nil {
		saved.Ordered = m.ordered.describe()
	}
	if m.promised != nil {
		saved.Promised = m.promised.describe()
	}
	return saved
}

// restore loads the durable state, and starts the memberships that no reset has sealed.
func (g *Manager) restore(mux *rpc.Mux, writeRecord func(*record.Record, func(isSaved, isRefused bool))) (err error) {
	g.dropped, err = stored.ReadDropped(g.store)
	if err != nil {
		return err
	}
	g.lists, err = candidates.LoadLists(g.store, g.network)
	if err != nil {
		return err
	}
	options := former.Options{
		Env: g.env, Transport: g.transport, Network: g.network, Store: g.store, Dropped: g.dropped, ID: g.key.ID(),
		Resolve: g.router.Resolve, SendHeartbeats: g.detector.SendHeartbeats, IsResigning: g.IsResigning, Interval: g.timing.Tick,
		Transfers: g.transfers, WriteRecord: writeRecord,
	}
	g.formerIdentities, err = former.LoadIdentities(options)
	if err != nil {
		return err
	}
	g.sealed, err = former.LoadSealed(options, mux)
	if err != nil {
		return err
	}
	memberships, err := stored.OpenMemberships(g.store).ReadAll()
	for _, saved := range memberships {
		switch config := saved.Own.Config; {
		case config.NetworkID != g.network.ID || config.FindSlot(g.key.ID()) < 0:
			return fmt.Errorf("stored membership %v belongs to another network or member key: use a new data directory", config.Ref)
		case g.network.Resets.IsReplaced(config.Ref):
			g.sealed.Add(saved)
		default:
			g.restoreMembership(saved)
		}
	}
	return err
}

func (g *Manager) restoreMembership(saved *stored.Membership) {
	m := g.addMembership(g.internDescription(saved.Own))
	if saved.IsReady {
		m.state.Add(lifecycle.TookOver)
	}
	if saved.KeepsPartialVote {
		m.state.Add(lifecycle.Joined)
	}
	if saved.Activation != nil {
		m.markActive(saved.Activation)
	}
	if saved.IsRetired {
		m.state.Add(lifecycle.Retired)
	}
	m.agreement = agreement.New(m.config, m.slot, saved.Agreement)
	m.recoveryPlans, m.reportedActive = saved.RecoveryPlans, m.isActive()
	for _, successor := range saved.Successors {
		m.markFrozen(g.internDescription(successor))
	}
	if saved.Ordered != nil {
		m.ordered = g.internDescription(saved.Ordered)
	}
	if saved.Promised != nil {
		m.markPromised(g.internDescription(saved.Promised))
	}
	m.served = m.listServedViews()
	g.publishRoute(m.view)
}
