package peer_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/freeport"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/supervisor"
)

func TestRestoredNetworkServesOnlyAfterAcceptBackup(t *testing.T) {
	supervisorDirectory, original, backup := t.TempDir(), t.TempDir(), t.TempDir()
	network, err := supervisor.CreateNetwork(supervisorDirectory, filepath.Join(t.TempDir(), "network.toml"),
		supervisor.Genesis{Address: freeport.FindAddress(t), GenesisPeers: 1, LocalTiming: true})
	require.NoError(t, err)
	running, err := supervisor.Start(network, supervisor.Options{DataDirectory: supervisorDirectory})
	require.NoError(t, err)
	defer running.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	p, err := peer.Start(network, peer.Options{DataDirectory: original})
	require.NoError(t, err)
	key := pollen.GenerateKey()
	_, err = p.Put(ctx, key, "profile", []byte("saved"))
	require.NoError(t, err)
	require.ErrorIs(t, peer.AcceptBackup(network, original), peer.ErrLocked)
	require.NoError(t, p.Close())
	require.ErrorContains(t, peer.AcceptBackup(network, backup), "not a data directory")
	require.NoError(t, os.CopyFS(backup, os.DirFS(original)))

	readBackup := func(ctx context.Context) error {
		p, err := peer.Start(network, peer.Options{DataDirectory: backup})
		require.NoError(t, err)
		defer p.Close()
		_, err = p.Get(ctx, pollen.Address{Owner: key.Owner(), Name: "profile"})
		return err
	}
	shortContext, cancelShort := context.WithTimeout(ctx, 3*time.Second)
	defer cancelShort()
	require.ErrorIs(t, readBackup(shortContext), pollen.ErrUnavailable)
	require.NoError(t, peer.AcceptBackup(network, backup))
	require.NoError(t, readBackup(ctx))
}
