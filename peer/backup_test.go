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
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/supervisor"
)

func TestCopiedDirectoryTakesANewIdentityAndKeepsItsRecords(t *testing.T) {
	slowtest.Skip(t)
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
	before, err := p.Status()
	require.NoError(t, err)
	require.NoError(t, p.Close())
	require.NoError(t, os.CopyFS(backup, os.DirFS(original)))

	p, err = peer.Start(network, peer.Options{DataDirectory: backup})
	require.NoError(t, err)
	defer p.Close()
	after, err := p.Status()
	require.NoError(t, err)
	require.NotEqual(t, before.ID, after.ID)
	require.Equal(t, before.Storage.RecordCount, after.Storage.RecordCount)
	shortContext, cancelShort := context.WithTimeout(ctx, 3*time.Second)
	defer cancelShort()
	_, err = p.Get(shortContext, pollen.Address{Owner: key.Owner(), Name: "profile"})
	require.ErrorIs(t, err, pollen.ErrUnavailable)
}
