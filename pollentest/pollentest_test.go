package pollentest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/pollentest"
)

func TestNetworkAcceptsAWriteAtOnceAndCloseDeletesItsFiles(t *testing.T) {
	network := pollentest.New(t, pollentest.Options{PeerCount: 1})
	_, err := network.NewClient().Put(t.Context(), pollen.GenerateKey(), "name", []byte("value"))
	require.NoError(t, err)
	require.FileExists(t, network.File)
	require.NoError(t, network.Close())
	require.NoFileExists(t, network.File)
}

func TestStartRejectsAnInvalidPeerCount(t *testing.T) {
	for _, peerCount := range []int{-1, 65} {
		_, err := pollentest.Start(t.Context(), pollentest.Options{PeerCount: peerCount})
		require.ErrorContains(t, err, "expected 1 to 64")
	}
}
