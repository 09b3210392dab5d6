package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/rpc"
)

// maxProgressHeartbeats limits the time for which progress postpones a stall, to 30 minutes. A faulty
// source could supply new records for ever.
const maxProgressHeartbeats = 90

// progressFanout is the number of members that get each announcement, in turn.
const progressFanout = 16

// handoffProgress tells a slow handoff from one that cannot complete. A recovery would need the same
// transfers, and stops reads until they end.
type handoffProgress struct {
	// A member that is not ready last advanced at advancedAt, and last checked that at advanceCheckedAt.
	advancedAt, advanceCheckedAt time.Duration
	recipientCursor              int

	// A member of a predecessor holds the time of the latest TakeoverProgress from each sender.
	progressReports map[identity.ID]time.Duration
}

func (m *membership) recordTakeoverProgress() { m.advancedAt = m.env.Now() }

// recordTransfer counts a fetched record as progress. Other changes of the store do not count, because
// frozen members go on storing writes.
func (g *Manager) recordTransfer(key keyspace.Key) {
	for _, m := range g.memberships {
		if m.config.Prefix.Contains(key) {
			m.recordTakeoverProgress()
		}
	}
}

// announceProgress tells the predecessors of a member that is not ready that its takeover advances.
// One that ends long before a stall would be reported sends nothing.
func (m *membership) announceProgress() {
	previousAt := m.advanceCheckedAt
	if m.state.Has(lifecycle.TookOver) || m.isActive() || !m.tryStartInterval(&m.advanceCheckedAt, m.timing.Tick/2) {
		return
	}
	if previousAt == 0 || m.advancedAt <= previousAt || m.env.Now()-m.createdAt < m.timing.Stall/3 {
		return
	}
	m.recordProgressReport(m.view, m.key.ID())
	var recipients []ring.Contact
	for _, predecessor := range m.predecessors {
		for slot := range (m.listOtherSlots(predecessor.config) &^ m.detector.ListSuspects(predecessor.config)).All() {
			if id := predecessor.config.Members[slot].ID; !slices.ContainsFunc(recipients, func(c ring.Contact) bool { return c.ID == id }) {
				recipients = append(recipients, predecessor.config.Contact(slot))
			}
		}
	}
	for range min(progressFanout, len(recipients)) {
		m.recipientCursor++
		m.transport.Send(recipients[(m.slot+m.recipientCursor)%len(recipients)], &message.TakeoverProgress{Tag: m.tag})
	}
}

func (g *Manager) handleTakeoverProgress(request *rpc.Request, progress *message.TakeoverProgress) {
	if v := g.views[progress.Tag]; v != nil && v.config.FindSlot(request.From) >= 0 {
		g.recordProgressReport(v, request.From)
	}
}

func (s *services) recordProgressReport(successor *view, from identity.ID) {
	for _, predecessor := range successor.predecessors {
		if m := predecessor.member; m != nil {
			if m.progressReports == nil {
				m.progressReports = map[identity.ID]time.Duration{}
			}
			m.progressReports[from] = s.env.Now()
		}
	}
}

// getProgressLifetime returns the time for which a TakeoverProgress counts.
func (m *membership) getProgressLifetime() time.Duration { return m.timing.Stall / 2 }

// isProgressing reports whether successor lacks a ready quorum while an honest member's takeover
// advances. Colluders can claim that for ever, so it takes more claims than a recovery tolerates.
func (m *membership) isProgressing(successor *view) bool {
	config, now := successor.config, m.env.Now()
	if successor.certifyReady() != nil || now-max(m.frozenAt, m.orderedAt, m.createdAt) > maxProgressHeartbeats*m.timing.Heartbeat {
		return false
	}
	hasClaimed := func(id identity.ID) bool { return env.IsRecent(m.progressReports[id], now, m.getProgressLifetime()) }
	claimCount := 0
	for _, member := range config.Members {
		if hasClaimed(member.ID) {
			claimCount++
		}
	}
	return hasClaimed(m.key.ID()) || claimCount > config.Majority()-config.MinPromises()
}
