// Package export reads every store entry of some ranges, from a running network or from stopped data directories.
//
// It needs no protocol of its own, and no permission: it copies and merges through package statesync, like a member
// that catches up. A merge of a quorum is a quorum read of each key, so it has every write that was saved before it.
// The ranges are read at different times, so an export is no snapshot.
package export

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/storage/pruning"
	"pollen.example/pollen/internal/storage/statesync"
)

const (
	// WorkerCount is the number of ranges that are in memory at a time.
	WorkerCount = 8
	// routeRefreshInterval separates the searches for a successor of a group that is being read.
	routeRefreshInterval = 2 * time.Second
)

// Output receives one range, whose records are in key order. archive.Writer.AddRange is one.
type Output func(exported archive.Range, records []*record.Record) error

// Client reads ranges through a node. All methods run on the thread of its env.Env.
type Client struct {
	// HasPassed, if set, is a further clock by which a member may have erased a value. A sealed range has no network time.
	HasPassed func(expiresAt uint64) bool

	env     env.Env
	network *ring.Network
	node    *node.Node
	// pruner decides whether a member may supply a record without its value.
	pruner *pruning.Pruner
}

// NewClient returns a Client for n, which runs on e and in network.
func NewClient(e env.Env, network *ring.Network, n *node.Node) *Client {
	_, emptyStore := openMemoryStore(e)
	return &Client{env: e, network: network, node: n, pruner: pruning.New(pruning.Options{
		Env: e, Store: emptyStore, Interval: network.Timing.ListInterval,
		ListPrefixes: func() []keyspace.Prefix { return nil }, GetNetworkTime: n.Client.GetNetworkTime,
	})}
}

// Export passes disjoint ranges that cover prefixes to output, also those that no quorum has supplied. Unless it is
// cancelled, onDone runs once, with the first error of output.
func (c *Client) Export(prefixes []keyspace.Prefix, output Output, onDone func(error)) (cancel env.Cancel) {
	visit := func(prefix keyspace.Prefix, route *ring.Proof, onVisited func([]keyspace.Prefix)) env.Cancel {
		finish := func(remainder []keyspace.Prefix, err error) {
			if err != nil {
				cancel()
				onDone(err)
				return
			}
			onVisited(remainder)
		}
		// A loading group may hold any part of its records.
		if route == nil || route.Config().IsLoading() {
			return c.env.After(0, func() { finish(nil, output(archive.Range{Prefix: prefix}, nil)) })
		}
		return c.exportRange(prefix, route.Config(), output, finish)
	}
	cancel = c.Walk(keyspace.Union(prefixes), WorkerCount, visit, func() { onDone(nil) })
	return cancel
}

// exportRange reads prefix from config or its successors. After a split or a reset it returns prefix to the walk.
func (c *Client) exportRange(
	prefix keyspace.Prefix, config *ring.Config, output Output, onDone func([]keyspace.Prefix, error),
) env.Cancel {
	collection := c.NewCollection(prefix)
	var cancelRead, cancelRefresh env.Cancel
	stop := func() {
		cancelRead()
		cancelRefresh()
		collection.Close()
	}
	cancelRefresh = c.PollRoute(prefix.FirstKey(), routeRefreshInterval, func(route *ring.Proof) {
		if route.Config().Prefix.Covers(prefix) && route.Config().ResetNumber() == config.ResetNumber() {
			config = route.Config()
			return
		}
		stop()
		onDone([]keyspace.Prefix{prefix}, nil)
	})
	cancelRead = collection.Read(func() Source { return buildServingSource(config) }, func(merged ring.Slots) {
		exported := archive.Range{Prefix: prefix}
		exported.SetGroup(collection.source.Config, merged.Count())
		records, err := collection.ListRecords()
		stop()
		if err == nil {
			err = output(exported, records)
		}
		onDone(nil, err)
	})
	return stop
}

// buildServingSource asks for the members of config that are ready, and have neither retired nor promised.
func buildServingSource(config *ring.Config) Source {
	tag := message.NewTag(config.Hash())
	return Source{Config: config, Slots: config.AllSlots(), Scope: statesync.Scope{Source: tag, Successor: tag}}
}
