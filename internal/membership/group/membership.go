package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/membership/candidates"
	"pollen.example/pollen/internal/membership/contacts"
	"pollen.example/pollen/internal/membership/detector"
	"pollen.example/pollen/internal/membership/fence"
	"pollen.example/pollen/internal/membership/gossip"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/recovery"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/overload"
)

// membership is the local peer's slot in one configuration.
type membership struct {
	*services
	*view
	manager   *Manager
	slot      int
	state     lifecycle.State
	createdAt time.Duration

	successorSet
	takeover
	handoff
	lingering
	resumption
	planning
	recoveryState

	offer        ordererOffer
	arbiter      *recovery.Arbiter
	agreement    *agreement.Machine
	channel      *gossip.Channel
	watcher      *detector.Watcher
	leaseRenewal *fence.Renewal
	contacts     *contacts.Tracker
	// published holds the latest claim of each kind that this process has signed.
	published [ring.ClaimKindCount]*ring.Claim
	// openSignature is nil until the loader has permitted the loading group to open.
	openSignature *identity.Signature

	cancelTick env.Cancel
	nextTickAt time.Duration
	// busySince is when the current transition started, or zero.
	busySince                                                     time.Duration
	pulledAt, pulledInReturnAt, notifiedAt, repairedAt, checkedAt time.Duration
	// offeredAt is the time of the latest offer of the route.
	offeredAt time.Duration
}

// addMembership starts the local peer's membership in v.
func (g *Manager) addMembership(v *view) *membership {
	now := g.env.Now()
	m := &membership{services: &g.services, manager: g, view: v, slot: v.config.FindSlot(g.key.ID()), pulledAt: now, repairedAt: now}
	m.successorSet = successorSet{own: v, ownState: &m.state, isCurrent: g.isRouteCurrent, isDropped: g.dropped.Includes}
	m.createdAt, m.agreement = now, agreement.New(v.config, m.slot, agreement.State{})
	m.channel = gossip.NewChannel(gossip.Options{
		Env: g.env, Transport: g.transport, Host: m, Config: v.config, Slot: m.slot, Pool: &v.pool,
		// shortenProof needs more ready statements than a bare quorum.
		ReportDelay: g.timing.Debounce, ForwardsAllReady: v.proof != nil && len(v.proof.Steps) > 1,
	})
	m.watcher, v.member = g.detector.NewWatcher(v.config, m.slot), m
	m.arbiter, m.stallDetector = m.newArbiter(), recovery.NewStallDetector(v.config, m.slot, g.timing)
	options := candidates.MemberOptions{
		Env: g.env, Transport: g.transport, Config: v.config, Tag: v.tag, Timing: g.timing,
		FindList: m.findList, IsBusy: m.isBusy, ScheduleTick: m.scheduleTick,
	}
	m.invitations, m.listFetcher = candidates.NewInvitations(options), candidates.NewFetcher(options)
	m.leaseRenewal = g.leases.NewRenewal(fence.Member{
		Config: v.config, Slot: m.slot, State: &m.state, ListPredecessors: func() []*ring.Config { return listConfigs(v.predecessors) },
	})
	m.contacts = contacts.NewTracker(contacts.Options{
		Env: g.env, Transport: g.transport, Network: g.network, Timing: g.timing, Config: v.config, Slot: m.slot,
	})
	if v.isActive() {
		m.state.Add(lifecycle.Activated)
	}
	g.memberships = append(g.memberships, m)
	g.env.After(0, m.leaseRenewal.Renew)
	m.scheduleTick(timing.FastTick)
	return m
}

// stop ends all activity of the membership, and leaves its saved state.
func (m *membership) stop() {
	m.state.Add(lifecycle.Stopped)
	m.member = nil
	m.cancelTick.Stop()
	m.channel.Close()
	m.stopTransfers()
	m.manager.memberships = slices.DeleteFunc(m.manager.memberships, func(other *membership) bool { return other == m })
}

// drop forgets the membership permanently, because a later configuration holds replaced.
func (m *membership) drop(replaced keyspace.Prefix) {
	m.stop()
	// A void order may outrank the configurations that serve the rest of its range.
	dropped := m.config.Ref
	if m.proof == nil && dropped.Prefix.Covers(replaced) {
		dropped.Prefix = replaced
	}
	m.manager.dropped.Add(dropped)
	stored.OpenMemberships(m.store).Delete(m.buildSaved())
	m.log("membership dropped")
}

func (m *membership) log(event string, attributes ...any) {
	m.env.Logger().Debug(event, append([]any{"configuration", m.config.Ref}, attributes...)...)
}

// advance takes the steps that a new statement or certificate can enable.
func (m *membership) advance() {
	m.advanceHandoff()
	m.advanceRecovery()
	m.advanceAgreement(agreement.Input{})
	if m.busySince == 0 && !m.state.Has(lifecycle.Stopped) && m.isBusy() {
		m.busySince = m.env.Now()
		m.delayPulls()
		m.scheduleTick(timing.FastTick)
	}
}

// scheduleTick runs tick within delay.
func (m *membership) scheduleTick(delay time.Duration) {
	at := m.env.Now() + delay
	if m.state.Has(lifecycle.Stopped) || m.nextTickAt != 0 && m.nextTickAt <= at {
		return
	}
	m.cancelTick.Stop()
	m.nextTickAt, m.cancelTick = at, m.env.After(delay, m.tick)
}

// tick does the periodic work. A transition ticks fast at first and slows down as it lasts.
func (m *membership) tick() {
	m.nextTickAt = 0
	m.dropIfUnneeded()
	if m.state.Has(lifecycle.Stopped) {
		return
	}
	m.leaseRenewal.Renew()
	if m.proof != nil && !m.isReplaced() {
		m.runPeriodicChecks()
	}
	m.manager.advance()
	delay := m.timing.Tick
	if m.isBusy() {
		delay = min(delay, max(overload.ExtendTimeout(m.transport, timing.FastTick, overload.Reply), (m.env.Now()-m.busySince)/8))
	} else {
		m.busySince = 0
	}
	m.scheduleTick(env.AddJitter(m.env, delay))
}

func (m *membership) runPeriodicChecks() {
	m.updateContacts()
	m.detector.SendHeartbeats(m.config)
	m.pullFacts()
	m.repair()
	m.checkForNewerConfiguration()
	m.announceOldSignature()
	if !m.isActive() {
		m.requestListForRecovery()
		m.prepareEarlyOrder()
		return
	}
	if m.shortenProof() {
		m.save()
	}
	m.watchMembers()
	m.notifyLateMembers()
	m.fetchList()
	m.contactSupervisor()
	m.offerRoute()
	m.prepareMerge()
	m.scheduleEpoch()
	m.checkStall()
	m.publishReport()
}

func (s *services) tryStartInterval(last *time.Duration, interval time.Duration) bool {
	return env.TryStartInterval(s.env, last, interval)
}

// checkForNewerConfiguration asks other groups whether the range has moved on, while the
// member has not caught up or a transition takes long.
func (m *membership) checkForNewerConfiguration() {
	isSlow := m.busySince != 0 && m.env.Now()-m.busySince > m.timing.Heartbeat
	isIsolated := m.detector.ListSuspects(m.config).Count() > m.config.FaultLimit()
	if (isSlow || isIsolated || m.needsCatchUp()) && m.tryStartInterval(&m.checkedAt, m.timing.Heartbeat) {
		m.manager.learnCurrentConfig(m.config.Prefix)
	}
}
