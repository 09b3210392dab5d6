package netupdate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/cluster"
)

const (
	peerCount   = 40
	recordCount = 16
)

var rootKey, firstKey, secondKey = cluster.RootKey, cluster.SupervisorKey, makeKey(3)

func makeKey(seed byte) *identity.Key { return identity.NewKey(identity.Seed{seed}) }

// testNetwork is a ring of four groups at production timing. Each process has its own copy of the network file.
type testNetwork struct {
	*cluster.Cluster
	// original is the file of all peers and clients, and published that of the supervisor.
	original, published ring.Network
}

type process = *cluster.Peer

func startCluster(t *testing.T) *testNetwork {
	t.Parallel()
	options := cluster.Options{PeerCount: peerCount, GroupSize: 8, Depth: 2, RootKey: rootKey.ID()}
	c := &testNetwork{Cluster: cluster.New(t, options)}
	c.Parameters.Bootstrap = []ring.Contact{{Address: c.MakeAddress(2)}} // The first peer.
	c.original, c.published = *c.Parameters, *c.Parameters
	c.Parameters = &c.published
	c.AddPeers(peerCount)
	c.RunFor(time.Minute)
	c.writeRecords()
	return c
}

// startProcess starts a peer or a client that is not in Peers.
func (c *testNetwork) startProcess(network ring.Network, isPeer bool) process {
	started := c.NewPeer()
	started.Parameters = &network
	if isPeer {
		c.StartPeer(started)
		return started
	}
	c.AddPeerHost(started)
	started.Key = identity.GenerateKey(started.Host.Random())
	started.Node = c.StartNode(started.Host, node.Options{Network: &network, Key: started.Key})
	return started
}

// signUpdate returns the next revision of the network file.
func (c *testNetwork) signUpdate(key *identity.Key, previousKeys ...identity.ID) *ring.NetworkUpdate {
	update := &ring.NetworkUpdate{Revision: c.published.Revision + 1, RootKey: rootKey.ID(), SupervisorKey: key.ID(), PreviousSupervisorKeys: previousKeys}
	update.Sign(c.published.ID, rootKey)
	return update
}

// publishKeys restarts the supervisor with the next revision of the network file.
func (c *testNetwork) publishKeys(key *identity.Key, previousKeys ...identity.ID) {
	require.True(c.T, c.published.ApplyUpdate(c.signUpdate(key, previousKeys...)))
	c.RestartSupervisorWithKey(key)
}

func (c *testNetwork) writeRecords() {
	pendingCount := recordCount
	for index := range recordCount {
		draft := record.Record{Name: fmt.Sprint(index), Value: []byte("value")}
		c.Peers[index].Client.Put(cluster.OwnerKey, draft, lookup.WriteOptions{Timeout: 20 * time.Second}, func(_ *record.Record, err error) {
			require.NoError(c.T, err)
			pendingCount--
		})
	}
	require.True(c.T, c.RunUntil(time.Minute, func() bool { return pendingCount == 0 }))
}

// readRecord returns the latency of a successful lookup.
func (c *testNetwork) readRecord(reader process, index int) time.Duration {
	c.T.Helper()
	var result *lookup.GetResult
	startedAt := c.Now()
	reader.Client.Get(record.DeriveKey(cluster.OwnerKey.ID(), fmt.Sprint(index)), lookup.GetOptions{Timeout: 10 * time.Second}, func(r lookup.GetResult) { result = &r })
	require.True(c.T, c.RunUntil(time.Minute, func() bool { return result != nil }))
	require.NoError(c.T, result.Err)
	require.NotNil(c.T, result.Record)
	return c.Now() - startedAt
}

// readAllRecords reads through peers, and through a new client with the original file.
func (c *testNetwork) readAllRecords() {
	c.T.Helper()
	client := c.startProcess(c.original, false)
	for index := range recordCount {
		c.readRecord(client, index)
		c.readRecord(c.Peers[peerCount-1-index], index)
	}
}
