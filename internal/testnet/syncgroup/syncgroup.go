// Package syncgroup is the fixture of the state transfer tests: peers that have only a transport, a
// store and a statesync.Service, on a virtual network.
package syncgroup

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

// RoundTrip is that between any two peers.
const RoundTrip = 80 * time.Millisecond

var (
	networkID = [32]byte{1}
	ownerKey  = identity.NewKey(identity.Seed{0xff})
)

// Group is a set of peers.
type Group struct {
	*virtual.Network
	Peers    []*Peer
	LossRate float64
	t        testing.TB
}

// Peer is one peer, with the settings of its faults.
type Peer struct {
	*statesync.Service
	Key            *identity.Key
	Contact        ring.Contact
	Disk           *store.MemoryDisk
	SourceState    uint8
	RejectsRecords bool
	// EditReply, if set, returns the replacement of a reply, or nil to drop it.
	EditReply func(request, reply message.Message) message.Message
	// OnRequest, if set, observes each incoming message.
	OnRequest func(*rpc.Request)
	// IsSilent drops all incoming datagrams.
	IsSilent bool
	// RequestCount counts the incoming messages, and SuppliedCount the records in the replies.
	RequestCount, SuppliedCount int

	group    *Group
	endpoint *transport.Endpoint
}

// New returns a Group without peers.
func New(t testing.TB, seed uint64) *Group {
	g := &Group{Network: virtual.New(testseed.Get(t, seed)), t: t}
	g.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		if g.Random().Float64() >= g.LossRate {
			g.Deliver(RoundTrip/2, packet)
		}
	})
	return g
}

// AddPeers adds peerCount peers that hold records.
func (g *Group) AddPeers(peerCount int, records ...*record.Record) (peers []*Peer) {
	for range peerCount {
		peers = append(peers, g.AddPeer(records...))
	}
	return peers
}

// AddPeer adds a running source that holds records, and has the default upload limit.
func (g *Group) AddPeer(records ...*record.Record) *Peer {
	index := len(g.Peers)
	host, key := g.AddHost(fmt.Sprint(index), virtual.MakeAddress(index)), identity.NewKey(identity.Seed{byte(index)})
	p := &Peer{
		group: g, Key: key, Contact: ring.Contact{ID: key.ID(), Address: host.Address()}, Disk: store.NewMemoryDisk(host),
		SourceState: statesync.SourceRunning, endpoint: transport.New(host, key, networkID, transport.Options{}),
	}
	host.SetReceiver(func(from netip.AddrPort, datagram []byte) {
		if !p.IsSilent {
			p.endpoint.Receive(from, datagram)
		}
	})
	s, err := store.Open(p.Disk)
	require.NoError(g.t, err)
	p.Service = statesync.New(statesync.Options{Env: host, Transport: p.endpoint, Mux: new(rpc.Mux), Store: s, NetworkID: networkID, Host: peerHost{p}})
	p.endpoint.SetHandler(p.handleRequest)
	g.Peers = append(g.Peers, p)
	PutRecords([]*Peer{p}, records...)
	return p
}

type peerHost struct{ peer *Peer }

func (h peerHost) GetSourceState(*rpc.Request, statesync.Scope, keyspace.Prefix) uint8 {
	return h.peer.SourceState
}
func (h peerHost) AcceptRecord(*record.Record, *ring.Config, int) bool { return !h.peer.RejectsRecords }
func (peerHost) ListSuspects(*ring.Config) ring.Slots                  { return 0 }

func (p *Peer) handleRequest(request *rpc.Request) {
	p.RequestCount++
	if p.OnRequest != nil {
		p.OnRequest(request)
	}
	intercepted := *request
	intercepted.Reply = func(reply message.Message) {
		if p.EditReply != nil {
			reply = p.EditReply(request.Message, reply)
		}
		switch reply := reply.(type) {
		case nil:
			return
		case *message.RecordBatch:
			p.SuppliedCount += len(reply.Records)
		case *message.BulkRecordBatch:
			p.SuppliedCount += len(reply.Records)
		}
		request.Reply(reply)
	}
	p.Mux.Dispatch(&intercepted)
}

// ReplaceReplies makes peers answer each request of the type R with replacement, or not at all if it is nil.
func ReplaceReplies[R message.Message](peers []*Peer, replacement message.Message) {
	for _, p := range peers {
		p.EditReply = func(request, reply message.Message) message.Message {
			if _, matches := request.(R); matches {
				return replacement
			}
			return reply
		}
	}
}

// SilencePeers sets IsSilent.
func SilencePeers(peers []*Peer) {
	for _, p := range peers {
		p.IsSilent = true
	}
}

// PutRecords stores records at each of peers.
func PutRecords(peers []*Peer, records ...*record.Record) {
	for _, p := range peers {
		for _, r := range records {
			if p.Store.IsBacklogged() {
				p.group.RunFor(time.Second)
			}
			_, err := p.Store.Put(r)
			require.NoError(p.group.t, err)
		}
	}
}

// BuildConfig returns a configuration of the whole ring whose members are peers.
func BuildConfig(peers ...*Peer) *ring.Config {
	config := &ring.Config{NetworkID: networkID}
	for _, p := range peers {
		config.Members = append(config.Members, ring.Member{ID: p.Contact.ID, Address: p.Contact.Address})
	}
	return config
}

// WaitUntil runs the network until condition holds, and returns how long that took.
func (g *Group) WaitUntil(condition func() bool) time.Duration {
	g.t.Helper()
	startedAt := g.Now()
	require.True(g.t, g.RunUntil(10*time.Minute, condition))
	return g.Now() - startedAt
}

// CountTraffic returns what all peers have sent.
func (g *Group) CountTraffic() (datagramCount, byteCount uint64) {
	for _, p := range g.Peers {
		sent := p.endpoint.Stats().TotalSent()
		datagramCount, byteCount = datagramCount+sent.Datagrams, byteCount+sent.Bytes
	}
	return datagramCount, byteCount
}

// CountRecords returns the number of records in the store.
func (p *Peer) CountRecords() int {
	recordCount, _ := p.Store.Usage(keyspace.Prefix{})
	return int(recordCount)
}

// RequireHolds fails the test unless the store has records, or newer versions.
func (p *Peer) RequireHolds(records ...*record.Record) {
	p.group.t.Helper()
	for _, r := range records {
		if entry, _ := p.Store.Lookup(r.Key()); entry.Version.Compare(r.Version()) < 0 {
			p.group.t.Fatalf("record %q has sequence %d, expected at least %d", r.Name, entry.Version.Sequence, r.Sequence)
		}
	}
}

// SignRecords returns one version of the first recordCount names.
func SignRecords(t testing.TB, recordCount int, sequence uint64, valueSize int) (records []*record.Record) {
	for index := range recordCount {
		r, err := record.Sign(record.Record{Name: fmt.Sprint("name-", index), Sequence: sequence, Value: make([]byte, valueSize)}, networkID, ownerKey)
		require.NoError(t, err)
		records = append(records, r)
	}
	return records
}
