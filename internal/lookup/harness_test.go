package lookup

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/replica"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

// testTimeout is the virtual time within which every operation must call back.
const testTimeout = 5 * time.Minute

// cluster is a set of real voters on virtual time. The test assigns their memberships.
type cluster struct {
	*virtual.Network
	t          testing.TB
	network    *ring.Network
	supervisor *identity.Key
	owner      *identity.Key
	peers      map[netip.AddrPort]*testPeer
	lossShare  float64
}

// testPeer is a member or a client. It implements replica.Authority.
type testPeer struct {
	*virtual.Host
	endpoint *transport.Endpoint
	mux      *rpc.Mux
	router   *routing.Router
	client   *Client
	store    *store.Store
	disk     *store.MemoryDisk
	voter    *replica.Replica

	memberships []replica.Membership
	configs     []*ring.Config
	// intercept, if set, sees each request first, and returns true to consume it.
	intercept func(*rpc.Request) bool
	// delay is this peer's share of the one-way delay.
	delay time.Duration
	// natMappings is nil for a reachable peer.
	natMappings map[netip.AddrPort]bool
}

func makeKey(index uint64) *identity.Key {
	var seed identity.Seed
	binary.BigEndian.PutUint64(seed[:], index)
	return identity.NewKey(seed)
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{Network: virtual.New(1), t: t, supervisor: makeKey(1 << 40), owner: makeKey(1 << 41), peers: map[netip.AddrPort]*testPeer{}}
	c.network = &ring.Network{ID: [32]byte{1}, Supervisor: ring.Contact{ID: c.supervisor.ID(), Address: virtual.MakeAddress(1 << 20)}}
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		from, to := c.peers[sender.Address()], c.peers[packet.To]
		if from.natMappings != nil {
			from.natMappings[packet.To] = true
		}
		if to != nil && (to.natMappings == nil || to.natMappings[packet.From]) && c.Random().Float64() >= c.lossShare {
			c.Deliver(from.delay+to.delay, packet)
		}
	})
	return c
}

// addClient starts a peer without a store.
func (c *cluster) addClient(options routing.Options) *testPeer {
	index := len(c.peers) + 1
	p := &testPeer{Host: c.AddHost(fmt.Sprint("peer", index), link.Site{Host: index}.Address(0))}
	p.delay = time.Duration(10+c.Random().IntN(40)) * time.Millisecond
	p.endpoint = transport.New(p, makeKey(uint64(index)), c.network.ID, transport.Options{})
	p.SetReceiver(p.endpoint.Receive)
	p.mux = new(rpc.Mux)
	p.endpoint.SetHandler(p.handleRequest)
	p.router = routing.New(p, p.endpoint, p.mux, c.network, options)
	p.client = NewClient(p, p.endpoint, c.network, p.router)
	p.client.ReceiveNotifications(p.mux)
	c.peers[p.Address()] = p
	return p
}

// handleRequest lets intercept see each read of a batch by itself.
func (p *testPeer) handleRequest(request *rpc.Request) {
	if batch, isBatch := request.Message.(*message.ReadBatch); isBatch && p.intercept != nil {
		replica.SplitBatch(request, batch, func(single *rpc.Request, _ *message.Read) { p.handleRequest(single) })
	} else if p.intercept == nil || !p.intercept(request) {
		p.mux.Dispatch(request)
	}
}

// addReader starts a client that has cached routes.
func (c *cluster) addReader(routes ...*ring.Proof) *testPeer {
	return c.addClient(routing.Options{Routes: routes})
}

func (c *cluster) addMembers(count int) []*testPeer {
	members := make([]*testPeer, count)
	for index := range members {
		p := c.addClient(routing.Options{})
		p.disk = store.NewMemoryDisk(p)
		var err error
		p.store, err = store.Open(p.disk)
		require.NoError(c.t, err)
		p.voter = replica.New(p, p.endpoint, p.mux, c.network.ID, p.store, p)
		members[index] = p
	}
	return members
}

// certify returns a countersigned configuration in which nobody has a membership yet.
func (c *cluster) certify(prefix string, epoch uint64, members []*testPeer, edits ...func(*ring.Config)) *ring.Proof {
	parsed, err := keyspace.ParsePrefix(prefix)
	require.NoError(c.t, err)
	config := &ring.Config{Ref: ring.Ref{Prefix: parsed, Epoch: epoch}, NetworkID: c.network.ID}
	for _, p := range members {
		member := ring.Member{ID: p.endpoint.Self()}
		if p.natMappings == nil {
			member.Address = p.Address()
		}
		config.Members = append(config.Members, member)
	}
	for _, edit := range edits {
		edit(config)
	}
	return ring.Countersign(c.supervisor, config)
}

// startGroup certifies a configuration and makes it active.
func (c *cluster) startGroup(prefix string, epoch uint64, members []*testPeer, edits ...func(*ring.Config)) *ring.Proof {
	proof := c.certify(prefix, epoch, members, edits...)
	addMemberships(proof, members, true)
	c.RunFor(time.Second)
	return proof
}

// addMemberships lets members vote in the configuration of proof, besides their other memberships.
func addMemberships(proof *ring.Proof, members []*testPeer, isWritable bool) {
	config := proof.Config()
	removeMemberships(proof, members)
	for _, p := range members {
		p.router.Add(proof)
		p.memberships = append(p.memberships, replica.Membership{Config: config, Writable: isWritable})
		p.configs = append(p.configs, config)
		sendHeartbeats := func() {
			for slot := range config.Monitors().All() {
				p.endpoint.Send(config.Contact(slot), &message.Heartbeat{})
			}
		}
		sendHeartbeats()
		env.Repeat(p, 20*time.Second, sendHeartbeats)
	}
}

func removeMemberships(proof *ring.Proof, members []*testPeer) {
	for _, p := range members {
		p.memberships = slices.DeleteFunc(p.memberships, func(membership replica.Membership) bool { return membership.Config.Ref == proof.Config().Ref })
	}
}

func putBehindNAT(peers ...*testPeer) {
	for _, p := range peers {
		p.natMappings = map[netip.AddrPort]bool{}
	}
}

func killPeers(peers []*testPeer) {
	for _, p := range peers {
		p.Kill()
	}
}

func (p *testPeer) SelectMembership(key keyspace.Key, preferred ring.Ref) (best replica.Membership, found bool) {
	for _, membership := range p.memberships {
		switch {
		case !membership.Config.Prefix.Contains(key):
		case membership.Config.Ref == preferred:
			return membership, true
		case !found || membership.Config.Compare(best.Config.Ref) > 0:
			best, found = membership, true
		}
	}
	return best, found
}

func (p *testPeer) FindConfig(ref ring.Ref) *ring.Config {
	if index := slices.IndexFunc(p.configs, func(config *ring.Config) bool { return config.Ref == ref }); index >= 0 {
		return p.configs[index]
	}
	return nil
}

// corrupt makes members the fastest peers, and has them answer every query with the result of
// lie. They forward nothing.
func corrupt(members []*testPeer, lie func(message.Query) (message.Vote, *record.Record)) {
	for _, p := range members {
		p.delay = time.Millisecond
		p.intercept = func(request *rpc.Request) bool {
			query, isQuery := request.Message.(message.Query)
			if !isQuery {
				return false
			}
			vote, attachment := lie(query)
			voteReply := message.VoteReply{Vote: vote}
			if header := query.Header(); header.IsForwarded() {
				voteKey, _ := p.endpoint.DeriveVoteKey(header.Client)
				voteReply.MAC = new(vote.ComputeMAC(voteKey, p.endpoint.Self(), header.Nonce, query.Digest()))
			}
			request.Reply(message.PackVoteReply(voteReply, attachment))
			return true
		}
	}
}

// withholdBatches makes p vote correctly, and return no votes of other members.
func withholdBatches(p *testPeer) {
	p.intercept = func(request *rpc.Request) bool {
		if query, isQuery := request.Message.(message.Query); isQuery && query.Header().Forward != 0 {
			header := query.Header()
			header.Forward = 0
			if read, isRead := query.(*message.Read); isRead {
				read.QueryHeader = header
			} else {
				request.Message = query.CopyWithHeader(header)
			}
		}
		return false
	}
}

// claimRecord returns the lie that r, which may be nil, is the stored record.
func claimRecord(r *record.Record) func(message.Query) (message.Vote, *record.Record) {
	return func(query message.Query) (message.Vote, *record.Record) {
		vote := message.Vote{Status: message.VoteVersion, Ref: query.Header().Ref}
		if r != nil {
			vote.Version, vote.Expired = r.Version(), r.Pruned
		}
		return vote, r
	}
}

func (c *cluster) sign(draft record.Record) *record.Record {
	signed, err := record.Sign(draft, c.network.ID, c.owner)
	require.NoError(c.t, err)
	return signed
}

func (c *cluster) signValue(name string, sequence uint64) *record.Record {
	return c.sign(record.Record{Name: name, Sequence: sequence, Value: fmt.Appendf(nil, "%s at %d", name, sequence)})
}

// storeRecord puts r on the disks of members, without a write.
func (c *cluster) storeRecord(r *record.Record, members []*testPeer) {
	for _, p := range members {
		_, err := p.store.Put(r)
		require.NoError(c.t, err)
	}
}

// await runs virtual time until the operation that start begins calls back.
func await[T any](c *cluster, start func(onDone func(T))) (result T) {
	c.t.Helper()
	isDone := false
	start(func(value T) {
		require.False(c.t, isDone, "second callback")
		result, isDone = value, true
	})
	require.False(c.t, isDone, "callback from inside the call")
	require.True(c.t, c.RunUntil(testTimeout, func() bool { return isDone }), "no callback")
	return result
}

func (c *cluster) get(p *testPeer, key keyspace.Key) GetResult {
	return await(c, func(onDone func(GetResult)) { p.client.Get(key, GetOptions{}, onDone) })
}

func (c *cluster) write(p *testPeer, records ...*record.Record) error {
	return await(c, func(onDone func(error)) { p.client.Write(records, WriteOptions{Timeout: time.Minute}, onDone) })
}

func (c *cluster) put(p *testPeer, draft record.Record) (saved *record.Record) {
	require.NoError(c.t, await(c, func(onDone func(error)) {
		p.client.Put(c.owner, draft, WriteOptions{}, func(r *record.Record, err error) {
			saved = r
			onDone(err)
		})
	}))
	return saved
}

func (c *cluster) requireRecord(p *testPeer, expected *record.Record) {
	c.t.Helper()
	require.Equal(c.t, GetResult{Record: expected}, c.get(p, expected.Key()))
}

func countHolders(members []*testPeer, r *record.Record) (count int) {
	for _, p := range members {
		if entry, _ := p.store.Lookup(r.Key()); entry.Version == r.Version() {
			count++
		}
	}
	return count
}

// runWithAndWithoutNAT runs test on a group of 64 of which none, and then the last 40, are behind NAT.
func runWithAndWithoutNAT(t *testing.T, test func(c *cluster, members []*testPeer, proof *ring.Proof)) {
	for _, natCount := range []int{0, 40} {
		t.Run(fmt.Sprint(natCount, " behind NAT"), func(t *testing.T) {
			c := newCluster(t)
			members := c.addMembers(64)
			putBehindNAT(members[64-natCount:]...)
			test(c, members, c.startGroup("*", 1, members))
		})
	}
}

// pickColluders returns 21 of 64 members, half of the monitors among them, and the others.
func pickColluders(members []*testPeer) (colluders, honest []*testPeer) {
	return slices.Concat(members[:10], members[53:]), members[10:53]
}
