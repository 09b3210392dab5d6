package export_test

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/operator/export"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

const exporterIndex = 5000

var wholeRing = []keyspace.Prefix{{}}

// result collects the output of an export.
type result struct {
	ranges  []archive.Range
	records map[keyspace.Key]*record.Record
	// receivedBytes is the size of all datagrams that the exporter has received.
	receivedBytes int
	duration      time.Duration
	isDone        bool
	err           error
}

func (r *result) addRange(exported archive.Range, records []*record.Record) error {
	r.ranges = append(r.ranges, exported)
	for _, added := range records {
		r.records[added.Key()] = added
	}
	return nil
}

func newResult() *result { return &result{records: map[keyspace.Key]*record.Record{}} }

func startExport(c *cluster.Cluster, prefixes []keyspace.Prefix, r *result, output export.Output) {
	host, startedAt := c.AddHost("exporter", c.MakeAddress(exporterIndex)), c.Now()
	network := new(*c.Parameters)
	n := c.StartNode(
		host,
		node.Options{Network: network, Key: identity.GenerateKey(host.Random()), UploadLimit: 125_000_000},
	)
	host.SetReceiver(func(from netip.AddrPort, datagram []byte) {
		r.receivedBytes += len(datagram)
		n.Receive(from, datagram)
	})
	export.NewClient(host, network, n).Export(prefixes, output, func(err error) {
		require.False(c.T, r.isDone)
		r.isDone, r.err, r.duration = true, err, c.Now()-startedAt
	})
}

func runExport(c *cluster.Cluster, prefixes []keyspace.Prefix) *result {
	r := newResult()
	startExport(c, prefixes, r, r.addRange)
	c.WaitUntil(5*time.Minute, func() bool { return r.isDone })
	require.NoError(c.T, r.err)
	return r
}

// requireComplete requires disjoint and complete ranges that cover the ring, and every value that c has saved.
func (r *result) requireComplete(c *cluster.Cluster) {
	c.T.Helper()
	coverage := 0
	for _, exported := range r.ranges {
		require.True(c.T, exported.IsComplete, "%+v", exported)
		coverage += 1 << (ring.MaxDepth - exported.Prefix.Length)
	}
	require.Equal(c.T, 1<<ring.MaxDepth, coverage)
	r.requireSavedValues(c)
}

func (r *result) requireSavedValues(c *cluster.Cluster) {
	c.T.Helper()
	for name, value := range c.Saved {
		require.Contains(c.T, r.records, cluster.DeriveKey(name), name)
		require.Equal(c.T, value, string(r.records[cluster.DeriveKey(name)].Value), name)
	}
}

func signRecord(c *cluster.Cluster, draft record.Record) *record.Record {
	signed, err := record.Sign(draft, c.Parameters.ID, cluster.OwnerKey)
	require.NoError(c.T, err)
	return signed
}

func putRecord(c *cluster.Cluster, peers []*cluster.Peer, r *record.Record) {
	for _, peer := range peers {
		_, err := peer.Groups.Store().Put(r)
		require.NoError(c.T, err)
		peer.Groups.Store().Sync(func() {})
	}
}

func TestExportReadsEveryRangeAndEveryKindOfEntry(t *testing.T) {
	c := cluster.Start(t, cluster.Options{PeerCount: 20, GroupSize: 7, Depth: 2})
	fence, err := signRecord(
		c,
		record.Record{Name: "prepared", Sequence: 9},
	).BuildPromise(c.Parameters.ID, record.RoleFence, 1)
	require.NoError(t, err)
	entries := []*record.Record{
		fence, signRecord(c, record.Record{Kind: record.KindTombstone, Name: "deleted", Sequence: 2}),
		signRecord(c, record.Record{Name: "expired", Sequence: 2, ExpiresAt: 9, Value: []byte("erased")}).Prune(),
	}
	for _, entry := range entries {
		putRecord(c, c.Peers, entry)
	}
	r := runExport(c, wholeRing)
	r.requireComplete(c)
	require.Len(t, r.ranges, 4)
	require.EqualValues(t, 7, r.ranges[0].MemberCount)
	for _, entry := range entries {
		require.Contains(t, r.records, entry.Key(), entry.Name)
	}

	part := keyspace.Prefix{}.Extend(5, 3)
	r = runExport(c, []keyspace.Prefix{part})
	require.Len(t, r.ranges, 1)
	require.Equal(t, part, r.ranges[0].Prefix)
	for key := range r.records {
		require.True(t, part.Contains(key))
	}
}

// Each hidden record is on the fewest honest members that a saved write can be on.
func TestExportFindsEverySavedWriteDespiteColluders(t *testing.T) {
	slowtest.Skip(t)
	const groupSize, colluderCount, storedCount, injectedCount, valueSize = 64, 21, 500, 1024, 1000
	colluders := map[int]*adversary.Colluder{}
	c := cluster.New(
		t,
		cluster.Options{
			PeerCount:    groupSize,
			GroupSize:    groupSize,
			AdjustTiming: []func(*ring.Timing){cluster.DisableRotation},
		},
	)
	c.WrapTransport = func(peer *cluster.Peer, transport rpc.Transport) rpc.Transport {
		if peer.Index >= colluderCount {
			return transport
		}
		colluders[peer.Index] = adversary.New(c.Parameters)
		return colluders[peer.Index].Wrap(peer.Host, peer.Key, transport)
	}
	c.AddPeers(groupSize)
	c.WaitUntilHealthy(time.Minute)
	c.StoreRecords(c.Peers, storedCount, valueSize)
	for _, peer := range c.Peers[:colluderCount] {
		colluders[peer.Index].Attach(peer.Node)
	}
	// Anti-entropy would spread the hidden records.
	c.IsCallDropped = func(_ *cluster.Peer, _ ring.Contact, m message.Message) bool {
		_, isSummaryRequest := m.(*message.SummaryRequest)
		return isSummaryRequest
	}
	tactics := []string{"honest", "omitted_records", "empty_index", "downgraded_records", "injected_records", "drop"}
	for _, tactic := range tactics {
		for _, colluder := range colluders {
			colluder.SetPlan(adversary.Plan{Strategies: []string{tactic}, TargetKeys: []keyspace.Key{{}}})
		}
		withheld := signRecord(c, record.Record{Name: tactic, Sequence: 2, Value: []byte(tactic)})
		c.Saved[tactic] = tactic
		putRecord(c, c.Peers[groupSize-22:], withheld)
		r := runExport(c, wholeRing)
		r.requireComplete(c)
		require.GreaterOrEqual(t, len(r.records), storedCount, tactic)
		// An invented record needs a colluder to list it and another to supply it: a ninth of them in each of two passes.
		require.Less(t, len(r.records), storedCount+injectedCount/2, tactic)
		copyCount := float64(r.receivedBytes) / (storedCount * valueSize)
		require.Less(t, copyCount, cmp.Or(map[string]float64{"honest": 1.6}[tactic], 5), tactic)
		t.Logf(
			"%s: %s, %d bytes, %d entries, %d members",
			tactic,
			r.duration,
			r.receivedBytes,
			len(r.records),
			r.ranges[0].MemberCount,
		)
	}
}

func TestExportRefusesAnErasedValueThatHasNotExpiredAndAFutureEra(t *testing.T) {
	c := cluster.Start(t, cluster.Options{PeerCount: 7, GroupSize: 7})
	for index := range 20 {
		name := fmt.Sprint("expiring", index)
		live := signRecord(c, record.Record{Name: name, Sequence: 2, ExpiresAt: record.MaxExpiresAt, Value: []byte(name)})
		c.Saved[name] = name
		putRecord(c, c.Peers[2:], live)
		putRecord(c, c.Peers[:2], live.Prune())
	}
	putRecord(c, c.Peers[:2], signRecord(c, record.Record{Name: cluster.BuildName(0), Sequence: 1 << record.EraShift}))
	runExport(c, wholeRing).requireComplete(c)
}

func TestExportFollowsHandoffsAndASplit(t *testing.T) {
	slowtest.Skip(t)
	c := cluster.Start(
		t,
		cluster.Options{PeerCount: 7, GroupSize: 7, AdjustTiming: []func(*ring.Timing){cluster.ShortenLists}},
	)
	c.StoreRecords(c.Peers, 100, 100)
	first, r := c.ListHealthyGroups()[0], newResult()
	c.AddPeers(33)
	// The exporter gets routes, but its large replies are lost until the ring has changed.
	isBlocked := true
	c.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if !isBlocked || packet.To != c.MakeAddress(exporterIndex) || len(packet.Payload) < 1100 {
			c.Deliver(time.Millisecond, packet)
		}
	})
	c.WaitUntil(10*time.Minute, func() bool {
		if !r.isDone && r.receivedBytes > 0 {
			return len(c.ListHealthyGroups()) > 1
		}
		*r = *newResult()
		startExport(c, wholeRing, r, r.addRange)
		return false
	})
	isBlocked = false
	c.WaitUntil(time.Minute, func() bool { return r.isDone })
	r.requireComplete(c)
	require.Greater(t, len(r.ranges), 1, first.Ref)
}

// requestFilter drops the incoming requests that isDropped selects.
type requestFilter struct {
	rpc.Transport

	isDropped func(*rpc.Request) bool
}

func (f requestFilter) SetHandler(handler func(*rpc.Request)) {
	f.Transport.SetHandler(func(request *rpc.Request) {
		if !f.isDropped(request) {
			handler(request)
		}
	})
}

// The members drop the first request of each merge until the first group has lost its quorum to handoffs.
func TestExportFollowsHandoffsDuringItsMerge(t *testing.T) {
	isBlocked, droppedCount := true, 0
	isDropped := func(request *rpc.Request) bool {
		m, isSummaryRequest := request.Message.(*message.SummaryRequest)
		if !isBlocked || !isSummaryRequest || m.SymbolEnd == 0 || request.Address != virtual.MakeAddress(exporterIndex) {
			return false
		}
		droppedCount++
		return true
	}
	wrap := func(_ *cluster.Peer, inner rpc.Transport) rpc.Transport { return requestFilter{inner, isDropped} }
	timing := []func(*ring.Timing){func(timing *ring.Timing) { timing.Heartbeat = 2 * time.Second }}
	c := cluster.Start(t, cluster.Options{PeerCount: 16, GroupSize: 7, WrapTransport: wrap, AdjustTiming: timing})
	members, r := c.ListMembers(c.ListHealthyGroups()[0]), newResult()
	startExport(c, wholeRing, r, r.addRange)
	c.WaitUntil(time.Minute, func() bool { return droppedCount > 0 })
	for leaving := range slices.Chunk(members[:4], 2) {
		c.StopPeers(leaving)
		c.WaitUntilHealthy(time.Minute)
	}
	isBlocked = false
	// A merge of the first group would end only after its stall timeout.
	c.WaitUntil(10*time.Second, func() bool { return r.isDone })
	r.requireComplete(c)
}

func TestExportReadsMembersBehindNAT(t *testing.T) {
	timing := []func(*ring.Timing){cluster.ShortenLists, cluster.DisableResizes}
	c := cluster.Start(t, cluster.Options{PeerCount: 3, GroupSize: 16, AdjustTiming: timing})
	c.AddPeersBehindNAT(13, true)
	config := c.WaitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 16 })[0]
	require.Equal(t, 3, config.Reachable().Count())
	c.StoreRecords(c.Peers, 300, 1000)
	r := runExport(c, wholeRing)
	r.requireComplete(c)
	require.Greater(t, len(r.records), 300)
}

func TestExportOfAGroupWithoutAQuorumIsIncompleteAndHasItsRecords(t *testing.T) {
	c := cluster.Start(t, cluster.Options{PeerCount: 7, GroupSize: 7})
	cluster.CrashPeers(c.Peers[1:])
	r := runExport(c, wholeRing)
	require.Equal(t, []archive.Range{{MemberCount: 1, GroupSize: 7}}, r.ranges)
	r.requireSavedValues(c)

	cluster.CrashPeers(c.Peers[:1])
	c.SupervisorHost.Kill()
	r = runExport(c, wholeRing)
	require.NotEmpty(t, r.ranges)
	require.False(t, slices.ContainsFunc(r.ranges, archive.Range.IsSupplied))
}

// The reset has sealed the first range, and its new group is loading or does not exist.
func TestExportReadsTheRangesAfterOneThatIsBeingReset(t *testing.T) {
	c := cluster.Start(t, cluster.Options{PeerCount: 12, GroupSize: 4, Depth: 2, RootKey: cluster.RootKey.ID()})
	first := keyspace.Prefix{Length: 2}
	l := c.SignReset(nil, first, 0)
	l.Publish()
	l.Seal()
	for _, step := range []func(){func() {}, l.StartGroup} {
		step()
		c.RunFor(time.Minute)
		var complete []keyspace.Prefix
		for _, exported := range runExport(c, wholeRing).ranges {
			if exported.IsSupplied() {
				require.True(t, exported.IsComplete)
				complete = append(complete, exported.Prefix)
			}
		}
		require.ElementsMatch(t, first.ListComplement(), keyspace.Union(complete))
	}
}

func TestExportEndsAtTheFirstErrorOfItsOutput(t *testing.T) {
	c := cluster.Start(t, cluster.Options{PeerCount: 8, GroupSize: 4, Depth: 2})
	r, errDiskFull, callCount := newResult(), errors.New("disk full"), 0
	startExport(c, wholeRing, r, func(archive.Range, []*record.Record) error {
		callCount++
		return errDiskFull
	})
	c.RunFor(time.Minute)
	require.ErrorIs(t, r.err, errDiskFull)
	require.Equal(t, 1, callCount)
}

func exportDisks(c *cluster.Cluster, peers []*cluster.Peer) *result {
	var stores []export.StoppedStore
	for _, peer := range peers {
		stores = append(stores, func(read func(*store.Store) error) error { return read(c.OpenStore(peer.Disk)) })
	}
	r := newResult()
	require.NoError(c.T, export.MergeStores(c.T.Context(), c.Parameters, stores, wholeRing, r.addRange))
	return r
}

func TestStoppedStoresGiveTheNewestVersionAndCountEachMemberOnce(t *testing.T) {
	c := cluster.Start(t, cluster.Options{PeerCount: 12, GroupSize: 7, Depth: 1})
	members := c.ListMembers(c.ListHealthyGroups()[0])
	cluster.CrashPeers(members[:1])
	c.WriteAll()
	live := signRecord(
		c,
		record.Record{Name: "expiring", Sequence: 2, ExpiresAt: record.MaxExpiresAt, Value: []byte("live")},
	)
	c.Saved[live.Name] = "live"
	putRecord(c, members[1:3], live.Prune())
	putRecord(c, members[3:4], live)
	c.RunFor(10 * time.Millisecond)
	cluster.CrashPeers(c.Peers)
	r := exportDisks(c, slices.Concat(members, c.Peers))
	r.requireComplete(c)
	require.Len(t, r.ranges, 2)

	r = exportDisks(c, slices.Repeat(members[1:3], 3))
	require.EqualValues(t, 2, r.ranges[0].MemberCount)
	require.False(t, r.ranges[0].IsComplete)
}
