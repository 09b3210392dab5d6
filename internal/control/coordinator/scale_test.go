package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

// startLargeRing returns a supervisor with 2^depth groups, whose members each hold a lease and one slot.
func startLargeRing(t *testing.T, depth uint8) (*virtual.Network, *Supervisor) {
	clock, key := virtual.New(testseed.Get(t, 1)), identity.NewKey(identity.Seed{1})
	host := clock.AddHost("supervisor", virtual.MakeAddress(0))
	state, err := store.Open(store.NewMemoryDisk(host))
	require.NoError(t, err)
	network := &ring.Network{Supervisor: ring.Contact{ID: key.ID()}, GroupSize: ring.MaxGroupSize, Timing: ring.DefaultTiming()}
	s, err := New(Options{Env: host, Network: network, Key: key, Store: state})
	require.NoError(t, err)
	host.SetReceiver(s.Receive)
	for index := range uint64(1) << depth {
		config := &ring.Config{Ref: ring.Ref{Prefix: keyspace.Prefix{}.Extend(index, depth)}}
		for slot := range network.GroupSize {
			contact := ring.Contact{ID: identity.ID{byte(slot), byte(index), byte(index >> 8)}}
			_, err := s.registry.Register(contact, virtual.MakeAddress(1+s.registry.EntryCount()), host.Now())
			require.NoError(t, err)
			config.Members = append(config.Members, contact.ToMember())
		}
		s.storeProof(&ring.Proof{Base: config})
	}
	s.checkRegistry()
	return clock, s
}

func TestStatusOfALargeNetworkIsRefreshedInTheBackground(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	clock, s := startLargeRing(t, 9)
	s.refill.isActive = false
	peerCount := s.Status().PeerCount
	for _, g := range s.groups {
		s.registry.Abandon(g.config().Members[0].ID)
		g.isBuilding = true // No peer could answer the challenges for a list.
	}
	requireMissing := func(missingPerGroup int) {
		status := s.Status()
		require.Equal(t, peerCount-missingPerGroup*len(s.groups), status.PeerCount)
		for _, g := range status.Groups {
			require.Equal(t, ring.MaxGroupSize-missingPerGroup, *g.RegisteredCount)
		}
	}
	requireMissing(0)
	clock.RunFor(40 * time.Second)
	requireMissing(1)
}

func TestRangeWithManySmallRecordsIsSplit(t *testing.T) {
	_, s := startLargeRing(t, 1)
	for slot := range ring.MaxGroupSize {
		s.groups[0].recordUsage(slot, usage{recordCount: 70_000, byteCount: 20 << 20})
		s.groups[1].recordUsage(slot, usage{recordCount: 60_000, byteCount: 20 << 20})
	}
	require.Equal(t, ring.ResizeSplit, s.computePressure(s.groups[0]))
	require.Equal(t, ring.ResizeNone, s.computePressure(s.groups[1]))
}

func TestListStaysValidWhenItsCandidatesChangeTheirContacts(t *testing.T) {
	_, s := startLargeRing(t, 1)
	s.registry.EndProbation()
	entries := []*admission.Entry{s.registry.Find(identity.ID{0}), s.registry.Find(identity.ID{1})}
	s.signList(s.groups[0], sample{contacts: []*ring.Contact{entries[0].Contact, entries[1].Contact}})
	for index, contact := range []ring.Contact{*entries[0].Contact, {ID: entries[1].Contact.ID, Address: entries[1].Source}} {
		_, err := s.registry.Register(contact, entries[index].Source, s.env.Now())
		require.NoError(t, err)
	}
	require.Same(t, entries[0].Contact, s.groups[0].candidates[0], "an unchanged contact is stored once")
	require.NoError(t, s.groups[0].expandList().Verify(s.network))
}

func TestLinksOfDepartedPeersAreForgotten(t *testing.T) {
	clock, s := startLargeRing(t, 0)
	departed := ring.Contact{ID: identity.NewKey(identity.Seed{2}).ID(), Address: virtual.MakeAddress(1000)}
	s.Transport.Send(departed, &message.Heartbeat{})
	clock.RunFor(s.network.Timing.Lease - time.Minute)
	require.NotZero(t, s.Transport.GetLink(departed.ID))
	clock.RunFor(2 * time.Minute)
	require.Zero(t, s.Transport.GetLink(departed.ID))
}

func TestMostOverdueListsAreBuiltFirstAndFewAtATime(t *testing.T) {
	_, s := startLargeRing(t, 9)
	s.endRefill()
	for index, g := range s.groups {
		g.nextListAt = s.env.Now() - time.Duration(index)
	}
	s.checkLists()
	require.True(t, s.groups[len(s.groups)-1].isBuilding)
	require.False(t, s.groups[len(s.groups)/2].isBuilding)
}

// challengeResponder answers each challenge at once, or lets it time out while isCutOff.
type challengeResponder struct {
	rpc.Transport
	sampler  *sampler
	isCutOff bool
}

func (r *challengeResponder) Call(to ring.Contact, _ message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if r.isCutOff {
		return r.sampler.env.After(options.Timeout, func() { onReply(nil, rpc.ErrTimeout) })
	}
	return r.sampler.env.After(0, func() { onReply(&message.ChallengeReply{Token: r.sampler.tokens[to.ID].value}, nil) })
}

func TestOnlyALongLossOfConnectivityPausesTheListsOfALargeRing(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	clock, s := startLargeRing(t, 10)
	responder := &challengeResponder{sampler: s.sampler, isCutOff: true}
	s.sampler.transport, s.refill.isActive = responder, false
	s.registry.EndProbation()
	s.staggerLists()
	clock.RunFor(challengeTimeout)
	responder.isCutOff = false
	clock.RunFor(challengeTimeout)
	require.Greater(t, s.sampler.failureCount, uint64(1000))
	clock.RunFor(15 * time.Second)
	require.False(t, s.refill.isActive)
	require.Greater(t, s.counters.Lists, uint64(30))

	responder.isCutOff = true
	require.True(t, clock.RunUntil(20*time.Second, func() bool { return s.refill.isActive }))
}
