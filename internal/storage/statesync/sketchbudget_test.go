package statesync_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/syncgroup"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestOneAddressCannotForceUnlimitedSketchComputations(t *testing.T) {
	slowtest.Skip(t)
	source := syncgroup.New(t, 1).AddPeer(syncgroup.SignRecords(t, 5000, 1, 0)...)
	requestSketch := func(from netip.AddrPort, prefix keyspace.Prefix) (isServed bool) {
		source.Mux.Dispatch(&rpc.Request{
			Address: from, Message: &message.SummaryRequest{Prefix: prefix, SymbolEnd: 1},
			Reply: func(reply message.Message) {
				isServed = reply.(*message.Summary).SourceState != statesync.SourceRefused
			},
		})
		return isServed
	}
	const cycleCount = 1000
	servedCount := 0
	for range cycleCount {
		// These evict the sketch of the whole range.
		for index := range uint64(8) {
			requestSketch(virtual.MakeAddress(100), keyspace.Prefix{}.Extend(index, 8))
		}
		if requestSketch(virtual.MakeAddress(100), keyspace.Prefix{}) {
			servedCount++
		}
	}
	require.Less(t, servedCount, cycleCount/2)
	require.True(t, requestSketch(virtual.MakeAddress(101), keyspace.Prefix{}))
}

func TestOneAddressCannotForceUnlimitedReplies(t *testing.T) {
	slowtest.Skip(t)
	records := syncgroup.SignRecords(t, 5000, 1, 0)
	batchRequest := new(message.RecordBatchRequest)
	for _, r := range records[:message.MaxKeyCount] {
		batchRequest.Keys = append(batchRequest.Keys, r.Key())
	}
	for name, m := range map[string]message.Message{"records": batchRequest, "subtrees": &message.SummaryRequest{Subtrees: make([]keyspace.Prefix, 1)}} {
		source := syncgroup.New(t, 1).AddPeer(records...)
		countReplies := func(from netip.AddrPort, requestCount int) (replyCount int) {
			for range requestCount {
				source.Mux.Dispatch(&rpc.Request{Address: from, Message: m, Reply: func(message.Message) { replyCount++ }})
			}
			return replyCount
		}
		require.Less(t, countReplies(virtual.MakeAddress(100), 40_000), 20_000, name)
		require.Equal(t, 1000, countReplies(virtual.MakeAddress(101), 1000), name)
	}
}
