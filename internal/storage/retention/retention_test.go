package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

type emptyRouter struct{}

func (emptyRouter) Find(keyspace.Key) *ring.Proof { return nil }

func (emptyRouter) Resolve(_ keyspace.Key, _ bool, onDone func(*ring.Proof, error)) env.Cancel {
	onDone(nil, rpc.ErrTimeout)
	return nil
}

func TestRecordsAboveTheLimitAreKeptWhileNoGroupServesThem(t *testing.T) {
	network := virtual.New(testseed.Get(t, 1))
	host := network.AddHost("peer", virtual.MakeAddress(0))
	peerStore, err := store.Open(store.NewMemoryDisk(host))
	require.NoError(t, err)
	signed, err := record.Sign(record.Record{Name: "name", Sequence: 1, Value: make([]byte, 1000)}, [32]byte{}, identity.NewKey(identity.Seed{1}))
	require.NoError(t, err)
	_, err = peerStore.Put(signed)
	require.NoError(t, err)

	var held []keyspace.Prefix
	collector := New(Options{
		Sync:   statesync.New(statesync.Options{Env: host, Store: peerStore, Mux: new(rpc.Mux)}),
		Router: emptyRouter{}, ListHeldPrefixes: func() []keyspace.Prefix { return held }, Period: 5 * time.Minute, MaxBytes: 500,
	})
	env.Repeat(host, time.Minute, collector.CollectRecords)
	network.RunFor(3 * time.Minute)
	require.False(t, collector.IsFull())
	network.RunFor(time.Hour)
	require.True(t, collector.IsFull())
	_, isStored := peerStore.Lookup(signed.Key())
	require.True(t, isStored)

	held = []keyspace.Prefix{{}}
	collector.CollectRecords()
	require.False(t, collector.IsFull())
}
