package agent

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/driver"
)

// freezePollInterval is the resolution of the end of a freeze.
const freezePollInterval = 100 * time.Millisecond

// FreezeMeter measures the time from when a member stops acknowledging writes until it is active in a successor.
// It decorates the node's transport to notice a freeze, because a constant poll would add to the CPU
// time that a run measures.
type FreezeMeter struct {
	rpc.Transport
	env env.Env
	// listStatuses is nil in a client.
	listStatuses func() []group.Status
	open, ended  []freeze
	isPolling    bool
}

type freeze struct {
	ref        ring.Ref
	start, end time.Duration
}

// Wrap returns the transport that the node must use in place of transport.
func (m *FreezeMeter) Wrap(e env.Env, transport rpc.Transport) rpc.Transport {
	m.env, m.Transport = e, transport
	return m
}

// SetHandler implements rpc.Transport.
func (m *FreezeMeter) SetHandler(handler func(*rpc.Request)) {
	m.Transport.SetHandler(func(request *rpc.Request) {
		handler(request)
		if m.listStatuses != nil && !m.isPolling && message.GetType(request.Message).Priority == message.PriorityMembership {
			m.pollStatuses()
		}
	})
}

func (m *FreezeMeter) pollStatuses() {
	statuses, previous := m.listStatuses(), m.open
	hasSuccessor := func(ref ring.Ref, mustBeActive bool) bool {
		return slices.ContainsFunc(statuses, func(s group.Status) bool { return s.Config.Supersedes(ref) && (s.Active || !mustBeActive) })
	}
	m.open = nil
	for _, f := range previous {
		isFrozen := slices.ContainsFunc(statuses, func(s group.Status) bool { return s.Config.Ref == f.ref && !s.Retired })
		if hasSuccessor(f.ref, true) {
			m.ended = append(m.ended, freeze{f.ref, f.start, m.env.Now()})
		} else if isFrozen || hasSuccessor(f.ref, false) {
			m.open = append(m.open, f)
		}
	}
	for _, s := range statuses {
		ref := s.Config.Ref
		if s.Frozen && !s.IsJoint && (!s.Retired || hasSuccessor(ref, false)) && !hasSuccessor(ref, true) && !slices.ContainsFunc(m.open, func(f freeze) bool { return f.ref == ref }) {
			m.open = append(m.open, freeze{ref: ref, start: m.env.Now()})
		}
	}
	m.isPolling = len(m.open) > 0
	if m.isPolling {
		m.env.After(freezePollInterval, m.pollStatuses)
	}
}

// takeFreezes returns the freezes that have ended since its previous call.
func (m *FreezeMeter) takeFreezes() (freezes []driver.Freeze) {
	for _, f := range m.ended {
		freezes = append(freezes, driver.Freeze{Age: m.env.Now() - f.start, Length: f.end - f.start})
	}
	m.ended = nil
	return freezes
}
