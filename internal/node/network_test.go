package node_test

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

var (
	supervisorKey = identity.NewKey(identity.Seed{1})
	ownerKey      = identity.NewKey(identity.Seed{2})
)

// testNetwork is a supervisor, peers and one client on virtual time. Set POLLEN_TEST_LOG to see
// their logs.
type testNetwork struct {
	*virtual.Network
	t              *testing.T
	makeAddress    func(index int) netip.AddrPort
	parameters     *ring.Network
	supervisorHost *virtual.Host
	supervisorDisk *store.MemoryDisk
	supervisor     *coordinator.Supervisor
	peers          []*testPeer
	client         *node.Node
	// saved holds the latest saved value of each name.
	saved      map[string]string
	writeCount int
	// isWithheld, if set, selects the one-way messages that a peer does not send.
	isWithheld func(*testPeer, message.Message) bool
	// isCallDropped, if set, selects requests by their receiver. They get no reply.
	isCallDropped func(*testPeer, ring.Contact, message.Message) bool
	// isCallOverloaded, if set, selects the requests that fail with rpc.ErrOverloaded.
	isCallOverloaded func(message.Message) bool
	// isPuzzleRequestMocked makes a mock answer the queries of memberships to the supervisor. It permits restore generations and no write.
	isPuzzleRequestMocked bool
	// getCallDelay, if set, returns the time for which a peer holds a request back.
	getCallDelay func(*testPeer, message.Message) time.Duration
	// retryDelay is the minimum of GetRetryDelay at every peer. A positive value means a busy processor.
	retryDelay time.Duration
}

type testPeer struct {
	*node.Node
	index int
	key   *identity.Key
	host  *virtual.Host
	disk  *store.MemoryDisk
	// isLocalAddress, if set, makes the peer detect its reachability.
	isLocalAddress func(netip.Addr) bool
}

const recordCount = 24

func startNetwork(t *testing.T, peerCount, groupSize int, depth uint8, adjust ...func(*ring.Timing)) *testNetwork {
	t.Helper()
	return startNetworkAt(t, virtual.MakeAddress, peerCount, groupSize, depth, adjust...)
}

func startNetworkAt(t *testing.T, makeAddress func(int) netip.AddrPort, peerCount, groupSize int, depth uint8, adjust ...func(*ring.Timing)) *testNetwork {
	t.Helper()
	t.Parallel()
	n := &testNetwork{Network: virtual.New(1), t: t, makeAddress: makeAddress, saved: map[string]string{}}
	if os.Getenv("POLLEN_TEST_LOG") != "" {
		n.SetLogOutput(os.Stdout, slog.LevelDebug)
	}
	n.supervisorHost = n.AddHost("supervisor", n.makeAddress(0))
	n.parameters = &ring.Network{
		ID: [32]byte{9}, Supervisor: ring.Contact{ID: supervisorKey.ID(), Address: n.supervisorHost.Address()},
		GroupSize: groupSize, GenesisPeers: peerCount, GenesisDepth: depth, Timing: ring.DefaultTiming(),
	}
	for _, change := range adjust {
		change(&n.parameters.Timing)
	}
	n.supervisorDisk = store.NewMemoryDisk(n.supervisorHost)
	supervisorStore, err := store.Open(n.supervisorDisk)
	require.NoError(t, err)
	coordinator.AllowGenesis(supervisorStore)
	n.supervisor, err = coordinator.New(coordinator.Options{Env: n.supervisorHost, Network: n.parameters, Key: supervisorKey, Store: supervisorStore})
	require.NoError(t, err)
	n.supervisorHost.SetReceiver(n.supervisor.Receive)
	n.addPeers(peerCount)
	n.waitUntilHealthy(time.Minute)

	clientHost := n.AddHost("client", n.makeAddress(1))
	n.client, err = node.New(node.Options{Env: clientHost, Network: n.parameters, Key: identity.NewKey(identity.Seed{3})})
	require.NoError(t, err)
	clientHost.SetReceiver(n.client.Receive)
	n.writeAll()
	return n
}

func (n *testNetwork) addPeers(count int) {
	for range count {
		peer := &testPeer{index: len(n.peers)}
		n.peers = append(n.peers, peer)
		n.startPeer(peer)
	}
}

func (n *testNetwork) startPeer(peer *testPeer) {
	peer.host = n.AddHost(fmt.Sprint("peer", peer.index), n.makeAddress(2+peer.index))
	if peer.disk == nil {
		peer.disk = store.NewMemoryDisk(peer.host)
	}
	peer.disk.SetEnv(peer.host)
	peerStore, err := store.Open(peer.disk)
	require.NoError(n.t, err)
	peer.key = node.LoadKey(peerStore, peer.host.Random())
	options := node.Options{
		Env: peer.host, Network: n.parameters, Key: peer.key, Store: peerStore, IsLocalAddress: peer.isLocalAddress,
		WrapTransport: func(t rpc.Transport) rpc.Transport { return callDelayer{withholder{t, n, peer}} },
	}
	if peer.isLocalAddress == nil {
		options.PublicAddress = peer.host.Address()
	}
	peer.Node, err = node.New(options)
	require.NoError(n.t, err)
	peer.host.SetReceiver(peer.Receive)
}

func crashPeers(peers []*testPeer) {
	for _, peer := range peers {
		peer.host.Kill()
		peer.disk.Crash()
	}
}

func (n *testNetwork) restartPeers(peers []*testPeer) {
	for _, peer := range peers {
		n.startPeer(peer)
	}
}

// listMembers returns the members of config that are not in any of the other groups first.
func (n *testNetwork) listMembers(config *ring.Config) (members []*testPeer) {
	for _, peer := range n.peers {
		if config.FindSlot(peer.Transport.Self()) >= 0 {
			members = append(members, peer)
		}
	}
	slices.SortStableFunc(members, func(a, b *testPeer) int { return len(a.Groups.Proofs()) - len(b.Groups.Proofs()) })
	return members
}

func toMembers(peers []*testPeer) (members []ring.Member) {
	for _, peer := range peers {
		members = append(members, ring.Member{ID: peer.key.ID(), Address: peer.host.Address()})
	}
	return members
}

// listSparePeers returns the peers that hold no slot in configs.
func (n *testNetwork) listSparePeers(configs ...*ring.Config) []*testPeer {
	return slices.DeleteFunc(slices.Clone(n.peers), func(peer *testPeer) bool {
		return slices.ContainsFunc(configs, func(config *ring.Config) bool { return config.FindSlot(peer.key.ID()) >= 0 })
	})
}

// listHealthyGroups returns the configurations in which every member is running and active.
func (n *testNetwork) listHealthyGroups() (configs []*ring.Config) {
	activeCounts := map[ring.Ref]int{}
	for _, peer := range n.peers {
		for _, status := range peer.Groups.Statuses() {
			if peer.host.IsRunning() && status.State == "active" {
				if activeCounts[status.Config.Ref]++; activeCounts[status.Config.Ref] == status.Config.Size() {
					configs = append(configs, status.Config)
				}
			}
		}
	}
	slices.SortFunc(configs, func(a, b *ring.Config) int { return int(a.Prefix.Bits>>32) - int(b.Prefix.Bits>>32) })
	return configs
}

// waitUntilHealthy runs until healthy groups cover the ring and satisfy every condition.
func (n *testNetwork) waitUntilHealthy(timeout time.Duration, conditions ...func([]*ring.Config) bool) []*ring.Config {
	n.t.Helper()
	for deadline := n.Now() + timeout; n.Now() < deadline; n.RunFor(time.Second) {
		configs, coverage := n.listHealthyGroups(), 0
		for _, config := range configs {
			coverage += 1 << (ring.MaxDepth - config.Prefix.Length)
		}
		isUnmet := func(condition func([]*ring.Config) bool) bool { return !condition(configs) }
		if coverage == 1<<ring.MaxDepth && !slices.ContainsFunc(conditions, isUnmet) {
			return configs
		}
	}
	require.FailNow(n.t, "the ring is not healthy", "after %s, healthy groups: %d", timeout, len(n.listHealthyGroups()))
	return nil
}

func buildName(index int) string { return fmt.Sprint("record", index) }

func deriveKey(name string) keyspace.Key { return record.DeriveKey(ownerKey.ID(), name) }

func (n *testNetwork) put(name string) (err error) {
	n.writeCount++
	value, isDone := fmt.Sprint("value", n.writeCount), false
	n.client.Client.Put(ownerKey, record.Record{Name: name, Value: []byte(value)}, lookup.WriteOptions{Timeout: 20 * time.Second},
		func(_ *record.Record, result error) { err, isDone = result, true })
	require.True(n.t, n.RunUntil(time.Minute, func() bool { return isDone }))
	if err == nil {
		n.saved[name] = value
	}
	return err
}

// get reads name through a new client, which has no version of its own to fall back on.
func (n *testNetwork) get(name string) (result lookup.GetResult) {
	host, isDone := n.AddHost("reader", n.makeAddress(10000)), false
	defer host.Kill()
	routes := n.client.Router.Routes()
	reader, err := node.New(node.Options{Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{4}), Routes: routes})
	require.NoError(n.t, err)
	host.SetReceiver(reader.Receive)
	reader.Client.Get(deriveKey(name), lookup.GetOptions{Timeout: 5 * time.Second}, func(r lookup.GetResult) { result, isDone = r, true })
	require.True(n.t, n.RunUntil(time.Minute, func() bool { return isDone }))
	for _, route := range reader.Router.Routes() {
		n.client.Router.Add(route)
	}
	return result
}

func (n *testNetwork) writeAll() {
	n.t.Helper()
	for index := range recordCount {
		require.NoError(n.t, n.put(buildName(index)), "put %d at %s", index, n.Now())
	}
}

func (n *testNetwork) requireAllSaved() {
	n.t.Helper()
	for index := range recordCount {
		name := buildName(index)
		result := n.get(name)
		require.NoError(n.t, result.Err, "get %s at %s", name, n.Now())
		require.NotNil(n.t, result.Record, name)
		require.Equal(n.t, n.saved[name], string(result.Record.Value))
	}
}

// serveFor reads and writes all records, again and again, for duration.
func (n *testNetwork) serveFor(duration time.Duration) {
	n.t.Helper()
	for deadline := n.Now() + duration; n.Now() < deadline; {
		n.requireAllSaved()
		n.writeAll()
	}
}
