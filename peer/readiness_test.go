package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/membership/group"
)

func TestPeerIsNotReadyUntilItVotesInEverySlot(t *testing.T) {
	buildSlot := func(prefixText string, epoch uint64, state string) group.Status {
		prefix, err := keyspace.ParsePrefix(prefixText)
		require.NoError(t, err)
		return group.Status{Config: &ring.Config{Ref: ring.Ref{Prefix: prefix, Epoch: epoch}}, State: state, Ready: state != "catching_up"}
	}
	status := node.Status{Memberships: []group.Status{buildSlot("0*", 0, "active"), buildSlot("1*", 0, "catching_up")}}
	require.ErrorContains(t, checkMemberships(status), "catching up in range 1*")
	status.Memberships[1] = buildSlot("1*", 0, "active")
	require.NoError(t, checkMemberships(status))
	status.Memberships[1].State = "frozen"
	status.Memberships = append(status.Memberships, buildSlot("10*", 1, "catching_up"))
	require.NoError(t, checkMemberships(status), "a handoff")
	status.Memberships[1].Ready = false
	require.ErrorContains(t, checkMemberships(status), "catching up in range 10*", "a restart during the handoff")
	require.ErrorContains(t, checkMemberships(node.Status{HasUnreplacedIdentity: true}), "former identity")
}
