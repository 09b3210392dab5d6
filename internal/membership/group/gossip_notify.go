package group

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// notifierCount is the expected number of members that tell one peer about a configuration.
const notifierCount = 8

// notify tells the members in slots of config about the configuration v. All members of a group
// call it, so each picks a random share of the recipients.
func (s *services) notify(config *ring.Config, slots ring.Slots, v *view) {
	slots &= s.listOtherSlots(config)
	for range min(1+slots.Count()*notifierCount/config.Size(), slots.Count()) {
		slot := s.pickSlot(slots)
		slots = slots.Without(slot)
		s.transport.Send(config.Contact(slot), &message.Update{Tag: v.tag, Related: []message.Tag{v.tag}})
	}
}

// notifyOne is notify for one random element of slots.
func (s *services) notifyOne(config *ring.Config, slots ring.Slots, v *view) {
	slots &^= s.detector.ListSuspects(config)
	if slots != 0 {
		s.notify(config, ring.Slots(0).With(s.pickSlot(slots)), v)
	}
}

// notifyLateMembers tells the members that may have missed the handoff about their slots. Only a
// collector knows who is ready beyond the certificate, so the others tell one new member.
func (m *membership) notifyLateMembers() {
	age := m.env.Now() - m.createdAt
	if len(m.predecessors) == 0 || age < m.timing.Tick || age > m.timing.Batch || !m.tryStartInterval(&m.notifiedAt, age/2) {
		return
	}
	if ready := m.pool.ListPresent(ring.ClaimReady); ready.Count() > m.config.Quorum()+m.config.FaultLimit()/4 {
		m.notify(m.config, m.config.AllSlots()&^ready, m.view)
	} else {
		m.notifyOne(m.config, m.listNewMembers()&^ready&^m.listHeardSince(m.config, m.createdAt), m.view)
	}
}
