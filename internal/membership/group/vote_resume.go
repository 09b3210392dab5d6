package group

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// resumption is a restarted member's state in waiting for a quorum to catch up too.
//
// Until then no write can be saved. Each write that the first members stored would make their
// stores differ, and so lengthen the session of every later member with every source.
type resumption struct {
	// running holds the members that are known to have caught up.
	running ring.Slots
	// pausedAt is when the member caught up. It is zero unless the member refuses writes.
	pausedAt time.Duration
}

func (m *membership) markRunning(slot int) { m.running = m.running.With(slot) }

// announceCatchUp tells the other members, and starts the wait unless a quorum is already running.
func (m *membership) announceCatchUp() {
	m.sendToMembers([]*ring.Config{m.config}, &message.CaughtUp{Tag: m.tag})
	m.markRunning(m.slot)
	m.pausedAt = m.env.Now()
	m.resumeWrites()
}

// resumeWrites ends the wait at a quorum, or after a heartbeat, since announcements can be lost or withheld.
func (m *membership) resumeWrites() {
	if m.pausedAt != 0 && (m.running.Count() >= m.config.Quorum() || m.env.Now()-m.pausedAt > overload.ExtendTimeout(m.transport, m.timing.Heartbeat, overload.Fallback)) {
		m.pausedAt = 0
	}
}

func (g *Manager) handleCaughtUp(request *rpc.Request, caughtUp *message.CaughtUp) {
	if m := g.findMembership(caughtUp.Tag); m != nil && m.config.FindSlot(request.From) >= 0 {
		m.markRunning(m.config.FindSlot(request.From))
		m.resumeWrites()
	}
}
