package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/storage/retention"
)

const activationFanout = 4

// lingering is the state of a member whose successors are active.
type lingering struct {
	// replacedAt is when the member saw the activation, or zero.
	replacedAt, servingCheckedAt time.Duration
	// serving holds the successors whose members have confirmed that they serve.
	serving []*view
}

// dropIfUnneeded drops a replaced membership after timing.Linger, unless it may hold the only evidence
// of an activation. The others would then lack its retirement, and its promise to a recovery too.
func (m *membership) dropIfUnneeded() {
	// A member of an unproven recovery pulls nothing else, and may have promised after the activation was announced.
	if m.proof == nil && m.promised != nil && !m.isReplaced() && m.tryStartInterval(&m.pulledAt, m.timing.Batch) {
		m.manager.pull(m.promised)
	}
	if !m.isReplaced() || m.replacedAt == 0 || m.env.Now()-m.replacedAt <= m.timing.Linger {
		return
	}
	// A membership in a successor stores the activation.
	unconfirmed := slices.DeleteFunc(m.listReplacements(), func(v *view) bool { return v.member != nil || slices.Contains(m.serving, v) })
	if len(unconfirmed) == 0 {
		m.drop(m.config.Prefix)
		return
	}
	isRepeated := m.servingCheckedAt != 0
	if !m.tryStartInterval(&m.servingCheckedAt, m.timing.Heartbeat) {
		return
	}
	for _, successor := range unconfirmed {
		retention.CheckServing(m.transport, successor.config, func() {
			m.serving = append(m.serving, successor)
			m.scheduleTick(0)
		})
		if isRepeated {
			m.sendActivation(successor)
			m.manager.learnCurrentConfig(successor.config.Prefix)
		}
	}
}

// sendActivation tells activationFanout random members that successor is active. The others pull that from them.
func (m *membership) sendActivation(successor *view) {
	slots := m.env.Random().Perm(successor.config.Size())
	for _, slot := range slots[:min(len(slots), activationFanout)] {
		m.transport.Send(successor.config.Contact(slot), &message.Update{Tag: successor.tag, Activation: successor.activation})
	}
}
