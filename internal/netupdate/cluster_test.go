package netupdate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	peerCount   = 40
	recordCount = 16
)

var rootKey, firstKey, secondKey, ownerKey = makeKey(1), makeKey(2), makeKey(3), makeKey(4)

func makeKey(seed byte) *identity.Key { return identity.NewKey(identity.Seed{seed}) }

// cluster is a ring of four groups at production timing. Each process has its own copy of the network.
type cluster struct {
	*virtual.Network
	t *testing.T
	// original is the file of all peers and clients, and published that of the supervisor.
	original, published ring.Network
	supervisorHost      *virtual.Host
	supervisorDisk      *store.MemoryDisk
	supervisor          *coordinator.Supervisor
	peers               []process
	hostCount           int
}

type process struct {
	*node.Node
	network *ring.Network
	host    *virtual.Host
	key     *identity.Key
}

func startCluster(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{Network: virtual.New(1), t: t, original: ring.Network{
		ID: [32]byte{1}, Supervisor: ring.Contact{ID: firstKey.ID(), Address: virtual.MakeAddress(0)}, RootKey: rootKey.ID(),
		Bootstrap: []ring.Contact{{Address: virtual.MakeAddress(1)}},
		GroupSize: 8, GenesisPeers: peerCount, GenesisDepth: 2, Timing: ring.DefaultTiming(),
	}}
	c.published = c.original
	c.startSupervisor(firstKey)
	for range peerCount {
		c.peers = append(c.peers, c.startProcess(c.original, true))
	}
	c.RunFor(time.Minute)
	c.writeRecords()
	return c
}

func (c *cluster) openStore(disk *store.MemoryDisk) *store.Store {
	opened, err := store.Open(disk)
	require.NoError(c.t, err)
	return opened
}

func (c *cluster) startSupervisor(key *identity.Key) {
	isNew := c.supervisorHost == nil
	if !isNew {
		c.supervisorHost.Kill()
		c.supervisorDisk.Crash()
	}
	if c.supervisorHost = c.AddHost("supervisor", c.published.Supervisor.Address); isNew {
		c.supervisorDisk = store.NewMemoryDisk(c.supervisorHost)
	}
	c.supervisorDisk.SetEnv(c.supervisorHost)
	options := coordinator.Options{Env: c.supervisorHost, Network: new(c.published), Key: key, Store: c.openStore(c.supervisorDisk), OnNetworkUpdate: func() {}}
	if isNew {
		coordinator.AllowGenesis(options.Store)
	}
	var err error
	c.supervisor, err = coordinator.New(options)
	require.NoError(c.t, err)
	c.supervisorHost.SetReceiver(c.supervisor.Receive)
}

func (c *cluster) startProcess(network ring.Network, isPeer bool) process {
	c.hostCount++
	host := c.AddHost(fmt.Sprint("host", c.hostCount), virtual.MakeAddress(c.hostCount))
	options := node.Options{Env: host, Network: &network, Key: identity.GenerateKey(host.Random()), OnNetworkUpdate: func() {}}
	if isPeer {
		options.Store, options.PublicAddress = c.openStore(store.NewMemoryDisk(host)), host.Address()
	}
	started, err := node.New(options)
	require.NoError(c.t, err)
	host.SetReceiver(started.Receive)
	return process{started, &network, host, options.Key}
}

// signUpdate returns the next revision of the network file.
func (c *cluster) signUpdate(key *identity.Key, previousKeys ...identity.ID) *ring.NetworkUpdate {
	update := &ring.NetworkUpdate{Revision: c.published.Revision + 1, RootKey: rootKey.ID(), SupervisorKey: key.ID(), PreviousSupervisorKeys: previousKeys}
	update.Sign(c.published.ID, rootKey)
	return update
}

// publishKeys restarts the supervisor with the next revision of the network file.
func (c *cluster) publishKeys(key *identity.Key, previousKeys ...identity.ID) {
	require.True(c.t, c.published.ApplyUpdate(c.signUpdate(key, previousKeys...)))
	c.startSupervisor(key)
}

func (c *cluster) writeRecords() {
	pendingCount := recordCount
	for index := range recordCount {
		draft := record.Record{Name: fmt.Sprint(index), Value: []byte("value")}
		c.peers[index].Client.Put(ownerKey, draft, lookup.WriteOptions{Timeout: 20 * time.Second}, func(_ *record.Record, err error) {
			require.NoError(c.t, err)
			pendingCount--
		})
	}
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return pendingCount == 0 }))
}

// readRecord returns the latency of a successful lookup.
func (c *cluster) readRecord(reader process, index int) time.Duration {
	c.t.Helper()
	var result *lookup.GetResult
	startedAt := c.Now()
	reader.Client.Get(record.DeriveKey(ownerKey.ID(), fmt.Sprint(index)), lookup.GetOptions{Timeout: 10 * time.Second}, func(r lookup.GetResult) { result = &r })
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return result != nil }))
	require.NoError(c.t, result.Err)
	require.NotNil(c.t, result.Record)
	return c.Now() - startedAt
}

// readAllRecords reads through peers, and through a new client with the original file.
func (c *cluster) readAllRecords() {
	c.t.Helper()
	client := c.startProcess(c.original, false)
	for index := range recordCount {
		c.readRecord(client, index)
		c.readRecord(c.peers[peerCount-1-index], index)
	}
}
