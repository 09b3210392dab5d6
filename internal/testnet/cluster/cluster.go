// Package cluster is the fixture of tests that need a whole network: a supervisor, complete peers and a client, on
// virtual time. The seed comes from package testseed. Set POLLEN_TEST_LOG to see the logs of all processes.
package cluster

import (
	"log/slog"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/memo"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

// SupervisorKey is the first key of every supervisor, and OwnerKey signs the records.
var (
	SupervisorKey = identity.NewKey(identity.Seed{1})
	OwnerKey      = identity.NewKey(identity.Seed{2})
)

// Cluster is a running network.
type Cluster struct {
	*virtual.Network
	Faults
	T *testing.T
	// MakeAddress returns the address of a host: 0 is the supervisor, 1 the client, and the peers follow.
	MakeAddress func(index int) netip.AddrPort
	// Parameters are the network file. If it has a root key, each process gets a copy, and applies signed updates to it.
	Parameters *ring.Network

	Supervisor     *coordinator.Supervisor
	SupervisorHost *virtual.Host
	SupervisorDisk *store.MemoryDisk
	// SupervisorKey is the key with which the supervisor starts. Parameters must name it.
	SupervisorKey *identity.Key
	// ExtraSupervisors are in the order in which they were added.
	ExtraSupervisors []*Supervisor

	Peers []*Peer
	// WrapTransport, if set, decorates the transport of each peer that starts later.
	WrapTransport func(*Peer, rpc.Transport) rpc.Transport
	// Client runs Put. Start creates it.
	Client *node.Node
	// Saved holds the latest value that Put has saved for each name.
	Saved map[string]string

	peerCount, writeCount, loaderCount int
}

// Options describe a new network.
type Options struct {
	// Seed is the base seed, which testseed.Variable varies. Zero selects 1.
	Seed uint64
	// PeerCount is the number of peers for which the genesis waits, and Depth gives it 2^Depth groups.
	PeerCount, GroupSize int
	Depth                uint8
	// SupervisorCount defaults to 1.
	SupervisorCount int
	// AdjustTiming holds changes to the production timing.
	AdjustTiming []func(*ring.Timing)
	// RootKey, if set, enables signed updates of the network file.
	RootKey identity.ID
	// MakeAddress defaults to virtual.MakeAddress.
	MakeAddress func(index int) netip.AddrPort
	// WrapTransport is the first value of Cluster.WrapTransport.
	WrapTransport func(*Peer, rpc.Transport) rpc.Transport
}

// New returns a network in which only the supervisor runs.
func New(t *testing.T, options Options) *Cluster {
	t.Helper()
	memo.Enable()
	if options.MakeAddress == nil {
		options.MakeAddress = virtual.MakeAddress
	}
	c := &Cluster{
		Network: virtual.New(testseed.Get(t, max(options.Seed, 1))), T: t, MakeAddress: options.MakeAddress,
		WrapTransport: options.WrapTransport, Saved: map[string]string{}, SupervisorKey: SupervisorKey,
	}
	if os.Getenv("POLLEN_TEST_LOG") != "" {
		c.SetLogOutput(os.Stdout, slog.LevelDebug)
	}
	c.Parameters = &ring.Network{
		ID: [32]byte{9}, Supervisor: ring.Contact{ID: SupervisorKey.ID(), Address: c.MakeAddress(0)}, RootKey: options.RootKey,
		GroupSize: options.GroupSize, GenesisPeers: options.PeerCount, GenesisDepth: options.Depth, Timing: ring.DefaultTiming(),
	}
	for _, adjust := range options.AdjustTiming {
		adjust(&c.Parameters.Timing)
	}
	for range options.SupervisorCount - 1 {
		c.Parameters.ExtraSupervisors = append(c.Parameters.ExtraSupervisors, c.NewSupervisor().Contact)
	}
	for _, extra := range c.ExtraSupervisors {
		c.StartSupervisor(extra)
	}
	c.SupervisorHost = c.AddHost("supervisor", c.Parameters.Supervisor.Address)
	c.SupervisorDisk = store.NewMemoryDisk(c.SupervisorHost)
	supervisorStore := c.OpenStore(c.SupervisorDisk)
	coordinator.AllowGenesis(supervisorStore)
	supervisorStore.Sync(func() {})
	c.startSupervisor(supervisorStore)
	return c
}

// Start returns a healthy ring whose client has saved RecordCount records. It makes t a parallel test.
func Start(t *testing.T, options Options) *Cluster {
	t.Helper()
	t.Parallel()
	c := New(t, options)
	c.AddPeers(options.PeerCount)
	c.WaitUntilHealthy(time.Minute)
	clientOptions := node.Options{Key: identity.NewKey(identity.Seed{3})}
	c.Client = c.StartNode(c.AddHost("client", c.MakeAddress(1)), clientOptions)
	c.WriteAll()
	return c
}

// StartNode starts a node on host. options.Network defaults to the network file.
func (c *Cluster) StartNode(host *virtual.Host, options node.Options) *node.Node {
	if options.Network == nil {
		options.Network = c.loadParameters()
	}
	options.Env, options.OnNetworkUpdate = host, c.getUpdateCallback()
	started, err := node.New(options)
	require.NoError(c.T, err)
	host.SetReceiver(started.Receive)
	return started
}

// OpenStore opens the store on disk.
func (c *Cluster) OpenStore(disk *store.MemoryDisk) *store.Store {
	opened, err := store.Open(disk)
	require.NoError(c.T, err)
	return opened
}

// WaitUntil runs until isDone, which it calls once per pollInterval, returns true. It fails the test after timeout.
func (c *Cluster) WaitUntil(timeout time.Duration, isDone func() bool) {
	c.T.Helper()
	const pollInterval = 250 * time.Millisecond
	for deadline := c.Now() + timeout; !isDone(); c.RunFor(pollInterval) {
		if c.Now() >= deadline {
			require.FailNow(c.T, "the condition is not met", "after %s, status: %+v", timeout, c.Supervisor.Status())
		}
	}
}

func (c *Cluster) hasUpdates() bool { return c.Parameters.RootKey != identity.ID{} }

// loadParameters returns the network file for a new process.
func (c *Cluster) loadParameters() *ring.Network {
	if c.hasUpdates() {
		return new(*c.Parameters)
	}
	return c.Parameters
}

// getUpdateCallback returns the OnNetworkUpdate option of a new process.
func (c *Cluster) getUpdateCallback() func() {
	if c.hasUpdates() {
		return func() {}
	}
	return nil
}

// ShortenLists makes rotations and resizes take minutes.
func ShortenLists(timing *ring.Timing) {
	timing.ListInterval, timing.Lease, timing.Probation, timing.ResizeDelay = 20*time.Second, time.Minute, 0, time.Minute
}

// DisableResizes postpones splits and merges by a day.
func DisableResizes(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour }

// DisableRotation postpones the first list after the genesis, which otherwise ends terms at a random time from 225 s on.
func DisableRotation(timing *ring.Timing) { timing.ListInterval = 24 * time.Hour }
