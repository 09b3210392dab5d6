package export_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster"
)

// observingTransport passes each request to onRequest before its handler.
type observingTransport struct {
	rpc.Transport

	onRequest func(message.Message)
}

func (t observingTransport) SetHandler(handler func(*rpc.Request)) {
	t.Transport.SetHandler(func(request *rpc.Request) {
		t.onRequest(request.Message)
		handler(request)
	})
}

// The owner rotates the inbox after the export has compared three members, and the fourth has missed the carried copy.
func TestExportKeepsAnEntryThatIsCarriedDuringItsMerge(t *testing.T) {
	c := cluster.New(t, cluster.Options{PeerCount: 4, GroupSize: 4, AdjustTiming: []func(*ring.Timing){cluster.DisableRotation}})
	sign := func(kind record.Kind, generation uint64, state record.EntryState, value wire.Value) *record.Record {
		sequence := record.BuildInboxSequence(generation, state)
		return signRecord(c, record.Record{Kind: kind, Owner: cluster.OwnerKey.ID(), Name: "inbox", Sequence: sequence, Value: wire.Encode(value)})
	}
	envelope := record.SignEnvelope(c.Parameters.ID, record.DeriveInboxKey(cluster.OwnerKey.ID(), "inbox"), cluster.OwnerKey, nil, 1, nil)
	carried, comparedCount := sign(record.KindEntry, 2, record.StateCarried, envelope), 0
	c.WrapTransport = func(peer *cluster.Peer, transport rpc.Transport) rpc.Transport {
		return observingTransport{transport, func(m message.Message) {
			request, isSummary := m.(*message.SummaryRequest)
			if !isSummary || request.Prefix != (keyspace.Prefix{}) {
				return
			}
			comparedCount++
			if comparedCount == len(c.Peers) {
				putRecord(c, slices.DeleteFunc(slices.Clone(c.Peers), func(other *cluster.Peer) bool { return other == peer }), carried)
				putRecord(c, []*cluster.Peer{peer}, sign(record.KindInbox, 2, record.StateControl, new(record.InboxControl)))
			}
		}}
	}
	// Only the export compares.
	c.IsCallDropped = func(_ *cluster.Peer, _ ring.Contact, m message.Message) bool {
		_, isSummary := m.(*message.SummaryRequest)
		return isSummary
	}
	c.AddPeers(4)
	c.WaitUntilHealthy(time.Minute)
	putRecord(c, c.Peers, sign(record.KindInbox, 1, record.StateControl, new(record.InboxControl)))
	putRecord(c, c.Peers, sign(record.KindEntry, 1, record.StateAppended, envelope))
	require.Equal(t, carried, runExport(c, wholeRing).records[carried.Key()])
}
