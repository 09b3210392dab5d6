package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
)

func TestConditionsOfPartialVotes(t *testing.T) {
	for name, disqualify := range map[string]func(*membership){
		"ordinary handoff": func(m *membership) { m.config.Origin, m.config.Predecessors = ring.OriginChange, make([]ring.Hash, 1) },
		"active merge":     func(m *membership) { m.config.Origin, m.activation = ring.OriginMerge, make([]*ring.Certificate, 1) },
		"unproven order":   func(m *membership) { m.proof = nil },
		"retired":          func(m *membership) { m.state.Add(lifecycle.Frozen | lifecycle.Retired) },
		"promised":         func(m *membership) { m.state.Add(lifecycle.Promised) },
		"restarted":        func(m *membership) { m.state = 0 },
	} {
		m := &membership{services: new(services), view: &view{config: &ring.Config{Origin: ring.OriginRecovery}, proof: new(ring.Proof)}}
		m.state = lifecycle.Joined
		require.Equal(t, lifecycle.ReadPartial, m.getCoverage())
		disqualify(m)
		require.Equal(t, lifecycle.ReadNone, m.getCoverage(), name)
	}
}
