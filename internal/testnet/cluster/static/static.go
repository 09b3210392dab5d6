// Package static is the fixture of tests of the lookup path. Unlike package cluster, it has no supervisor and no
// membership protocol: the test assigns the memberships of real voters, and can script any of them.
package static

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/memo"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

// Cluster is a set of real voters on virtual time. The test assigns their memberships.
type Cluster struct {
	*virtual.Network
	T          testing.TB
	Parameters *ring.Network
	Supervisor *identity.Key
	Owner      *identity.Key
	Peers      map[netip.AddrPort]*Peer
	LossShare  float64
}

// New returns a cluster without peers.
func New(t testing.TB) *Cluster {
	memo.Enable()
	c := &Cluster{
		Network: virtual.New(testseed.Get(t, 1)), T: t,
		Supervisor: MakeKey(1 << 40), Owner: MakeKey(1 << 41), Peers: map[netip.AddrPort]*Peer{},
	}
	c.Parameters = &ring.Network{ID: [32]byte{1}, Supervisor: ring.Contact{ID: c.Supervisor.ID(), Address: virtual.MakeAddress(1 << 20)}}
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		from, to := c.Peers[sender.Address()], c.Peers[packet.To]
		if from.NATMappings != nil {
			from.NATMappings[packet.To] = true
		}
		if to != nil && (to.NATMappings == nil || to.NATMappings[packet.From]) && c.Random().Float64() >= c.LossShare {
			c.Deliver(from.Delay+to.Delay, packet)
		}
	})
	return c
}

// MakeKey returns the key of the peer with index. The first peer has index 1.
func MakeKey(index uint64) *identity.Key {
	var seed identity.Seed
	binary.BigEndian.PutUint64(seed[:], index)
	return identity.NewKey(seed)
}

// AddClient starts a peer without a store.
func (c *Cluster) AddClient(options routing.Options) *Peer {
	index := len(c.Peers) + 1
	p := &Peer{Host: c.AddHost(fmt.Sprint("peer", index), link.Site{Host: index}.Address(0))}
	p.Delay = time.Duration(10+c.Random().IntN(40)) * time.Millisecond
	p.key = MakeKey(uint64(index))
	p.Endpoint = transport.New(p, p.key, c.Parameters.ID, transport.Options{})
	p.SetReceiver(p.Endpoint.Receive)
	p.Mux = new(rpc.Mux)
	p.Endpoint.SetHandler(p.handleRequest)
	p.Router = routing.New(p, p.Endpoint, p.Mux, c.Parameters, options)
	p.Client = lookup.NewClient(p, p.Endpoint, c.Parameters, p.Router)
	p.Client.ReceiveNotifications(p.Mux)
	c.Peers[p.Address()] = p
	return p
}

// AddReader starts a client that has cached routes.
func (c *Cluster) AddReader(routes ...*ring.Proof) *Peer {
	return c.AddClient(routing.Options{Routes: routes})
}

// AddIdleReader returns a client that confirmed proof idleTime ago.
func (c *Cluster) AddIdleReader(proof *ring.Proof, idleTime time.Duration) *Peer {
	reader := c.AddReader()
	reader.Router.Add(proof)
	c.RunFor(idleTime)
	return reader
}

// AddMembers starts count peers with a store and no membership.
func (c *Cluster) AddMembers(count int) []*Peer {
	members := make([]*Peer, count)
	for index := range members {
		p := c.AddClient(routing.Options{})
		p.Disk = store.NewMemoryDisk(p)
		var err error
		p.Store, err = store.Open(p.Disk)
		require.NoError(c.T, err)
		p.StartVoter(c.Parameters.ID)
		members[index] = p
	}
	return members
}
