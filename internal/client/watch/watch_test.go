package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

// scriptedReader answers one read with each of results, unconfirmed, and records the ignored versions.
type scriptedReader struct {
	Reader
	env              env.Env
	results          []Result
	ignoredSequences []uint64
}

func (r *scriptedReader) ReadQuorum(_ keyspace.Key, ignored record.Version, _ bool, onDone func(Result, bool)) env.Cancel {
	index := len(r.ignoredSequences)
	r.ignoredSequences = append(r.ignoredSequences, ignored.Sequence)
	if index >= len(r.results) {
		return func() {}
	}
	return r.env.After(0, func() { onDone(r.results[index], false) })
}

func (*scriptedReader) GetReadWindow(keyspace.Key) int            { return 1 }
func (*scriptedReader) GetMinVersion(keyspace.Key) record.Version { return record.Version{} }
func (*scriptedReader) Remember(Result, bool)                     {}

// watchScriptedKey returns what a watch on reader delivers within duration.
func watchScriptedKey(t *testing.T, reader *scriptedReader, duration time.Duration) (delivered []Result) {
	network := virtual.New(testseed.Get(t, 1))
	reader.env = network.AddHost("watcher", virtual.MakeAddress(0))
	endpoint := transport.New(reader.env, identity.NewKey(identity.Seed{}), [32]byte{}, transport.Options{})
	router := routing.New(reader.env, endpoint, new(rpc.Mux), new(ring.Network), routing.Options{})
	NewSet(reader.env, endpoint, [32]byte{}, router, reader).Add(keyspace.Key{}, nil, func(result Result) { delivered = append(delivered, result) })
	network.RunFor(duration)
	return delivered
}

func TestCompleteListingFollowsAPartialOneWithTheSameItems(t *testing.T) {
	results := []Result{{Listing: &quorum.Listing{IsPartial: true}}, {Listing: &quorum.Listing{}}}
	require.Equal(t, results, watchScriptedKey(t, &scriptedReader{results: results}, time.Second))
}

func TestOutageDoesNotMakeAWatchIgnoreAWriteInProgress(t *testing.T) {
	failed, inProgress := Result{Err: routing.ErrUnavailable}, Result{Record: &record.Record{Sequence: 7}}
	reader := &scriptedReader{results: []Result{failed, failed, inProgress, inProgress}}
	watchScriptedKey(t, reader, time.Minute)
	require.Equal(t, []uint64{0, 0, 0, 0, 7}, reader.ignoredSequences)
}
