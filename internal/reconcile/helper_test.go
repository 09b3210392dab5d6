package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

const (
	oneWayDelay = 40 * time.Millisecond
	roundTrip   = 2 * oneWayDelay
)

var (
	testNetworkID = [32]byte{1}
	ownerKey      = identity.NewKey(identity.Seed{0xff})
	wholeRing     keyspace.Prefix
)

// cluster is a set of peers with real transports on a virtual network.
type cluster struct {
	*virtual.Network
	t        testing.TB
	peers    []*peer
	lossRate float64
}

type peer struct {
	*Service
	cluster        *cluster
	contact        ring.Contact
	endpoint       *transport.Endpoint
	disk           *store.MemoryDisk
	sourceState    uint8
	rejectsRecords bool
	requestCount   int
	// suppliedCount is the number of records in the replies of this peer.
	suppliedCount int
	// Either hook may be nil. Each may modify its argument; false drops the reply.
	editSummary func(*message.SummaryRequest, *message.Summary) bool
	editBatch   func(*message.RecordBatch) bool
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{Network: virtual.New(1), t: t}
	c.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if c.Random().Float64() >= c.lossRate {
			c.Deliver(oneWayDelay, packet)
		}
	})
	return c
}

func (c *cluster) addPeer(records ...*record.Record) *peer {
	index := len(c.peers)
	host, key := c.AddHost(fmt.Sprint(index), virtual.MakeAddress(index)), identity.NewKey(identity.Seed{byte(index)})
	p := &peer{cluster: c, contact: ring.Contact{ID: key.ID(), Address: host.Address()}, disk: store.NewMemoryDisk(host), sourceState: SourceRunning}
	p.endpoint = transport.New(host, key, testNetworkID, transport.Options{UploadLimit: 1 << 20})
	host.SetReceiver(p.endpoint.Receive)
	s, err := store.Open(p.disk)
	require.NoError(c.t, err)
	mux := new(rpc.Mux)
	p.endpoint.SetHandler(func(request *rpc.Request) { mux.Dispatch(p.interceptReply(*request)) })
	p.Service = New(host, p.endpoint, mux, s, testNetworkID, p)
	p.putRecords(records...)
	c.peers = append(c.peers, p)
	return p
}

func (p *peer) GetSourceState(*rpc.Request, Scope, keyspace.Prefix) uint8 { return p.sourceState }
func (p *peer) AcceptRecord(*record.Record) bool                          { return !p.rejectsRecords }

func (p *peer) interceptReply(request rpc.Request) *rpc.Request {
	p.requestCount++
	sendReply := request.Reply
	request.Reply = func(reply message.Message) {
		if summary, err := unwrapSummary(reply); err == nil {
			if p.editSummary != nil && !p.editSummary(request.Message.(*message.SummaryRequest), summary) {
				return
			}
		} else if batch, err := unwrapBatch(reply); err == nil {
			if p.editBatch != nil && !p.editBatch(batch) {
				return
			}
			p.suppliedCount += len(batch.Records)
		}
		sendReply(reply)
	}
	return &request
}

func (p *peer) putRecords(records ...*record.Record) {
	for _, r := range records {
		if p.store.IsBacklogged() {
			p.cluster.RunFor(time.Second)
		}
		_, err := p.store.Put(r)
		require.NoError(p.cluster.t, err)
	}
}

// outcome is the state of a session that a test started.
type outcome struct {
	Result
	isDone   bool
	duration time.Duration
}

func (p *peer) startPull(source *peer, prefix keyspace.Prefix) *outcome {
	o, startedAt := new(outcome), p.cluster.Now()
	p.Pull(Session{Source: source.contact, Prefix: prefix}, func(result Result) {
		require.False(p.cluster.t, o.isDone, "onDone ran twice")
		*o = outcome{result, true, p.cluster.Now() - startedAt}
	})
	return o
}

func (c *cluster) waitFor(o *outcome) *outcome {
	require.True(c.t, c.RunUntil(10*time.Minute, func() bool { return o.isDone }))
	return o
}

func (p *peer) pullFrom(source *peer) *outcome {
	return p.cluster.waitFor(p.startPull(source, wholeRing))
}

func (c *cluster) countSentBytes() (byteCount uint64) {
	for _, p := range c.peers {
		byteCount += p.endpoint.Stats().TotalSent().Bytes
	}
	return byteCount
}

func signRecords(t testing.TB, recordCount int, sequence uint64, valueSize int) (records []*record.Record) {
	for index := range recordCount {
		draft := record.Record{Name: fmt.Sprint("name-", index), Sequence: sequence, Value: make([]byte, valueSize)}
		r, err := record.Sign(draft, testNetworkID, ownerKey)
		require.NoError(t, err)
		records = append(records, r)
	}
	return records
}

func requireHolds(t testing.TB, p *peer, records ...*record.Record) {
	for _, r := range records {
		entry, _ := p.store.Lookup(r.Key())
		require.GreaterOrEqual(t, entry.Version.Compare(r.Version()), 0, "record %s", r.Name)
	}
}
