package netupdate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The network has no bootstrap peer that runs, and the only member of the cached route has left.
func TestPeerThatMissedAKeyReplacementAsksTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	for _, bootstrap := range [][]ring.Contact{nil, {{Address: virtual.MakeAddress(1001)}}} {
		for _, isClientRole := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d bootstrap peers, client role: %t", len(bootstrap), isClientRole), func(t *testing.T) {
				c := startCluster(t)
				c.publishKeys(secondKey)
				c.RunFor(5 * time.Minute)
				c.original.Bootstrap = bootstrap
				departed := ring.Member{ID: identity.GenerateKey(c.Random()).ID(), Address: virtual.MakeAddress(1000)}
				late := c.startProcess(c.original, true)
				late.SetClientOnly(isClientRole)
				late.Router.Add(ring.Countersign(firstKey, &ring.Config{NetworkID: c.original.ID, Members: []ring.Member{departed}}))
				late.Router.Resolve(keyspace.Key{}, true, func(*ring.Proof, error) {})
				c.RunFor(10 * time.Second)
				require.Equal(t, c.published.Revision, late.Parameters.Revision)
				c.readRecord(late, 0)
			})
		}
	}
}

func TestRestartedMemberOfAForgedGroupDoesNotUseItsRevokedRoute(t *testing.T) {
	c := startCluster(t)
	host, key := c.AddHost("member", virtual.MakeAddress(1000)), makeKey(9)
	disk := store.NewMemoryDisk(host)
	startMember := func(network ring.Network) process {
		disk.SetEnv(host)
		started, err := node.New(node.Options{Env: host, Network: &network, Key: key, Store: c.OpenStore(disk), PublicAddress: host.Address()})
		require.NoError(t, err)
		host.SetReceiver(started.Receive)
		return &cluster.Peer{Node: started, Parameters: &network, Host: host, Key: key}
	}
	forged := &ring.Config{Ref: ring.Ref{Generation: 1000}, NetworkID: c.original.ID, Members: []ring.Member{{ID: key.ID(), Address: host.Address()}}}
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if sender != host || packet.To == host.Address() {
			c.Deliver(virtual.DefaultDelay, packet)
		}
	})
	startMember(c.original).Groups.Learn(ring.Countersign(firstKey, forged))
	c.publishKeys(secondKey)
	c.RunFor(2 * time.Minute)

	host.Kill()
	disk.Crash()
	host = c.AddHost("member", host.Address())
	c.SetLink(func(_ *virtual.Host, packet virtual.Packet) { c.Deliver(virtual.DefaultDelay, packet) })
	member := startMember(c.published)
	require.NotNil(t, member.Groups.FindConfig(forged.Ref))
	c.RunFor(10 * time.Second)
	c.readRecord(member, 0)
}
