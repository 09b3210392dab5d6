package group

import (
	"pollen.example/pollen/internal/format/ring"
)

// pickMember returns a random other member of config that is not a suspect, if there is one.
// It prefers monitors, which need no relay.
func (g *Manager) pickMember(config *ring.Config) (ring.Contact, bool) {
	others := g.listOtherSlots(config)
	responsive := others &^ g.detector.ListSuspects(config)
	preferred := responsive
	if g.env.Random().IntN(4) != 0 {
		preferred &= config.Monitors()
	}
	for _, slots := range []ring.Slots{preferred, responsive, others} {
		if slots != 0 {
			return config.Contact(g.pickSlot(slots)), true
		}
	}
	return ring.Contact{}, false
}

func (s *services) pickSlot(slots ring.Slots) int { return slots.Pick(s.env.Random()) }

// listOtherSlots returns the slots of config without that of the local peer.
func (s *services) listOtherSlots(config *ring.Config) ring.Slots {
	return config.ListOtherSlots(s.key.ID())
}
