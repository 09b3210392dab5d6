package reconcile

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

const (
	groupSize  = 64
	quorum     = 43
	faultLimit = groupSize - quorum
	testGrace  = 5 * time.Second
)

var takeoverScope = Scope{Source: [8]byte{1}, Successor: [8]byte{2}}

// addGroup adds the sources of a merge, and returns them and the member that merges them.
func (c *cluster) addGroup(records ...*record.Record) (sources []*peer, member *peer) {
	for range groupSize {
		sources = append(sources, c.addPeer(records...))
	}
	return sources, c.addPeer(records...)
}

func describeTakeover(sources []*peer) Merge {
	config := new(ring.Config)
	for _, source := range sources {
		config.Members = append(config.Members, ring.Member{ID: source.contact.ID, Address: source.contact.Address})
	}
	return Merge{
		Sources: config, BuildScope: func() Scope { return takeoverScope }, Threshold: config.Quorum(), AreSourcesFrozen: true,
		Grace: testGrace, ComputeRetryDelay: func(int) time.Duration { return time.Second },
	}
}

// mergeFrom returns the duration of a takeover from sources.
func (p *peer) mergeFrom(sources []*peer) time.Duration {
	isDone, startedAt := false, p.cluster.Now()
	p.Merge(describeTakeover(sources), func() { isDone = true })
	require.True(p.cluster.t, p.cluster.RunUntil(10*time.Minute, func() bool { return isDone }))
	require.Empty(p.cluster.t, p.sessions)
	require.Empty(p.cluster.t, p.merges)
	return p.cluster.Now() - startedAt
}

func pushDigests(sources []*peer, member *peer) {
	for _, source := range sources {
		source.endpoint.Send(member.contact, &message.FrozenDigest{Scope: takeoverScope, SourceState: source.sourceState, Digest: source.store.Digest(wholeRing)})
	}
}

func silencePeers(peers []*peer) {
	for _, p := range peers {
		p.editSummary = func(*message.SummaryRequest, *message.Summary) bool { return false }
	}
}

func putIntoAll(peers []*peer, records ...*record.Record) {
	for _, p := range peers {
		p.putRecords(records...)
	}
}

func TestEqualDigestsNeedNoRequests(t *testing.T) {
	records := signRecords(t, 101, 1, 10)
	sources, member := newCluster(t).addGroup(records[1:]...)
	putIntoAll(sources[:faultLimit], records[0])
	pushDigests(sources, member)
	require.Less(t, member.mergeFrom(sources), digestTimeout)
	require.False(t, slices.ContainsFunc(sources, func(p *peer) bool { return p.requestCount > 0 }))
}

func TestLaggingMemberNeedsOneSession(t *testing.T) {
	records := signRecords(t, 3, 1, 10)
	sources, member := newCluster(t).addGroup()
	putIntoAll(sources, records...)
	pushDigests(sources, member)
	member.mergeFrom(sources)
	requireHolds(t, member, records...)
	require.Len(t, slices.DeleteFunc(sources, func(p *peer) bool { return p.requestCount == 0 }), 2)
}

// Under overload each member misses other writes, so no two digests are equal.
func TestSourcesConvergeBeforeEachIsCompared(t *testing.T) {
	c, records := newCluster(t), signRecords(t, 330, 1, 0)
	members, _ := c.addGroup(records[30:]...)
	for _, r := range records[:30] {
		for _, index := range c.Random().Perm(groupSize)[:56] {
			members[index].putRecords(r)
		}
	}
	doneCount := 0
	for _, member := range members {
		pushDigests(members, member)
		member.Merge(describeTakeover(members), func() { doneCount++ })
	}
	require.True(t, c.RunUntil(time.Minute, func() bool { return doneCount == groupSize }))
	requestCount := 0
	for _, member := range members {
		requireHolds(t, member, records...)
		requestCount += member.requestCount
	}
	require.Less(t, requestCount/groupSize, 4*groupSize)
}

func TestLargeDifferenceNeedsMoreThanFaultLimitSources(t *testing.T) {
	for aheadCount, expected := range map[int]string{faultLimit: "done", faultLimit + 1: "large difference"} {
		c, outcomes := newCluster(t), []string{}
		sources, member := c.addGroup()
		putIntoAll(sources[:aheadCount], signRecords(t, 100, 1, 10)...)
		options := describeTakeover(sources)
		options.OnLargeDifference = func() { outcomes = append(outcomes, "large difference") }
		member.Merge(options, func() { outcomes = append(outcomes, "done") })
		c.RunFor(time.Minute)
		require.Equal(t, []string{expected}, outcomes)
		require.Empty(t, member.sessions)
	}
}

func TestMergeSessionContinuesAfterATimeout(t *testing.T) {
	c, records := newCluster(t), signRecords(t, 100, 1, 10)
	source, member := c.addPeer(records...), c.addPeer(records[1:]...)
	salts, stallEnd := map[salt]bool{}, c.Now()+digestTimeout+callTimeout+time.Second
	source.editSummary = func(request *message.SummaryRequest, _ *message.Summary) bool {
		salts[request.Salt] = true
		return request.Prefix == wholeRing || c.Now() > stallEnd
	}
	require.Greater(t, member.mergeFrom([]*peer{source}), callTimeout)
	requireHolds(t, member, records...)
	require.Len(t, salts, 1, "each session has its own salt")
}

// Of the 43 members that acknowledged, 21 collude and hide the write. Of the 22 honest ones, up
// to 21 are silent.
func TestMergeKeepsASavedWrite(t *testing.T) {
	for _, silentCount := range []int{0, 1, 10, faultLimit} {
		sources, member := newCluster(t).addGroup(signRecords(t, 100, 1, 10)...)
		saved := signRecords(t, 150, 2, 10)
		putIntoAll(sources[:faultLimit+1], saved...)
		silencePeers(sources[:silentCount])
		pushDigests(sources[silentCount:], member)
		member.mergeFrom(sources)
		requireHolds(t, member, saved...)
	}
}

// No version has more than f holders, but the oldest one is saved.
func TestMergeKeepsASavedWriteBelowUnsavedOnes(t *testing.T) {
	sources, member := newCluster(t).addGroup()
	for index, source := range sources[:faultLimit+1] {
		source.putRecords(signRecords(t, 1, uint64(1+index), 10)...)
	}
	member.mergeFrom(sources)
	requireHolds(t, member, signRecords(t, 1, 1, 10)...)
}

func TestRestartedSourcesDoNotRefuteARecord(t *testing.T) {
	sources, member := newCluster(t).addGroup()
	saved := signRecords(t, 1, 1, 10)
	sources[0].putRecords(saved...)
	for _, source := range sources[1:] {
		source.sourceState = SourceRestarted
	}
	pushDigests(sources, member)
	require.GreaterOrEqual(t, member.mergeFrom(sources), testGrace)
	requireHolds(t, member, saved...)
}

func TestMergeIgnoresTheRecordsOfColluders(t *testing.T) {
	records := signRecords(t, 300, 1, 10)
	sources, member := newCluster(t).addGroup()
	putIntoAll(sources, records[0])
	putIntoAll(sources[:faultLimit], records[1:]...)
	pushDigests(sources, member)
	member.mergeFrom(sources)
	requireHolds(t, member, records[0])
	require.EqualValues(t, 1, member.countRecords(wholeRing))
}

// Every source differs from every other, so no quorum of whole sources is free of such records.
func TestMergeRefutesEachKeySeparately(t *testing.T) {
	sources, member := newCluster(t).addGroup()
	for index, r := range signRecords(t, groupSize, 1, 10) {
		sources[index].putRecords(r)
	}
	member.mergeFrom(sources)
	require.Zero(t, member.countRecords(wholeRing))
}

// The source may be the one honest holder of saved writes, or a colluder.
func TestIndispensableSourceSuppliesAtALimitedRate(t *testing.T) {
	records := signRecords(t, maxUnconfirmedCount+200, 1, 0)
	sources, member := newCluster(t).addGroup()
	silencePeers(sources[quorum:])
	sources[0].putRecords(records...)
	duration := member.mergeFrom(sources)
	requireHolds(t, member, records...)
	require.Less(t, float64(len(records))/duration.Seconds(), maxForcedCount/forcedFetchInterval.Seconds())
}

func TestSessionStoresOnlyWhatItsSupplierHolds(t *testing.T) {
	c, records := newCluster(t), signRecords(t, 600, 1, 10)
	source, supplier, learner := c.addPeer(records[:300]...), c.addPeer(records[100:]...), c.addPeer()
	pull := func(maxRecordCount int) (result *Result) {
		session := Session{Source: source.contact, Supplier: &supplier.contact, MaxRecordCount: maxRecordCount}
		learner.Pull(session, func(r Result) { result = &r })
		require.True(t, c.RunUntil(time.Minute, func() bool { return result != nil }))
		return result
	}
	require.ErrorIs(t, pull(1).Err, ErrWorkLimit)
	require.NoError(t, pull(0).Err)
	require.Equal(t, c.addPeer(records[100:300]...).store.Digest(wholeRing), learner.store.Digest(wholeRing))

	source.putRecords(signRecords(t, 600, 2, 10)...)
	require.ErrorIs(t, pull(0).Err, ErrUnconfirmed)
	supplier.editBatch = func(*message.RecordBatch) bool { return false }
	require.ErrorIs(t, pull(0).Err, ErrSupplier)
}
