package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/rpc"
)

// Each registration renews the peer's write lease for all ranges, so the requests in this file are needed only after a
// restart or a pause, and while the supervisor is down. Package fence explains the leases.

// leaseRenewal is the state of a member in obtaining the write lease of its range.
type leaseRenewal struct {
	// leaseDueSince is zero while the lease needs no renewal.
	leaseDueSince, leaseRequestedAt, leaseRoundStartedAt time.Duration
	// leaseRounds are the requests to other members that are in progress.
	leaseRounds       []*leaseRound
	leaseRequestCount int
	// isIsolated is set while the member suspects so many others that the rest could grant it no lease.
	isIsolated bool
}

func (m *membership) isFenced() bool { return !m.leases.Covers(m.config.Prefix, 0) }

func (m *membership) needsLease() bool {
	return !m.state.Has(lifecycle.Stopped) && !m.leases.Covers(m.config.Prefix, m.timing.LeaseMargin)
}

// renewWriteLease runs at each tick.
func (m *membership) renewWriteLease() {
	if m.state.Has(lifecycle.Replaced | lifecycle.Stopped) {
		return
	}
	m.revokeLeaseIfIsolated()
	isDue := !m.leases.Covers(m.config.Prefix, m.timing.LeaseMargin)
	timing.TrackCondition(&m.leaseDueSince, m.env.Now(), isDue)
	// The supervisor's probes repeat the request too, so its return needs no frequent retries.
	interval := min(max(m.timing.Tick, (m.env.Now()-m.leaseDueSince)/2), m.network.Timing.Lease/3)
	if !isDue || !m.tryStartInterval(&m.leaseRequestedAt, interval) {
		return
	}
	m.manager.requestSupervisorLease(m.slot + m.leaseRequestCount)
	m.leaseRequestCount++
	// A supervisor's grant, also a slow one, spares the requests to the members.
	delay := m.timing.Overdue
	if !m.isFenced() {
		delay = m.timing.LeaseMargin / 4
	} else if m.state.Has(lifecycle.Joined) && len(m.predecessors) > 0 {
		delay = 0
	}
	m.env.After(delay, m.requestMemberLeases)
}

// revokeLeaseIfIsolated interrupts the member as soon as it notices an isolation, and again when that ends. The bound of
// the fence does not depend on it, but a group that meets again between two silences then cannot renew its own leases.
func (m *membership) revokeLeaseIfIsolated() {
	isIsolated := m.config.Size()-m.detector.ListSuspects(m.config).Count() <= m.config.FaultLimit()
	if isIsolated != m.isIsolated && !m.state.Has(lifecycle.Promised) {
		m.isIsolated, m.leaseDueSince, m.leaseRequestedAt = isIsolated, 0, 0
		m.leases.Revoke(m.config.Prefix)
		for _, round := range m.leaseRounds {
			round.stop()
		}
	}
}

// StartLeaseRequest must precede a request to the supervisor. The result takes the reply.
func (g *Manager) StartLeaseRequest() (acceptReply func(*message.WriteLeaseReply)) {
	request := g.leases.StartRequest()
	return func(reply *message.WriteLeaseReply) {
		if g.isUsableGrant(reply) {
			g.leases.Add(request, keyspace.Prefix{})
		}
	}
}

// isUsableGrant leaves the fetch of an unknown reset to the transport, whose messages carry the number of resets.
func (s *services) isUsableGrant(reply *message.WriteLeaseReply) bool {
	return reply.IsGranted && s.network.Resets.Contains(reply.LastReset)
}

// requestSupervisorLease asks the supervisor with index, and the next one in case that is down.
func (g *Manager) requestSupervisorLease(index int) {
	if !g.tryStartInterval(&g.leaseRequestedAt, g.timing.Debounce) {
		return
	}
	acceptReply := g.StartLeaseRequest()
	for offset := range min(2, g.network.CountSupervisors()) {
		g.callForLease(g.network.GetSupervisor(index+offset), keyspace.Prefix{}, acceptReply)
	}
}

// callForLease sends one datagram. It waits for the reply longer than the failure detector would, so that slow links alone
// do not end a lease.
func (s *services) callForLease(to ring.Contact, prefix keyspace.Prefix, onReply func(*message.WriteLeaseReply)) env.Cancel {
	request, options := &message.WriteLeaseRequest{Prefix: prefix}, rpc.CallOptions{Timeout: s.timing.Pause, Once: true}
	return rpc.Call(s.transport, to, request, options, func(reply *message.WriteLeaseReply, err error) {
		if err == nil {
			onReply(reply)
		}
	})
}

// requestMemberLeases also asks the predecessors of a fenced member. Its own configuration may have too few members
// with a lease, as after a merge, whose members hold that of one half.
func (m *membership) requestMemberLeases() {
	m.leaseRounds = slices.DeleteFunc(m.leaseRounds, func(round *leaseRound) bool { return round.isStopped })
	if !m.needsLease() || len(m.leaseRounds) > 0 {
		return
	}
	if !m.tryStartInterval(&m.leaseRoundStartedAt, min((m.env.Now()-m.leaseDueSince)*2/3, m.network.Timing.Lease/2)) {
		return
	}
	for _, predecessor := range m.predecessors {
		prefix := predecessor.config.Prefix
		if prefix.Covers(m.config.Prefix) {
			prefix = m.config.Prefix
		}
		if !m.leases.Covers(prefix, 0) {
			m.startLeaseRound(predecessor.config, prefix)
		}
	}
	m.startLeaseRound(m.config, m.config.Prefix)
}

func (g *Manager) handleWriteLeaseRequest(request *rpc.Request, m *message.WriteLeaseRequest) {
	isGranted := g.leases.Covers(m.Prefix, 0)
	request.Reply(&message.WriteLeaseReply{IsGranted: isGranted, LastReset: g.network.Resets.GetLastNumber()})
}
