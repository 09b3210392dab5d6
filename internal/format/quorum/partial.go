package quorum

import "pollen.example/pollen/internal/format/ring"

// LimitPartial returns voters without those members of partial that a quorum of config cannot use. The
// rest of a quorum must include an honest member, which holds the writes of all earlier configurations.
func LimitPartial(config *ring.Config, voters, partial ring.Slots) ring.Slots {
	remainingCount := config.Quorum() - (config.FaultLimit() + 1)
	for slot := range (voters & partial).All() {
		remainingCount--
		if remainingCount < 0 {
			voters = voters.Without(slot)
		}
	}
	return voters
}

// ListPartial returns the members whose vote is partial.
func (t *Tally) ListPartial() ring.Slots { return t.partial & t.voted }

// SelectCountable returns the voters that count towards one quorum.
func (t *Tally) SelectCountable(voters ring.Slots) ring.Slots {
	return LimitPartial(t.config, voters, t.ListPartial())
}

// IsDecisive reports whether voters are a quorum with more than f complete votes.
func (t *Tally) IsDecisive(voters ring.Slots) bool { return t.IsQuorum(t.SelectCountable(voters)) }
