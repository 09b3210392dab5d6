package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
)

func TestPeerIsNotReadyUntilItVotesInEverySlot(t *testing.T) {
	status := pollen.Status{Slots: []pollen.Slot{{Prefix: "0*", State: "active"}, {Prefix: "1*", State: "catching_up"}}}
	require.ErrorContains(t, checkMemberships(status), "catching up in range 1*")
	status.Slots[1].State = "active"
	require.NoError(t, checkMemberships(status))
	status.Slots[1].State = "frozen"
	status.Slots = append(status.Slots, pollen.Slot{Prefix: "10*", Epoch: 1, State: "catching_up"})
	require.NoError(t, checkMemberships(status), "a handoff")
}
