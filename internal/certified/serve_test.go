package certified_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/certified/addresstoken"
	"pollen.example/pollen/internal/certified/certifier"
	"pollen.example/pollen/internal/certified/reader"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

func TestTokenSavesTheChallengeOnlyForItsHolderAndAddress(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	f := newFixture(t)
	f.SetLink(func(_ *virtual.Host, packet virtual.Packet) { f.Deliver(roundTrip/2, packet) })
	large, err := record.Sign(record.Record{Name: "a", Sequence: 1, Value: make([]byte, 3000)}, f.network.ID, ownerKey)
	require.NoError(t, err)
	for _, member := range f.members {
		_, err = member.store.Put(large)
		require.NoError(t, err)
	}
	addresstoken.ServeTokens(&f.supervisor.mux, f.network, f.supervisor.key, func(identity.ID) bool { return true })
	bounds, _ := f.members[0].time.ChooseOrigin()
	request := &message.TokenRequest{Origin: bounds.Origin}
	// The first request comes from an unverified address.
	callProcess[*message.Ack](f, f.client, f.supervisor, request)
	token := callProcess[*message.AddressToken](f, f.client, f.supervisor, request)
	countRoundTrips := func(from *process, slot int) int {
		start := f.Now()
		callProcess[*message.CertifiedReply](f, from, f.members[slot], &message.CertifiedRead{Key: large.Key(), Token: token})
		return int((f.Now() - start) / roundTrip)
	}
	require.Equal(t, 1, countRoundTrips(f.client, 0))
	require.Equal(t, 2, countRoundTrips(f.startProcess(), 1), "another peer")
	moved := &process{Host: f.AddHost("moved", virtual.MakeAddress(99))}
	moved.transport = transport.New(moved.Host, f.client.key, f.network.ID, transport.Options{})
	moved.SetReceiver(moved.transport.Receive)
	require.Equal(t, 2, countRoundTrips(moved, 2), "another address")
	f.network.Timing.Lease = time.Second
	require.Equal(t, 2, countRoundTrips(f.client, 3), "expired token")
}

func TestCachesServeAHotKeyAndFollowItsWrites(t *testing.T) {
	f := newFixture(t)
	cache, deadCache := f.startMember(), f.startProcess()
	deadCache.Kill()
	f.caches[message.TierRoot] = []ring.Member{cache.getContact().ToMember(), deadCache.getContact().ToMember()}
	monitorReplyCount, answerCount := 0, 0
	rewriteReplies(f.members, func(reply *message.CertifiedReply) *message.CertifiedReply { monitorReplyCount++; return reply })
	key := f.storeRecord("a", 1, f.members...).Key()
	f.requireSequence("a", 1, 0)
	for range 8 {
		crowd := f.startProcess()
		for _, member := range slices.Repeat(f.members, 2) {
			crowd.transport.Send(member.getContact(), &message.CertifiedRead{Key: key})
		}
	}
	f.client.reader.Read(reader.Request{Key: key, Timeout: lifetime}, func(_ reader.Answer, err error) {
		require.NoError(t, err)
		answerCount++
	})
	f.RunFor(lifetime)
	require.Equal(t, 1, answerCount)
	monitorReplyCount = 0
	f.storeRecord("a", 2, f.members...)
	f.RunFor(lifetime)
	f.requireSequence("a", 2, 2*lifetime)
	require.LessOrEqual(t, monitorReplyCount, 8, "of 16 reads")
}

// skipRounds lets duration pass without signatures, and then starts an epoch.
func (f *fixture) skipRounds(duration time.Duration) {
	for _, member := range f.members {
		member.configs = nil
	}
	f.RunFor(duration)
	f.startEpoch()
}

func TestLongSupervisorOutageStopsCertificatesUntilItEnds(t *testing.T) {
	f := newIdleFixture(t, groupSize)
	f.supervisor.Suspend()
	f.RunFor(70 * time.Minute)
	// The supervisor returns only to endorse the first header.
	dropRequests[*message.OriginRequest](f.supervisor)
	f.supervisor.Resume()
	f.startEpoch()
	f.RunFor(2 * lifetime)
	f.requireSequence("a", 0, 2*lifetime)
	f.skipRounds(20 * time.Minute)
	require.Empty(t, f.listProposers())
	_, err := f.readSequence("a")
	require.ErrorIs(t, err, reader.ErrDisabled)
	f.supervisor.filterRequest = nil
	f.skipRounds(15 * time.Minute)
	f.RunFor(4 * lifetime)
	_, _ = f.readSequence("a") // It starts the client's survey.
	f.RunFor(time.Second)
	f.requireSequence("a", 0, lifetime)
}

func TestHeadersFollowTheSupervisorKey(t *testing.T) {
	f := newFixture(t)
	f.requireSequence("a", 0, 0)
	successor := f.startProcess()
	certifier.ServeEndorsements(successor, env.RunInline, &successor.mux, f.network, successor.key, f.findProof)
	f.network.Supervisor, f.network.PreviousSupervisorKeys = successor.getContact(), []identity.ID{f.supervisor.key.ID()}
	f.network.Revision++
	f.RunFor(30 * time.Second)
	f.network.PreviousSupervisorKeys = nil
	require.NoError(t, f.fetchReply().Chain.Verify(f.network), "the endorsement was not renewed before the revocation")
	f.network.Revision++
	f.requireSequence("a", 0, lifetime)
	f.network.Supervisor = f.startProcess().getContact()
	f.network.Revision++
	f.requireNoAnswer("cached header of a revoked key")
}

func TestMembersThatMissProposalsAndWritesSignWithoutAComparison(t *testing.T) {
	f := newFixture(t)
	slot := f.listProposers()[0]
	members := slices.Concat(f.members[slot:], f.members[:slot])
	dropRequests[*message.StateProposal](members[5:]...)
	for index := range 50 {
		f.storeRecord(strconv.Itoa(index), 1, members[:5+index%3]...)
	}
	f.RunFor(lifetime)
	dropRequests[*message.SummaryRequest](members...)
	members[3].Kill()
	members[4].Kill()
	f.requireSequence("2", 1, 2*lifetime)
}

func TestCacheAnswersItsFirstReaderDespiteSilentMonitors(t *testing.T) {
	f := newFixture(t)
	cache := f.startMember()
	f.RunFor(time.Second)
	dropRequests[*message.CertifiedRead](f.members[1:]...)
	startedAt := f.Now()
	callProcess[*message.CertifiedReply](f, f.client, cache, &message.CachedRead{Read: message.CertifiedRead{Key: f.storeRecord("a", 1).Key()}})
	require.Less(t, f.Now()-startedAt, 1500*time.Millisecond)
}

func TestFullCacheRefersToTheLeavesWhichReferNoFurther(t *testing.T) {
	f := newFixture(t)
	cache, leaf := f.startMember(), f.startMember()
	f.caches[message.TierLeaf] = []ring.Member{leaf.getContact().ToMember()}
	f.RunFor(time.Second)
	request := message.CachedRead{Read: message.CertifiedRead{Key: f.storeRecord("a", 1).Key()}}
	callProcess[*message.CertifiedReply](f, f.client, cache, &request)
	for range 30 {
		f.client.transport.Send(cache.getContact(), &request)
	}
	require.Equal(t, f.caches[message.TierLeaf], callProcess[*message.KeyHot](f, f.client, cache, &request).Aggregators)
	request.Tier = message.TierLeaf
	callProcess[*message.CertifiedReply](f, f.client, cache, &request)
}

func TestRepeatedReadsOmitTheKeysOfAbsentSigners(t *testing.T) {
	f := newFixture(t)
	slot := f.listProposers()[0]
	members := slices.Concat(f.members[slot:], f.members[:slot])
	keyCount := 0
	rewriteReplies(members, func(reply *message.CertifiedReply) *message.CertifiedReply {
		keyCount += len(reply.Certificate.Signature.Absent.Keys)
		return reply
	})
	f.requireSequence("a", 0, 0)
	for _, absent := range members[5:] {
		dropRequests[*message.StateProposal](absent)
		rpc.Handle(&absent.mux, func(request *rpc.Request, _ *message.CertifiedRead) { request.Reply(&message.Ack{}) })
		keyCount = 0
		f.requireSequence("a", 0, 2*lifetime)
		require.Equal(t, 1, keyCount)
	}
}

func TestLeafCachesFetchFromTheRoots(t *testing.T) {
	f := newFixture(t)
	root, leaf := f.startMember(), f.startMember()
	f.caches[message.TierRoot] = []ring.Member{root.getContact().ToMember()}
	f.RunFor(time.Second)
	read := message.CertifiedRead{Key: f.storeRecord("a", 1).Key()}
	callProcess[*message.CertifiedReply](f, f.client, root, &message.CachedRead{Read: read})
	for _, member := range f.members {
		rpc.Handle(&member.mux, func(request *rpc.Request, m *message.CertifiedRead) {
			require.False(t, m.IsFromCache, "a leaf has refused the referral")
			request.Reply(&message.KeyHot{Aggregators: f.caches[message.TierRoot]})
		})
	}
	callProcess[*message.CertifiedReply](f, f.client, leaf, &message.CachedRead{Read: read, Tier: message.TierLeaf})
}

func TestMonitorAnswersTheReaderOfAFailedCache(t *testing.T) {
	f := newFixture(t)
	f.requireSequence("a", 0, 0)
	deadCache := f.startProcess()
	deadCache.Kill()
	f.caches[message.TierRoot] = []ring.Member{deadCache.getContact().ToMember()}
	crowd := f.startProcess()
	env.Repeat(crowd, 20*time.Millisecond, func() {
		for _, member := range f.members {
			crowd.transport.Send(member.getContact(), &message.CertifiedRead{Key: record.DeriveKey(ownerKey.ID(), "a")})
		}
	})
	f.RunFor(time.Second)
	for range 5 {
		startedAt := f.Now()
		f.requireSequence("a", 0, 0)
		require.Less(t, f.Now()-startedAt, time.Second)
	}
}
