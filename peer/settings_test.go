package peer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/pollentest"
)

func TestClientOnlyPeerChangesItsSettings(t *testing.T) {
	slowtest.Skip(t)
	network := pollentest.New(t, pollentest.Options{}).Network
	p, err := peer.Start(network, peer.Options{DataDirectory: t.TempDir(), ClientOnly: true})
	require.NoError(t, err)
	defer p.Close()
	_, err = p.Put(t.Context(), pollen.GenerateKey(), "name", nil)
	require.NoError(t, err)
	status, err := p.Status()
	require.NoError(t, err)
	require.Equal(t, "client", status.Role)
	require.Empty(t, status.RegistrationError)
	require.NotContains(t, status.Upload.BytesByMessage, "puzzle_request")

	require.ErrorContains(t, p.SetUploadLimit(1), "upload limit is 1 ")
	require.NoError(t, p.SetUploadLimit(50_000))
	require.NoError(t, p.SetClientOnly(false))
	require.Eventually(t, func() bool {
		status, _ := p.Status()
		return status.Role == "peer" && len(status.Slots) > 0 && status.Upload.Limit == 50_000
	}, 2*time.Minute, 50*time.Millisecond)
	require.NoError(t, p.Close())
	require.ErrorIs(t, p.SetClientOnly(true), pollen.ErrClosed)
}
