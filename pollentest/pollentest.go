// Package pollentest runs a Pollen network on loopback inside one process, for the tests of
// applications. The supervisor and the peers run the product's code, with real sockets and files.
package pollentest

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/httpapi"
	"pollen.example/pollen/peer"
)

const (
	defaultPeerCount = 4
	startTimeout     = time.Minute
	pollInterval     = 10 * time.Millisecond
	// uploadLimit is high enough that tests do not wait for it.
	uploadLimit = 50_000_000
)

// Options configure a Network. The zero value is ready to use.
type Options struct {
	// PeerCount is 1 to 64 and defaults to 4. All peers form one group, which needs more than
	// two thirds of them.
	PeerCount int
	// Logger receives the diagnostics of all processes. The default discards them.
	Logger *slog.Logger
}

// Network is a running network.
type Network struct {
	// Network is the argument for pollen.Open and peer.Start.
	Network *pollen.Network
	// File is the path of its network.toml, for other processes.
	File string
	// Peers serve the HTTP API. Close some of them to test an outage.
	Peers []*peer.Peer

	directory  string
	logger     *slog.Logger
	supervisor *daemon.Supervisor
	mutex      sync.Mutex
	clients    []*pollen.Client
}

// New is Start for a test. It fails the test on an error, and closes the network when the test ends.
func New(t testing.TB, options Options) *Network {
	t.Helper()
	n, err := Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	})
	return n
}

// Start returns a network that accepts writes. ctx limits only the start.
func Start(ctx context.Context, options Options) (*Network, error) {
	peerCount := cmp.Or(options.PeerCount, defaultPeerCount)
	if peerCount < 1 || peerCount > ring.MaxGroupSize {
		return nil, fmt.Errorf("start test network: PeerCount is %d, expected 1 to %d", peerCount, ring.MaxGroupSize)
	}
	directory, err := os.MkdirTemp("", "pollentest-")
	if err != nil {
		return nil, fmt.Errorf("start test network: %w", err)
	}
	n := &Network{File: filepath.Join(directory, "network.toml"), directory: directory, logger: options.Logger}
	if err := n.start(ctx, peerCount); err != nil {
		return nil, errors.Join(fmt.Errorf("start test network: %w", err), n.Close())
	}
	return n, nil
}

func (n *Network) start(ctx context.Context, peerCount int) error {
	if err := n.startSupervisor(peerCount); err != nil {
		return err
	}
	for index := range peerCount {
		p, err := peer.Start(n.Network, peer.Options{
			DataDirectory: filepath.Join(n.directory, fmt.Sprint("peer", index)),
			APIAddress:    httpapi.DefaultAddress, UploadLimit: uploadLimit, Logger: n.logger,
		})
		if err != nil {
			return err
		}
		n.Peers = append(n.Peers, p)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, p := range n.Peers {
		if err := waitUntilActive(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) startSupervisor(peerCount int) error {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	key, directory := keyfile.Generate(), filepath.Join(n.directory, "supervisor")
	network := &ring.Network{
		Supervisor: ring.Contact{ID: key.ID(), Address: socket.LocalAddr().(*net.UDPAddr).AddrPort()},
		GroupSize:  ring.MaxGroupSize, GenesisPeers: peerCount, Timing: netfile.LocalTiming(),
	}
	_, _ = rand.Read(network.ID[:]) // It never returns an error.
	if err := errors.Join(netfile.Save(n.File, network), daemon.InitNetwork(directory, network.ID, key)); err != nil {
		return errors.Join(err, socket.Close())
	}
	n.supervisor, err = daemon.StartSupervisor(daemon.SupervisorOptions{Network: network, DataDirectory: directory, Socket: socket, Logger: n.logger})
	if err == nil {
		n.Network, err = pollen.LoadNetwork(n.File)
	}
	return err
}

func waitUntilActive(ctx context.Context, p *peer.Peer) error {
	for {
		status, err := p.Status()
		if err != nil || len(status.Slots) > 0 && status.Slots[0].State == "active" {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("peer %s has no active slot: %w", status.ID, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}

// NewClient returns a client without state, which is closed with the network. It panics if no
// socket can be opened.
func (n *Network) NewClient() *pollen.Client {
	client, err := pollen.Open(n.Network, pollen.Options{UploadLimit: uploadLimit, Logger: n.logger})
	if err != nil {
		panic(fmt.Sprintf("pollentest: %v", err))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.clients = append(n.clients, client)
	return client
}

// Close stops all processes and deletes their files. It is idempotent.
func (n *Network) Close() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var closers errgroup.Group
	for _, client := range n.clients {
		closers.Go(client.Close)
	}
	for _, p := range n.Peers {
		closers.Go(p.Close)
	}
	if n.supervisor != nil {
		closers.Go(n.supervisor.Close)
	}
	return errors.Join(closers.Wait(), os.RemoveAll(n.directory))
}
