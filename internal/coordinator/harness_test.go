package coordinator_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

// cluster is a supervisor and complete peers on a virtual network.
type cluster struct {
	*virtual.Network
	t       *testing.T
	network *ring.Network
	key     *identity.Key

	supervisor *coordinator.Supervisor
	host       *virtual.Host
	disk       *store.MemoryDisk

	peers       []*peer
	hostCount   int
	makeAddress func(index int) netip.AddrPort
	// lists holds every candidate list that the supervisor pushed to a peer, by number.
	lists map[uint64]*ring.CandidateList
	// wrapTransport, if set, applies to the peers that are added later.
	wrapTransport func(rpc.Transport) rpc.Transport
}

type peer struct {
	*node.Node
	key  *identity.Key
	host *virtual.Host
}

func makeKey(index int) *identity.Key {
	return identity.NewKey(identity.Seed{byte(index), byte(index >> 8), 1})
}

// newCluster starts the supervisor of a brand-new network with groups of 8.
func newCluster(t *testing.T, genesisPeers int, genesisDepth uint8) *cluster {
	return newSeededCluster(t, 1, genesisPeers, genesisDepth)
}

func newSeededCluster(t *testing.T, seed uint64, genesisPeers int, genesisDepth uint8) *cluster {
	c := &cluster{Network: virtual.New(seed), t: t, key: makeKey(0), makeAddress: virtual.MakeAddress, lists: map[uint64]*ring.CandidateList{}}
	c.network = &ring.Network{
		ID: [32]byte{1}, Supervisor: ring.Contact{ID: c.key.ID(), Address: virtual.MakeAddress(0)},
		GroupSize: 8, GenesisPeers: genesisPeers, GenesisDepth: genesisDepth,
		Timing: ring.Timing{
			ListInterval: 30 * time.Second, Lease: time.Minute, Probation: 2 * time.Second,
			ResizeDelay: 20 * time.Second, Heartbeat: 4 * time.Second,
		},
	}
	c.host = c.AddHost("init", c.network.Supervisor.Address)
	c.disk = store.NewMemoryDisk(c.host)
	s, err := store.Open(c.disk)
	require.NoError(t, err)
	coordinator.AllowGenesis(s)
	s.Sync(func() {})
	c.RunFor(time.Second)
	c.restartSupervisor(c.disk.Snapshot())
	return c
}

// restartSupervisor kills the supervisor and starts one whose disk holds snapshot.
func (c *cluster) restartSupervisor(snapshot store.Snapshot) {
	c.host.Kill()
	c.host = c.AddHost("supervisor", c.network.Supervisor.Address)
	c.disk = store.NewMemoryDisk(c.host)
	c.disk.Restore(snapshot)
	c.openSupervisor()
}

// openSupervisor starts a supervisor on c.host and c.disk.
func (c *cluster) openSupervisor() {
	s, err := store.Open(c.disk)
	require.NoError(c.t, err)
	c.supervisor, err = coordinator.New(coordinator.Options{Env: c.host, Network: c.network, Key: c.key, Store: s})
	require.NoError(c.t, err)
	c.host.SetReceiver(c.supervisor.Receive)
}

// listRecorder notes the lists that arrive in assignments.
type listRecorder struct {
	rpc.Transport
	lists map[uint64]*ring.CandidateList
}

func (r listRecorder) SetHandler(handler func(*rpc.Request)) {
	r.Transport.SetHandler(func(request *rpc.Request) {
		if assignment, matches := request.Message.(*message.Assignment); matches && assignment.List != nil {
			r.lists[assignment.List.Number] = assignment.List
		}
		handler(request)
	})
}

func (c *cluster) addHost() (*virtual.Host, *identity.Key) {
	c.hostCount++
	return c.AddHost(fmt.Sprint("peer", c.hostCount), c.makeAddress(c.hostCount)), makeKey(c.hostCount)
}

func (c *cluster) addPeers(count int) {
	for range count {
		host, key := c.addHost()
		s, err := store.Open(store.NewMemoryDisk(host))
		require.NoError(c.t, err)
		n, err := node.New(node.Options{
			Env: host, Network: c.network, Key: key, Store: s, PublicAddress: host.Address(),
			WrapTransport: func(t rpc.Transport) rpc.Transport {
				if c.wrapTransport != nil {
					t = c.wrapTransport(t)
				}
				return listRecorder{t, c.lists}
			},
		})
		require.NoError(c.t, err)
		host.SetReceiver(n.Receive)
		c.peers = append(c.peers, &peer{n, key, host})
	}
}

// addEndpoint returns a bare transport on a new host.
func (c *cluster) addEndpoint() (*transport.Endpoint, *virtual.Host) {
	host, key := c.addHost()
	endpoint := transport.New(host, key, c.network.ID, transport.Options{})
	host.SetReceiver(endpoint.Receive)
	return endpoint, host
}

func (c *cluster) findPeer(id identity.ID) *peer {
	return c.peers[slices.IndexFunc(c.peers, func(p *peer) bool { return p.key.ID() == id })]
}

func (c *cluster) killPeer(p *peer) {
	p.host.Kill()
	c.peers = slices.DeleteFunc(c.peers, func(other *peer) bool { return other == p })
}

// removePeers makes the oldest peers leave gracefully, one after another.
func (c *cluster) removePeers(count int, interval time.Duration) {
	for range count {
		c.peers[0].Leave()
		c.RunFor(interval)
		c.killPeer(c.peers[0])
	}
}

func (c *cluster) waitUntil(timeout time.Duration, condition func() bool) {
	c.t.Helper()
	for deadline := c.Now() + timeout; !condition(); c.RunFor(250 * time.Millisecond) {
		require.Less(c.t, c.Now(), deadline, "status: %+v", c.supervisor.Status())
	}
}

// waitForRing waits until groupCount groups of groupSize cover the ring, each with an active quorum.
func (c *cluster) waitForRing(timeout time.Duration, groupCount, groupSize int) {
	c.t.Helper()
	c.waitUntil(timeout, func() bool {
		activeCounts := map[ring.Ref]int{}
		for _, p := range c.peers {
			for _, membership := range p.Status().Memberships {
				if membership.Active && !membership.Frozen {
					activeCounts[membership.Config.Ref]++
				}
			}
		}
		proofs := c.supervisor.Proofs()
		return len(proofs) == groupCount && len(c.supervisor.Status().Gaps) == 0 && !slices.ContainsFunc(proofs, func(proof *ring.Proof) bool {
			return proof.Base.Size() != groupSize || activeCounts[proof.Base.Ref] < proof.Base.Quorum()
		})
	})
}

func (c *cluster) getFirstConfig() *ring.Config { return c.supervisor.Proofs()[0].Base }

// announce sends announcement to the supervisor, and returns its reply or nil.
func (c *cluster) announce(from rpc.Transport, announcement *message.Announcement) (assignment *message.Assignment) {
	isDone := false
	rpc.Call(from, c.network.Supervisor, announcement, rpc.CallOptions{Timeout: time.Second}, func(reply *message.Assignment, _ error) {
		assignment, isDone = reply, true
	})
	require.True(c.t, c.RunUntil(2*time.Second, func() bool { return isDone }))
	return assignment
}

// runAction runs an operator action to its end.
func (c *cluster) runAction(action func(keyspace.Prefix, func(ring.Ref, error)), prefix keyspace.Prefix) (ref ring.Ref, err error) {
	isDone := false
	action(prefix, func(result ring.Ref, resultErr error) { ref, err, isDone = result, resultErr, true })
	require.False(c.t, isDone, "the callback ran before the action returned")
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return isDone }))
	return ref, err
}
