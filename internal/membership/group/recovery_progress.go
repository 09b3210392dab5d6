package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/rpc"
)

// progressFanout is the number of members that get each announcement, in turn.
const progressFanout = 16

// takeoverProgress is the state of a member that is not ready, and tells its predecessors that it advances.
type takeoverProgress struct {
	// The takeover last advanced at advancedAt, and the member last checked that at advanceCheckedAt.
	advancedAt, advanceCheckedAt time.Duration
	recipientCursor              int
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
	if previousAt == 0 || m.advancedAt <= previousAt {
		return
	}
	m.recordProgressReport(m.view, m.key.ID())
	if m.env.Now()-m.createdAt < m.timing.Stall/3 && !m.isHandoffUrgent(m.view) {
		return
	}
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
			m.stallDetector.RecordProgress(from, s.env.Now())
		}
	}
}
