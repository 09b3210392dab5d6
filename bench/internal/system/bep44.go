package system

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/anacrolix/dht/v2"
	"github.com/anacrolix/dht/v2/bep44"
	"github.com/anacrolix/dht/v2/exts/getput"
	"github.com/anacrolix/dht/v2/krpc"
	"github.com/anacrolix/log"
	"github.com/anacrolix/torrent/bencode"
	"golang.org/x/time/rate"

	"pollen.example/pollen/bench/internal/memnet"
	"pollen.example/pollen/bench/internal/workload"
)

const (
	// bep44QueryTimeout replaces the default of 2 s. It is above the longest round trip.
	bep44QueryTimeout = 600 * time.Millisecond
	// bep44SendRate, in datagrams per second and node, replaces the default of 25 per process.
	bep44SendRate = 1000
	// bep44BootstrapRounds lets early nodes learn of the nodes that joined after them.
	bep44BootstrapRounds = 2
	// bep44RefreshDuration is the wait for the first pass of the table maintainers.
	bep44RefreshDuration = 5 * time.Second
)

// bep44Logger discards the library's warning for each lost put.
var bep44Logger = log.Default.FilterLevel(log.Critical)

type bep44Node struct {
	faultSwitch
	server *dht.Server
}

func startBEP44(ctx context.Context, cluster workload.Cluster) (nodes []workload.Node, err error) {
	for index := range cluster.NodeCount {
		n := new(bep44Node)
		// Without Conn the library opens a real socket. Its default StartingNodes are public hosts.
		n.server, err = dht.NewServer(&dht.ServerConfig{
			Conn: cluster.Network.Listen(index), StartingNodes: listBEP44Bootstrap, NoSecurity: true,
			Store: &bep44Store{Store: bep44.NewMemory(), faults: &n.faultSwitch}, Exp: 2 * time.Hour,
			QueryResendDelay: func() time.Duration { return bep44QueryTimeout },
			SendLimiter:      rate.NewLimiter(bep44SendRate, bep44SendRate), OnQuery: n.filterQuery, Logger: bep44Logger,
		})
		if err != nil {
			return nodes, fmt.Errorf("node %d: %w", index, err)
		}
		nodes = append(nodes, n)
	}
	for range bep44BootstrapRounds {
		if err := joinNodes(ctx, nodes, bootstrapBEP44); err != nil {
			return nodes, err
		}
	}
	err = joinNodes(ctx, nodes, func(_ context.Context, n *bep44Node) error {
		go n.server.TableMaintainer()
		return nil
	})
	time.Sleep(bep44RefreshDuration)
	return nodes, err
}

func bootstrapBEP44(ctx context.Context, n *bep44Node) error {
	_, err := n.server.BootstrapContext(ctx)
	return err
}

func listBEP44Bootstrap() (addresses []dht.Addr, err error) {
	for index := range bootstrapCount {
		addresses = append(addresses, dht.NewAddr(net.UDPAddrFromAddrPort(memnet.GetAddress(index))))
	}
	return addresses, nil
}

// filterQuery applies FaultDrop and two corrections. Version 2.23.0 selects the nodes of a reply
// by info_hash even if the query has a target, and it repeats every IPv4 node in nodes6.
func (n *bep44Node) filterQuery(query *krpc.Msg, _ net.Addr) (propagate bool) {
	if query.A != nil && (query.Q == "get" || query.Q == "find_node") {
		query.A.InfoHash, query.A.Want = query.A.Target, []krpc.Want{krpc.WantNodes}
	}
	return !n.hasFault(workload.FaultDrop)
}

func (n *bep44Node) Put(ctx context.Context, keyIndex, version int, value []byte) error {
	owner := deriveOwnerID(keyIndex)
	put := bep44.Put{V: string(value), K: &owner, Salt: []byte(recordName), Seq: int64(version)}
	put.Sign(deriveOwnerKey(keyIndex))
	_, err := getput.Put(log.ContextWithLogger(ctx, bep44Logger), put.Target(), n.server, put.Salt, func(int64) bep44.Put { return put })
	return err
}

func (n *bep44Node) Get(ctx context.Context, keyIndex int) (value []byte, err error) {
	target := bep44.MakeMutableTarget(deriveOwnerID(keyIndex), []byte(recordName))
	result, _, err := getput.Get(log.ContextWithLogger(ctx, bep44Logger), target, n.server, nil, []byte(recordName))
	switch {
	case result.V != nil:
		err = bencode.Unmarshal(result.V, &value)
		return value, err
	case ctx.Err() == nil && err != nil && err.Error() == "value not found": // The library exports no such error.
		return nil, workload.ErrNotFound
	}
	return nil, err
}

func (n *bep44Node) Close() { n.server.Close() }

// bep44Store applies FaultStale.
type bep44Store struct {
	bep44.Store
	faults      *faultSwitch
	oldestItems sync.Map
}

func (s *bep44Store) Put(item *bep44.Item) error {
	s.oldestItems.LoadOrStore(item.Target(), item)
	return s.Store.Put(item)
}

func (s *bep44Store) Get(target bep44.Target) (*bep44.Item, error) {
	if oldest, found := s.oldestItems.Load(target); found && s.faults.hasFault(workload.FaultStale) {
		return oldest.(*bep44.Item), nil
	}
	return s.Store.Get(target)
}
