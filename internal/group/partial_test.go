package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestConditionsOfPartialVotes(t *testing.T) {
	for name, disqualify := range map[string]func(*membership){
		"ordinary handoff": func(m *membership) { m.config.Origin = ring.OriginChange },
		"unproven order":   func(m *membership) { m.proof = nil },
		"frozen":           func(m *membership) { m.state = stateFrozen },
		"promised":         func(m *membership) { m.state = statePromised },
		"restarted":        func(m *membership) { m.isFirstProcess = false },
		"restored": func(m *membership) {
			m.store.MarkRestored()
			m.resetRestoreDate()
		},
	} {
		memberStore, err := store.Open(store.NewMemoryDisk(virtual.New(1).AddHost("member", virtual.MakeAddress(0))))
		require.NoError(t, err)
		m := &membership{services: &services{store: memberStore}, view: &view{config: &ring.Config{Origin: ring.OriginRecovery}, proof: new(ring.Proof)}}
		m.isFirstProcess = true
		require.True(t, m.votesPartially())
		disqualify(m)
		require.False(t, m.votesPartially(), name)
	}
}
