package peer_test

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/pollentest"
)

func ExampleStart() {
	ctx := context.Background()
	local, err := pollentest.Start(ctx, pollentest.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer local.Close()
	directory, err := os.MkdirTemp("", "peer-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(directory)

	p, err := peer.Start(local.Network, peer.Options{DataDirectory: directory})
	if err != nil {
		log.Panic(err)
	}
	defer p.Close()
	_, err = p.Put(ctx, pollen.GenerateKey(), "presence", []byte("online"))
	fmt.Println(err)
	// Output: <nil>
}

func TestDataDirectory(t *testing.T) {
	slowtest.Skip(t)
	network := pollentest.New(t, pollentest.Options{PeerCount: 1}).Network
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	options := peer.Options{DataDirectory: t.TempDir(), APIAddress: "127.0.0.1:0", Logger: slog.New(slog.NewTextHandler(logFile, nil))}
	describeRun := func() []any {
		p, err := peer.Start(network, options)
		require.NoError(t, err)
		_, err = peer.Start(network, options)
		require.ErrorIs(t, err, peer.ErrLocked)
		status, err := p.Status()
		require.NoError(t, err)
		url, token := p.API()
		require.NoError(t, p.Close())
		require.NoError(t, p.Close())
		<-p.Done()
		return []any{status.ID, status.Address, url, token}
	}
	firstRun := describeRun()
	require.Equal(t, firstRun, describeRun(), "identity, ports and token survive a restart")
	logged, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(logged), "creating a new owner key"))

	_, err = peer.Start(pollentest.New(t, pollentest.Options{PeerCount: 1}).Network, options)
	require.ErrorContains(t, err, "belongs to network "+network.ID())
	_, err = peer.Start(network, peer.Options{DataDirectory: options.DataDirectory, APIAddress: "0.0.0.0:0"})
	require.ErrorContains(t, err, "not on loopback")
	_, err = peer.Start(network, peer.Options{})
	require.ErrorContains(t, err, "needs a data directory")
	describeRun() // The failed starts released the lock.
}
