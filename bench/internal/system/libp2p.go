package system

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/ipfs/go-datastore"
	datastoresync "github.com/ipfs/go-datastore/sync"
	kad "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"

	"pollen.example/pollen/bench/internal/workload"
)

const (
	libp2pJoinTimeout      = time.Minute
	libp2pJoinPollInterval = 50 * time.Millisecond
)

// libp2pTuning overrides defaults of the library. A zero field keeps the default.
type libp2pTuning struct {
	// quorum ends a lookup after that many values. By default it runs until the search converges.
	quorum int
	// requestTimeout replaces 10 s, and dialTimeout replaces 5 s.
	requestTimeout, dialTimeout time.Duration
}

type libp2pNode struct {
	faultSwitch
	tuning    libp2pTuning
	host      host.Host
	dht       *kad.IpfsDHT
	closeOnce sync.Once
}

func (t libp2pTuning) start(ctx context.Context, cluster workload.Cluster) (nodes []workload.Node, err error) {
	var bootstrap []peer.AddrInfo
	for index := range cluster.NodeCount {
		n := &libp2pNode{tuning: t}
		if n.host, err = t.newHost(cluster.Network.Listen(index)); err != nil {
			return nodes, fmt.Errorf("host %d: %w", index, err)
		}
		n.dht, err = kad.New(n.host, kad.Mode(kad.ModeServer), kad.ProtocolPrefix("/"+recordName),
			kad.BootstrapPeers(), kad.DisableProviders(), kad.NamespacedValidator(recordName, libp2pValidator{}),
			kad.OnRequestHook(n.filterRequest),
			kad.Datastore(&libp2pStore{Batching: datastoresync.MutexWrap(datastore.NewMapDatastore()), faults: &n.faultSwitch}))
		if err != nil {
			return nodes, errors.Join(fmt.Errorf("DHT %d: %w", index, err), n.host.Close())
		}
		nodes = append(nodes, n)
		if index < bootstrapCount {
			bootstrap = append(bootstrap, *host.InfoFromHost(n.host))
		}
	}
	return nodes, joinNodes(ctx, nodes, func(ctx context.Context, n *libp2pNode) error { return n.join(ctx, bootstrap) })
}

// join connects to the bootstrap nodes and fills the routing table.
func (n *libp2pNode) join(ctx context.Context, bootstrap []peer.AddrInfo) error {
	ctx, cancel := context.WithTimeout(ctx, libp2pJoinTimeout)
	defer cancel()
	for n.dht.RoutingTable().Size() == 0 {
		var connectErr error
		for _, info := range bootstrap {
			if info.ID != n.host.ID() {
				connectErr = cmp.Or(n.host.Connect(ctx, info), connectErr)
			}
		}
		if ctx.Err() != nil {
			return fmt.Errorf("routing table of %s is empty: %w", n.host.ID(), cmp.Or(connectErr, ctx.Err()))
		}
		time.Sleep(libp2pJoinPollInterval)
	}
	<-n.dht.RefreshRoutingTable() //nolint:errcheck // It fails if one query timed out, and the table is usable regardless.
	return nil
}

// filterRequest applies FaultDrop: it blocks the handler until the requester resets the stream.
func (n *libp2pNode) filterRequest(_ context.Context, stream network.Stream, _ *pb.Message) {
	if n.hasFault(workload.FaultDrop) {
		_, _ = io.Copy(io.Discard, stream)
		_ = stream.Reset()
	}
}

func (n *libp2pNode) Put(ctx context.Context, keyIndex, version int, value []byte) error {
	// PutValue returns nil even if ctx ended before any peer had stored the record.
	return cmp.Or(n.dht.PutValue(ctx, buildLibp2pKey(keyIndex), signLibp2pRecord(keyIndex, version, value)), ctx.Err())
}

// Get accepts the best value so far at the timeout.
func (n *libp2pNode) Get(ctx context.Context, keyIndex int) ([]byte, error) {
	signed, err := n.dht.GetValue(ctx, buildLibp2pKey(keyIndex), kad.Quorum(n.tuning.quorum))
	switch {
	case signed != nil:
		return signed[libp2pValueOffset:], nil
	case errors.Is(err, routing.ErrNotFound):
		return nil, workload.ErrNotFound
	}
	return nil, err
}

func (n *libp2pNode) Close() {
	n.closeOnce.Do(func() { _, _ = n.host.Close(), n.dht.Close() })
}

// libp2pStore applies FaultStale.
type libp2pStore struct {
	datastore.Batching
	faults       *faultSwitch
	oldestValues sync.Map
}

func (s *libp2pStore) Put(ctx context.Context, key datastore.Key, value []byte) error {
	s.oldestValues.LoadOrStore(key, value)
	return s.Batching.Put(ctx, key, value)
}

func (s *libp2pStore) Get(ctx context.Context, key datastore.Key) ([]byte, error) {
	if oldest, found := s.oldestValues.Load(key); found && s.faults.hasFault(workload.FaultStale) {
		return oldest.([]byte), nil
	}
	return s.Batching.Get(ctx, key)
}
