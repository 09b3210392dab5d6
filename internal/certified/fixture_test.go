package certified_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/certified/addresstoken"
	"pollen.example/pollen/internal/certified/certifier"
	"pollen.example/pollen/internal/certified/reader"
	"pollen.example/pollen/internal/certified/referral"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/fanout"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

const (
	groupSize = 7
	lifetime  = 4 * time.Second
)

var ownerKey = identity.NewKey(identity.Seed{0, 1})

// fixture is a supervisor, one group and a client on virtual time. The test decides the configurations
// and writes to the stores directly.
type fixture struct {
	*virtual.Network
	t            *testing.T
	network      *ring.Network
	config       *ring.Config
	supervisor   *process
	members      []*process
	client       *process
	processCount int
	caches       [message.TierLeaf + 1][]ring.Member
	// proposers holds the slot of the sender of each proposal.
	proposers []int
}

type process struct {
	*virtual.Host
	key       *identity.Key
	transport *transport.Endpoint
	mux       rpc.Mux
	time      *timesync.Service
	reader    *reader.Reader
	store     *store.Store
	certifier *certifier.Certifier
	tokens    *addresstoken.Service
	// configs are those in which the process may answer reads.
	configs []*ring.Config
	// frozenIndex, if set, holds all that the process has acknowledged.
	frozenIndex *store.Index
	// filterRequest, if set, may change each incoming request, and drops it by returning false.
	filterRequest func(*rpc.Request) bool
}

func (p *process) getContact() ring.Contact {
	return ring.Contact{ID: p.key.ID(), Address: p.Address()}
}

// newIdleFixture returns a group whose members know an origin but no configuration.
func newIdleFixture(t *testing.T, size int) *fixture {
	t.Parallel()
	f := &fixture{Network: virtual.New(1), t: t, network: &ring.Network{ID: [32]byte{1}, GroupSize: size, Timing: ring.DefaultTiming()}, config: new(ring.Config)}
	f.config.SetCertificateLifetime(lifetime)
	s := f.startProcess()
	f.supervisor, f.network.Supervisor = s, s.getContact()
	createOrigin := timesync.ServeOrigins(s, &s.mux, f.network, func(identity.ID) bool { return true })
	certifier.ServeEndorsements(s, env.RunInline, &s.mux, f.network, s.key, f.findProof)
	for range size {
		f.members = append(f.members, f.startMember())
	}
	f.client = f.startProcess()
	f.RunFor(time.Second)
	createOrigin()
	f.RunFor(time.Minute)
	for _, member := range f.members {
		member.time.RefreshOrigins()
	}
	f.RunFor(time.Second)
	return f
}

// newFixture returns a group that certifies its state.
func newFixture(t *testing.T) *fixture { return newSizedFixture(t, groupSize) }

func newSizedFixture(t *testing.T, size int) *fixture {
	f := newIdleFixture(t, size)
	f.startEpoch()
	f.RunFor(2 * lifetime)
	return f
}

func (f *fixture) startProcess() *process {
	p := &process{Host: f.AddHost("process", virtual.MakeAddress(f.processCount)), key: identity.NewKey(identity.Seed{byte(f.processCount)})}
	f.processCount++
	p.transport = transport.New(p.Host, p.key, f.network.ID, transport.Options{})
	p.SetReceiver(p.transport.Receive)
	p.transport.SetHandler(func(request *rpc.Request) {
		if _, isProposal := request.Message.(*message.StateProposal); isProposal && request.From == p.key.ID() {
			f.proposers = append(f.proposers, f.config.FindSlot(request.From))
		}
		if p.filterRequest == nil || p.filterRequest(request) {
			p.mux.Dispatch(request)
		}
	})
	p.time = timesync.New(p, p.transport, f.network, f)
	p.tokens = addresstoken.New(p, p.transport, f.network, p.time)
	p.reader = reader.New(p, p.transport, f.network, f, fanout.NewRanker(p, p.transport), p.time, p.tokens)
	return p
}

func (f *fixture) startMember() *process {
	p := f.startProcess()
	var err error
	p.store, err = store.Open(store.NewMemoryDisk(p))
	require.NoError(f.t, err)
	p.time.ServePeers(p.transport, &p.mux)
	referrer := &referral.Referrer{Env: p, SuggestCaches: func(_ keyspace.Key, tier message.Tier, _ int) *message.KeyHot {
		return &message.KeyHot{Tier: tier, Aggregators: f.caches[tier]}
	}}
	p.reader.ServeCache(&p.mux, referrer)
	p.certifier = certifier.New(certifier.Options{
		Env: p, Transport: p.transport, Mux: &p.mux, Network: f.network, Key: p.key, Store: p.store, Time: p.time,
		Sync:     statesync.New(statesync.Options{Env: p, Transport: p.transport, Mux: &p.mux, Store: p.store}),
		Tokens:   p.tokens,
		Referrer: referrer,
		OmitUnacknowledged: func(_ *ring.Config, stored store.Index) store.Index {
			return *cmp.Or(p.frozenIndex, &stored)
		},
		ListConfigs: func() []*ring.Config { return slices.Clone(p.configs) },
	})
	return p
}

// startEpoch moves f.members to a new configuration at once.
func (f *fixture) startEpoch() {
	f.config = new(*f.config)
	f.config.Epoch, f.config.Members = f.config.Epoch+1, nil
	for _, member := range f.members {
		f.config.Members = append(f.config.Members, member.getContact().ToMember())
		member.configs = []*ring.Config{f.config}
	}
}

func (f *fixture) findProof(keyspace.Key) *ring.Proof { return &ring.Proof{Base: f.config} }

// FindRoute implements timesync.Router.
func (f *fixture) FindRoute(keyspace.Key) *routing.Route { return &routing.Route{Config: f.config} }

// Search implements timesync.Router.
func (f *fixture) Search(key keyspace.Key, _ routing.SearchOptions, onDone func(*routing.Route, error)) env.Cancel {
	return f.After(0, func() { onDone(f.FindRoute(key), nil) })
}

// Resolve implements timesync.Router.
func (f *fixture) Resolve(key keyspace.Key, _ bool, onDone func(*ring.Proof, error)) env.Cancel {
	return f.After(0, func() { onDone(f.findProof(key), nil) })
}

func (f *fixture) storeRecord(name string, sequence uint64, holders ...*process) *record.Record {
	signed, err := record.Sign(record.Record{Name: name, Sequence: sequence, Value: []byte("value")}, f.network.ID, ownerKey)
	require.NoError(f.t, err)
	for _, holder := range holders {
		_, err := holder.store.Put(signed)
		require.NoError(f.t, err)
	}
	return signed
}

// startRead passes the sequence number that a certified read of name gives to onDone, or zero for an absent key.
func (p *process) startRead(name string, onDone func(sequence uint64, err error)) {
	p.reader.Read(reader.Request{Key: record.DeriveKey(ownerKey.ID(), name), Timeout: lifetime}, func(answer reader.Answer, err error) {
		var sequence uint64
		if answer.Record != nil {
			sequence = answer.Record.Sequence
		}
		onDone(sequence, err)
	})
}

// readSequence waits for the result of startRead at the client.
func (f *fixture) readSequence(name string) (sequence uint64, err error) {
	isDone := false
	f.client.startRead(name, func(readSequence uint64, readErr error) { isDone, sequence, err = true, readSequence, readErr })
	require.True(f.t, f.RunUntil(time.Minute, func() bool { return isDone }))
	return sequence, err
}

// requireSequence reads name every half second for duration, and at least once.
func (f *fixture) requireSequence(name string, expected uint64, duration time.Duration) {
	f.t.Helper()
	for end := f.Now() + duration; f.Now() <= end; f.RunFor(500 * time.Millisecond) {
		sequence, err := f.readSequence(name)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, sequence)
	}
}

func (f *fixture) requireNoAnswer(reason string) {
	f.t.Helper()
	_, err := f.readSequence("a")
	require.Error(f.t, err, "accepted: %s", reason)
}

// callProcess sends request from one process to another, and returns the reply.
func callProcess[R message.Message](f *fixture, from, to *process, request message.Message) (reply R) {
	f.t.Helper()
	isDone := false
	rpc.Call(from.transport, to.getContact(), request, rpc.CallOptions{Timeout: time.Minute}, func(received R, err error) {
		require.NoError(f.t, err)
		reply, isDone = received, true
	})
	require.True(f.t, f.RunUntil(time.Minute, func() bool { return isDone }))
	return reply
}

// rewriteReplies makes processes pass each of their replies of type R through rewrite.
func rewriteReplies[R message.Message](processes []*process, rewrite func(R) R) {
	for _, p := range processes {
		p.filterRequest = func(request *rpc.Request) bool {
			sendReply := request.Reply
			request.Reply = func(m message.Message) {
				if reply, matches := m.(R); matches {
					m = rewrite(reply)
				}
				sendReply(m)
			}
			return true
		}
	}
}

// dropRequests makes processes ignore the requests of type M.
func dropRequests[M message.Message](processes ...*process) {
	for _, p := range processes {
		p.filterRequest = func(request *rpc.Request) bool {
			_, matches := request.Message.(M)
			return !matches
		}
	}
}
