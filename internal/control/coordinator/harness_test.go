package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/virtual"
)

// testNetwork adds the steps that only this package's tests need to the fixture.
type testNetwork struct {
	*cluster.Cluster
	// lists holds every candidate list that the supervisor pushed to a peer, by number.
	lists map[uint64]*ring.CandidateList
	// wrapTransport, if set, applies to the peers that are added later.
	wrapTransport func(rpc.Transport) rpc.Transport
}

// newCluster starts the supervisor of a brand-new network with groups of 8.
func newCluster(t *testing.T, genesisPeers int, genesisDepth uint8) *testNetwork {
	return newSeededCluster(t, 1, genesisPeers, genesisDepth)
}

func newSeededCluster(t *testing.T, seed uint64, genesisPeers int, genesisDepth uint8) *testNetwork {
	c := &testNetwork{lists: map[uint64]*ring.CandidateList{}}
	c.Cluster = cluster.New(t, cluster.Options{
		Seed: seed, PeerCount: genesisPeers, GroupSize: 8, Depth: genesisDepth, WrapTransport: c.recordLists,
		AdjustTiming: []func(*ring.Timing){shortenIntervals},
	})
	c.RunFor(time.Second)
	c.RestartSupervisor()
	return c
}

func shortenIntervals(timing *ring.Timing) {
	*timing = ring.Timing{
		ListInterval: 30 * time.Second, Lease: time.Minute, Probation: 2 * time.Second,
		ResizeDelay: 20 * time.Second, Heartbeat: 4 * time.Second,
	}
}

func (c *testNetwork) recordLists(_ *cluster.Peer, transport rpc.Transport) rpc.Transport {
	if c.wrapTransport != nil {
		transport = c.wrapTransport(transport)
	}
	return listRecorder{transport, c.lists}
}

func makeKey(index int) *identity.Key {
	return identity.NewKey(identity.Seed{byte(index), byte(index >> 8), 1})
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

// addEndpoint returns a bare transport on a new host.
func (c *testNetwork) addEndpoint() (*transport.Endpoint, *virtual.Host) {
	peer := c.NewPeer()
	c.AddPeerHost(peer)
	endpoint := transport.New(peer.Host, makeKey(peer.Index), c.Parameters.ID, transport.Options{})
	peer.Host.SetReceiver(endpoint.Receive)
	return endpoint, peer.Host
}

func (c *testNetwork) findPeer(id identity.ID) *cluster.Peer {
	return c.Peers[slices.IndexFunc(c.Peers, func(p *cluster.Peer) bool { return p.Key.ID() == id })]
}

func (c *testNetwork) killPeer(p *cluster.Peer) {
	p.Host.Kill()
	c.Peers = slices.DeleteFunc(c.Peers, func(other *cluster.Peer) bool { return other == p })
}

// removePeers makes the oldest peers leave gracefully, one after another.
func (c *testNetwork) removePeers(count int, interval time.Duration) {
	for range count {
		c.Peers[0].Leave()
		c.RunFor(interval)
		c.killPeer(c.Peers[0])
	}
}

// waitForRing waits until groupCount groups of groupSize cover the ring, each with an active quorum.
func (c *testNetwork) waitForRing(timeout time.Duration, groupCount, groupSize int) {
	c.T.Helper()
	c.WaitUntil(timeout, func() bool {
		activeCounts := map[ring.Ref]int{}
		for _, p := range c.Peers {
			for _, membership := range p.Status().Memberships {
				if membership.Active && !membership.Frozen {
					activeCounts[membership.Config.Ref]++
				}
			}
		}
		proofs := c.Supervisor.Proofs()
		return len(proofs) == groupCount && len(c.Supervisor.Status().Gaps) == 0 && !slices.ContainsFunc(proofs, func(proof *ring.Proof) bool {
			return proof.Base.Size() != groupSize || activeCounts[proof.Base.Ref] < proof.Base.Quorum()
		})
	})
}

func (c *testNetwork) getFirstConfig() *ring.Config { return c.Supervisor.Proofs()[0].Base }

// announce sends announcement to the supervisor, and returns its reply or nil.
func (c *testNetwork) announce(from rpc.Transport, announcement *message.Announcement) (assignment *message.Assignment) {
	isDone := false
	rpc.Call(from, c.Parameters.Supervisor, announcement, rpc.CallOptions{Timeout: time.Second}, func(reply *message.Assignment, _ error) {
		assignment, isDone = reply, true
	})
	require.True(c.T, c.RunUntil(2*time.Second, func() bool { return isDone }))
	return assignment
}

// runAction runs an operator action to its end.
func (c *testNetwork) runAction(action func(keyspace.Prefix, func(ring.Ref, error)), prefix keyspace.Prefix) (ref ring.Ref, err error) {
	isDone := false
	action(prefix, func(result ring.Ref, resultErr error) { ref, err, isDone = result, resultErr, true })
	require.False(c.T, isDone, "the callback ran before the action returned")
	require.True(c.T, c.RunUntil(time.Minute, func() bool { return isDone }))
	return ref, err
}
