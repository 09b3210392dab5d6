package group

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/group/lifecycle"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// Each registration renews the peer's write lease for all ranges, so the requests in this file are needed only after a
// restart or a pause, and while the supervisor is down. Package fence explains the leases.

// leaseRenewal is the state of a member in obtaining the write lease of its range.
type leaseRenewal struct {
	// leaseDueSince is zero while the lease needs no renewal.
	leaseDueSince, leaseRequestedAt time.Duration
	leaseRequestCount               int
	// isCutOff is set while the member suspects so many others that the rest could grant it no lease.
	isCutOff bool
}

func (m *membership) isFenced() bool { return !m.leases.Covers(m.config.Prefix, 0) }

// renewWriteLease runs at each tick.
func (m *membership) renewWriteLease() {
	if m.state.Has(lifecycle.Replaced | lifecycle.Stopped) {
		return
	}
	m.revokeLeaseIfCutOff()
	isDue := !m.leases.Covers(m.config.Prefix, m.timing.leaseMargin)
	m.trackCondition(&m.leaseDueSince, isDue)
	// The supervisor's probes repeat the request too, so its return needs no frequent retries.
	interval := min(max(m.timing.tick, (m.env.Now()-m.leaseDueSince)/2), m.network.Timing.Lease/3)
	if !isDue || !m.tryStartInterval(&m.leaseRequestedAt, interval) {
		return
	}
	m.manager.requestSupervisorLease(m.slot + m.leaseRequestCount)
	m.leaseRequestCount++
	// The supervisor's grant spares a group that starts as a whole one request for each pair of members.
	delay := m.timing.overdue
	if m.isFenced() && m.state.Has(lifecycle.Joined) && len(m.predecessors) > 0 {
		delay = 0
	}
	m.env.After(delay, m.requestMemberLeases)
}

// revokeLeaseIfCutOff interrupts the member as soon as it notices an isolation, and again when that ends. The bound of
// the fence does not depend on it, but a group that meets again between two silences then cannot renew its own leases.
func (m *membership) revokeLeaseIfCutOff() {
	isCutOff := m.config.Size()-m.detector.ListSuspects(m.config).Count() <= m.config.FaultLimit()
	if isCutOff != m.isCutOff && !m.state.Has(lifecycle.Promised) {
		m.isCutOff, m.leaseDueSince, m.leaseRequestedAt = isCutOff, 0, 0
		m.leases.Revoke(m.config.Prefix)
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
	if !g.tryStartInterval(&g.leaseRequestedAt, g.timing.debounce) {
		return
	}
	acceptReply := g.StartLeaseRequest()
	for offset := range min(2, g.network.CountSupervisors()) {
		g.callForLease(g.network.GetSupervisor(index+offset), keyspace.Prefix{}, callTimeout, acceptReply)
	}
}

func (s *services) callForLease(
	to ring.Contact, prefix keyspace.Prefix, timeout time.Duration, onReply func(*message.WriteLeaseReply),
) env.Cancel {
	request, options := &message.WriteLeaseRequest{Prefix: prefix}, rpc.CallOptions{Timeout: timeout}
	return rpc.Call(s.transport, to, request, options, func(reply *message.WriteLeaseReply, err error) {
		if err == nil {
			onReply(reply)
		}
	})
}

// requestMemberLeases also asks the predecessors of a fenced member. Its own configuration may have too few members
// with a lease, as after a merge, whose members hold that of one half.
func (m *membership) requestMemberLeases() {
	if m.state.Has(lifecycle.Stopped) || m.leases.Covers(m.config.Prefix, m.timing.leaseMargin) {
		return
	}
	for _, predecessor := range m.predecessors {
		prefix := predecessor.config.Prefix
		if prefix.Covers(m.config.Prefix) {
			prefix = m.config.Prefix
		}
		if !m.leases.Covers(prefix, 0) {
			m.requestGroupLease(predecessor.config, prefix)
		}
	}
	m.requestGroupLease(m.config, m.config.Prefix)
}

// requestGroupLease needs the grants of more than FaultLimit members of config, of which one is honest. It waits
// for them longer than the failure detector would, so that slow or lossy links alone do not end a lease.
//
// It first asks a few more members than it needs, and the others only if those are late or refuse.
func (s *services) requestGroupLease(config *ring.Config, prefix keyspace.Prefix) {
	request, others := s.leases.StartRequest(), s.listOtherSlots(config)
	unasked, grantCount, isComplete := others, 0, false
	var cancels []env.Cancel
	countGrants := func() {
		requiredCount := config.FaultLimit() + 1
		if others != config.AllSlots() && s.leases.Covers(prefix, 0) {
			// The member counts itself, but renews alone only in a group of one.
			requiredCount = min(max(1, config.FaultLimit()), others.Count())
		}
		if !isComplete && grantCount >= requiredCount {
			isComplete = true
			s.leases.Add(request, prefix)
			cancelAll(cancels)
		}
	}
	var askMembers func(count int)
	handleReply := func(reply *message.WriteLeaseReply) {
		if s.isUsableGrant(reply) {
			grantCount++
			countGrants()
		} else {
			askMembers(1)
		}
	}
	askMembers = func(count int) {
		responsive, direct := ^s.detector.ListSuspects(config), config.Reachable()
		for ; count > 0 && unasked != 0 && !isComplete; count-- {
			slot := s.pickSlot(cmp.Or(unasked&responsive&direct, unasked&responsive, unasked))
			unasked = unasked.Without(slot)
			cancels = append(cancels, s.callForLease(config.Contact(slot), prefix, s.timing.pause, handleReply))
		}
	}
	countGrants()
	askMembers(config.FaultLimit() + 2 + config.FaultLimit()/4)
	cancels = append(cancels, overload.StartTimer(s.env, s.transport, s.timing.overdue, overload.Reply, func() { askMembers(config.Size()) }))
}

func (g *Manager) handleWriteLeaseRequest(request *rpc.Request, m *message.WriteLeaseRequest) {
	isGranted := g.leases.Covers(m.Prefix, 0)
	request.Reply(&message.WriteLeaseReply{IsGranted: isGranted, LastReset: g.network.Resets.GetLastNumber()})
}
