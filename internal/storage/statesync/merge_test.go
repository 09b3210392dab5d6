package statesync_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

const (
	groupSize  = 64
	quorum     = 43
	faultLimit = groupSize - quorum
	testGrace  = 5 * time.Second
)

func buildEmptyScope() statesync.Scope { return statesync.Scope{} }

func describeMerge(sources peers) statesync.Merge {
	config := syncgroup.BuildConfig(sources...)
	return statesync.Merge{Sources: config, BuildScope: buildEmptyScope, Threshold: config.Quorum(), Grace: testGrace}
}

func describeCatchUp(sources peers) statesync.Merge {
	merge := describeMerge(sources)
	merge.RefutesKeys = true
	return merge
}

func runMerge(g *syncgroup.Group, member *syncgroup.Peer, merge statesync.Merge) time.Duration {
	isDone := false
	member.Merge(merge, func() { isDone = true })
	return g.WaitUntil(func() bool { return isDone })
}

// Of the 43 members that acknowledged, 21 collude and hide the write. Of the 22 honest ones, up
// to 21 are silent.
func TestMergeKeepsASavedWrite(t *testing.T) {
	old, saved := syncgroup.SignRecords(t, 100, 1, 10), syncgroup.SignRecords(t, 150, 2, 10)
	for _, silentCount := range []int{0, 1, 10, faultLimit} {
		g := syncgroup.New(t, 1)
		sources := g.AddPeers(groupSize, old...)
		syncgroup.PutRecords(sources[:faultLimit+1], saved...)
		syncgroup.SilencePeers(sources[:silentCount])
		for _, merge := range []statesync.Merge{describeMerge(sources), describeCatchUp(sources)} {
			member := g.AddPeer(old...)
			runMerge(g, member, merge)
			member.RequireHolds(saved...)
		}
	}
}

// No version has more than one holder, but the oldest one is saved.
func TestMergeKeepsASavedWriteBelowUnsavedOnes(t *testing.T) {
	g := syncgroup.New(t, 1)
	sources := g.AddPeers(groupSize)
	for index := range faultLimit + 1 {
		syncgroup.PutRecords(sources[index:index+1], syncgroup.SignRecords(t, 1, uint64(1+index), 10)...)
	}
	for _, merge := range []statesync.Merge{describeMerge(sources), describeCatchUp(sources)} {
		member := g.AddPeer()
		runMerge(g, member, merge)
		member.RequireHolds(syncgroup.SignRecords(t, 1, 1, 10)...)
	}
}

func TestRestartedSourcesCountOnlyAfterTheGrace(t *testing.T) {
	g, saved := syncgroup.New(t, 1), syncgroup.SignRecords(t, 1, 1, 10)
	sources, member := append(g.AddPeers(groupSize-1), g.AddPeer(saved...)), g.AddPeer()
	for _, source := range sources[:groupSize-1] {
		source.SourceState = statesync.SourceRestarted
	}
	require.GreaterOrEqual(t, runMerge(g, member, describeMerge(sources)), testGrace)
	member.RequireHolds(saved...)
}

func TestMergeIgnoresTheRecordsOfColluders(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 300, 1, 10)
	sources, member := g.AddPeers(groupSize, records[0]), g.AddPeer()
	syncgroup.PutRecords(sources[:faultLimit], records[1:]...)
	runMerge(g, member, describeMerge(sources))
	member.RequireHolds(records[0])
	require.Equal(t, 1, member.CountRecords())
}

// The source may be the one honest holder of saved writes, or a colluder.
func TestIndispensableSourceSuppliesAtALimitedRate(t *testing.T) {
	slowtest.Skip(t)
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 8400, 1, 0)
	sources, member := g.AddPeers(groupSize), g.AddPeer()
	syncgroup.SilencePeers(sources[quorum:])
	syncgroup.PutRecords(sources[:1], records...)
	duration := runMerge(g, member, describeMerge(sources))
	member.RequireHolds(records...)
	require.Less(t, float64(len(records))/duration.Seconds(), 256.0)
}

func TestUnlimitedMergeTakesTheRecordsOfEverySource(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 800, 1, 0)
	sources, member := append(g.AddPeers(groupSize-1), g.AddPeer(records...)), g.AddPeer()
	merge := describeMerge(sources)
	merge.SpareCount, merge.IsUnlimited = groupSize, true
	runMerge(g, member, merge)
	member.RequireHolds(records...)
}

func TestSourceThatDoesNotSupplyItsRecordsDoesNotCount(t *testing.T) {
	older, advertised := syncgroup.SignRecords(t, 2, 1, 10), syncgroup.SignRecords(t, 2, 2, 10)
	forged, wrongValue := *advertised[0], *advertised[0]
	forged.Sequence++
	wrongValue.Value = []byte("other")
	for name, supplied := range map[string][]*record.Record{
		"withheld": nil, "downgraded": older[:1], "another key": advertised[1:], "surplus": advertised,
		"forged": {&forged}, "wrong value": {&wrongValue}, "rejected by the host": advertised[:1],
	} {
		g := syncgroup.New(t, 1)
		sources, member := g.AddPeers(1, advertised[0]), g.AddPeer()
		member.RejectsRecords = name == "rejected by the host"
		syncgroup.ReplaceReplies[*message.RecordBatchRequest](sources, &message.RecordBatch{Records: supplied})
		member.Merge(describeMerge(sources), func() { t.Errorf("%s: the merge ended", name) })
		g.RunFor(time.Minute)
		require.Zero(t, member.CountRecords(), name)
	}
}

func TestMergeFetchesEachRecordOnceAndAroundStallingSources(t *testing.T) {
	slowtest.Skip(t)
	records := syncgroup.SignRecords(t, 300, 1, 1000)
	for _, stallingCount := range []int{0, faultLimit} {
		g := syncgroup.New(t, 1)
		sources, member := g.AddPeers(groupSize, records...), g.AddPeer()
		syncgroup.ReplaceReplies[*message.RecordBatchRequest](sources[:stallingCount], nil)
		require.Less(t, runMerge(g, member, describeMerge(sources)), 10*time.Second, "stalling sources must not delay the merge in turn")
		member.RequireHolds(records...)
		if stallingCount == 0 {
			require.Equal(t, len(records), countSuppliedRecords(sources))
		}
	}
}

func TestStallingSourcesHardlyDelayAMerge(t *testing.T) {
	slowtest.Skip(t)
	records := syncgroup.SignRecords(t, 300, 1, 1000)
	for missingCount, allowedDelay := range map[int]time.Duration{1: 2 * syncgroup.RoundTrip, 300: 3 * time.Second} {
		measureMerge := func(stallingCount int) time.Duration {
			g := syncgroup.New(t, 1)
			sources, member := g.AddPeers(groupSize, records...), g.AddPeer(records[missingCount:]...)
			syncgroup.ReplaceReplies[*message.RecordBatchRequest](sources[:stallingCount], nil)
			defer member.RequireHolds(records...)
			return runMerge(g, member, describeMerge(sources))
		}
		require.Less(t, measureMerge(faultLimit), measureMerge(0)+allowedDelay, "%d missing records", missingCount)
	}
}

// The 54 survivors of a recovery merge each other. Each of 400 writes has reached a minority of them.
func TestSimultaneousMergesFetchFewDuplicates(t *testing.T) {
	slowtest.Skip(t)
	const survivorCount = 54
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 400, 1, 1000)
	sources := g.AddPeers(groupSize)
	syncgroup.SilencePeers(sources[survivorCount:])
	for _, r := range records {
		for _, index := range g.Random().Perm(survivorCount)[:1+g.Random().IntN(1+g.Random().IntN(quorum-1))] {
			syncgroup.PutRecords(sources[index:index+1], r)
		}
	}
	merge, doneCount := describeMerge(sources), 0
	merge.Threshold, merge.SpareCount, merge.IsUnlimited, merge.IsSimultaneous = 33, survivorCount-33, true, true
	for _, survivor := range sources[:survivorCount] {
		survivor.Merge(merge, func() { doneCount++ })
	}
	duration := g.WaitUntil(func() bool { return doneCount == survivorCount })
	require.Less(t, duration, 20*time.Second)
	require.Less(t, countSuppliedRecords(sources), 3*survivorCount*len(records))
}

func countSuppliedRecords(sources peers) (suppliedCount int) {
	for _, source := range sources {
		suppliedCount += source.SuppliedCount
	}
	return suppliedCount
}

func TestSourceChangesDuringTheMerge(t *testing.T) {
	g, records, isDone := syncgroup.New(t, 1), syncgroup.SignRecords(t, 500, 1, 10), false
	sources, member := g.AddPeers(1, records...), g.AddPeer()
	member.Merge(describeMerge(sources), func() { isDone = true })
	g.WaitUntil(func() bool { return sources[0].SuppliedCount > 0 })
	syncgroup.PutRecords(sources, syncgroup.SignRecords(t, 600, 2, 3000)...)
	g.WaitUntil(func() bool { return isDone })
	member.RequireHolds(records...)
}

func TestMergeWaitsForAFullDisk(t *testing.T) {
	g, records, isDone := syncgroup.New(t, 1), syncgroup.SignRecords(t, 1500, 1, 4000), false
	sources, member := g.AddPeers(4, records...), g.AddPeer()
	member.Disk.Capacity = 1
	member.Merge(describeMerge(sources), func() { isDone = true })
	g.RunFor(2 * time.Minute)
	require.False(t, isDone)
	member.Disk.Capacity = 0
	g.WaitUntil(func() bool { return isDone })
	member.RequireHolds(records...)
}

func TestCancelledMergeSendsNothingMore(t *testing.T) {
	g := syncgroup.New(t, 1)
	sources, member := g.AddPeers(1, syncgroup.SignRecords(t, 200, 1, 1000)...), g.AddPeer()
	cancel := member.Merge(describeMerge(sources), func() { t.Error("onDone ran after the cancellation") })
	g.WaitUntil(func() bool { return member.CountRecords() > 0 })
	cancel()
	cancel()
	g.RunFor(syncgroup.RoundTrip)
	sources[0].RequestCount = 0
	g.RunFor(time.Minute)
	require.Zero(t, sources[0].RequestCount)
}

func TestMergeContinuesAfterATimeout(t *testing.T) {
	const stallDuration = 30 * time.Second
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 100, 1, 10)
	sources, member := g.AddPeers(1, records...), g.AddPeer(records[1:]...)
	stallEnd, replyCount := g.Now()+stallDuration, 0
	// The only source falls silent after its first reply.
	sources[0].EditReply = func(_, reply message.Message) message.Message {
		replyCount++
		if replyCount > 1 && g.Now() < stallEnd {
			return nil
		}
		return reply
	}
	require.InDelta(t, 1.5*stallDuration.Seconds(), runMerge(g, member, describeMerge(sources)).Seconds(), stallDuration.Seconds()/2)
	member.RequireHolds(records...)
}

func TestLargeDifferenceNeedsMoreThanFaultLimitSources(t *testing.T) {
	for aheadCount, expectedCount := range map[int]int{faultLimit: 0, faultLimit + 1: 100} {
		g := syncgroup.New(t, 1)
		sources, member := g.AddPeers(groupSize), g.AddPeer()
		syncgroup.PutRecords(sources[:aheadCount], syncgroup.SignRecords(t, 100, 1, 10)...)
		runMerge(g, member, describeMerge(sources))
		require.Equal(t, expectedCount, member.CountRecords(), "%d sources are ahead", aheadCount)
	}
}

// A quorum lacks each of these records, so none was saved.
func TestMergeRefutesEachKeySeparately(t *testing.T) {
	g := syncgroup.New(t, 1)
	sources, member := g.AddPeers(groupSize), g.AddPeer()
	for index, r := range syncgroup.SignRecords(t, groupSize, 1, 10) {
		syncgroup.PutRecords(sources[index:index+1], r)
	}
	runMerge(g, member, describeCatchUp(sources))
	require.Zero(t, member.CountRecords())
}

// One holder and 42 others are running. The rest are silent, or have not caught up.
func TestFewerThanAQuorumOfRunningSourcesRefuteNothing(t *testing.T) {
	saved := syncgroup.SignRecords(t, 1, 1, 10)
	for _, holderIndex := range []int{0, quorum - 1} {
		for _, areOthersSilent := range []bool{false, true} {
			g := syncgroup.New(t, 1)
			sources, member := g.AddPeers(groupSize), g.AddPeer()
			syncgroup.PutRecords(sources[holderIndex:holderIndex+1], saved...)
			for _, source := range sources[quorum:] {
				source.IsSilent, source.SourceState = areOthersSilent, statesync.SourceRestarted
			}
			runMerge(g, member, describeCatchUp(sources))
			member.RequireHolds(saved...)
		}
	}
}
