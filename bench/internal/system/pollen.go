package system

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"time"

	"pollen.example/pollen/bench/internal/memnet"
	"pollen.example/pollen/bench/internal/workload"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/eventloop"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/adversary"
)

var pollenStrategies = map[workload.Fault][]string{workload.FaultStale: {"rollback"}, workload.FaultDrop: {"drop"}}

type pollenNode struct {
	loop *eventloop.Loop
	node *node.Node
	// colluder is nil for a node that is never faulty.
	colluder *adversary.Colluder
	stop     context.CancelFunc
}

func startPollenNode(ctx context.Context, cluster workload.Cluster, network *ring.Network, index int) (*pollenNode, error) {
	n := &pollenNode{loop: eventloop.New(cluster.Network.Listen(index), eventloop.Options{})}
	nodeStore, err := store.Open(store.NewMemoryDisk(n.loop))
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	options := node.Options{
		Env: n.loop, Network: network, Key: node.LoadKey(nodeStore, n.loop.Random()), Store: nodeStore,
		PublicAddress: memnet.GetAddress(index),
	}
	if index >= cluster.NodeCount-cluster.ColluderCount {
		n.colluder = adversary.New(network)
		options.WrapTransport = func(t rpc.Transport) rpc.Transport { return n.colluder.Wrap(n.loop, options.Key, t) }
	}
	if n.node, err = node.New(options); err != nil {
		return nil, err
	}
	if n.colluder != nil {
		n.colluder.Attach(n.node)
	}
	ctx, n.stop = context.WithCancel(ctx)
	runLoop(ctx, n.loop, n.node.Receive)
	return n, nil
}

// runLoop runs loop until ctx ends. If it stops earlier, later operations return ErrStopped.
func runLoop(ctx context.Context, loop *eventloop.Loop, receive func(netip.AddrPort, []byte)) {
	go func() { _ = loop.Run(ctx, receive) }()
}

// await calls start on the loop with the time left in ctx, and waits for its result.
func await[R any](ctx context.Context, loop *eventloop.Loop, start func(timeout time.Duration, onDone func(R))) (result R, err error) {
	deadline, _ := ctx.Deadline()
	results := make(chan R, 1)
	if err := loop.Do(func() { start(time.Until(deadline), func(r R) { results <- r }) }); err != nil {
		return result, err
	}
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// Put ignores the version, because Client.Put chooses the sequence number.
func (n *pollenNode) Put(ctx context.Context, keyIndex, _ int, value []byte) error {
	owner := identity.NewKey(workload.DeriveOwnerSeed(keyIndex))
	putErr, err := await(ctx, n.loop, func(timeout time.Duration, onDone func(error)) {
		options := lookup.WriteOptions{Timeout: timeout}
		n.node.Client.Put(owner, record.Record{Name: recordName, Value: value}, options, func(_ *record.Record, err error) { onDone(err) })
	})
	return cmp.Or(err, putErr)
}

func (n *pollenNode) Get(ctx context.Context, keyIndex int) ([]byte, error) {
	result, err := await(ctx, n.loop, func(timeout time.Duration, onDone func(lookup.GetResult)) {
		n.node.Client.Get(record.DeriveKey(deriveOwnerID(keyIndex), recordName), lookup.GetOptions{Timeout: timeout}, onDone)
	})
	if err := cmp.Or(err, result.Err); err != nil {
		return nil, err
	}
	if result.Record == nil {
		return nil, workload.ErrNotFound
	}
	return result.Record.Value, nil
}

func (n *pollenNode) SetFault(fault workload.Fault) {
	// Do fails only after Close, when the behaviour no longer matters.
	_ = n.loop.Do(func() { n.colluder.SetPlan(adversary.Plan{Strategies: pollenStrategies[fault]}) })
}

func (n *pollenNode) Close() { n.stop() }
