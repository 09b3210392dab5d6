package reconcile

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/store"
)

func TestTrafficFollowsTheDifference(t *testing.T) {
	c, records := newCluster(t), signRecords(t, 10_000, 1, 1000)
	source, learner := c.addPeer(records...), c.addPeer()
	measurePull := func(name string, expectedCount int) uint64 {
		previousBytes := c.countSentBytes()
		source.requestCount = 0
		o := learner.pullFrom(source)
		require.Equal(t, Result{SourceState: SourceRunning, FetchedCount: expectedCount}, o.Result)
		t.Logf("%s: %d requests, %d bytes, %s", name, source.requestCount, c.countSentBytes()-previousBytes, o.duration)
		return c.countSentBytes() - previousBytes
	}
	_, storedBytes := source.store.Usage(wholeRing)
	require.Less(t, measurePull("empty learner", len(records)), storedBytes*125/100)
	require.Equal(t, source.store.Digest(wholeRing), learner.store.Digest(wholeRing))

	require.Less(t, measurePull("equal stores", 0), uint64(400))
	require.Equal(t, 1, source.requestCount)

	newer := signRecords(t, 2, 2, 1000)
	source.putRecords(newer[0])
	require.Less(t, measurePull("source has one newer record", 1), uint64(3500))
	learner.putRecords(newer[1])
	require.Less(t, measurePull("learner has one newer record", 0), uint64(2000))
}

func TestPullMergesRandomStoresUnderLoss(t *testing.T) {
	c := newCluster(t)
	c.lossRate = 0.05
	versions := [][]*record.Record{signRecords(t, 1500, 1, 100), signRecords(t, 1500, 2, 300)}
	drawRecords := func(share float64) (records []*record.Record) {
		for _, r := range slices.Concat(versions...) {
			if c.Random().Float64() < share {
				records = append(records, r)
			}
		}
		return records
	}
	shares := []float64{0, 0.01, 0.3, 0.99}
	for round := range len(shares) * len(shares) {
		offered, held := drawRecords(shares[round/len(shares)]), drawRecords(shares[round%len(shares)])
		source, learner := c.addPeer(offered...), c.addPeer(held...)
		prefix := versions[0][round].Key().Prefix(uint8(c.Random().IntN(6)))
		require.NoError(t, c.waitFor(learner.startPull(source, prefix)).Err)
		expected := c.addPeer(slices.Concat(held, slices.DeleteFunc(offered, func(r *record.Record) bool { return !prefix.Contains(r.Key()) }))...)
		require.Equal(t, expected.store.Digest(wholeRing), learner.store.Digest(wholeRing), "round %d", round)
		require.Empty(t, learner.requestCounts)
	}
}

func TestSourceChangesDuringTheSession(t *testing.T) {
	c, records := newCluster(t), signRecords(t, 500, 1, 10)
	source, learner := c.addPeer(records...), c.addPeer()
	o := learner.startPull(source, wholeRing)
	require.True(t, c.RunUntil(time.Minute, func() bool { return source.suppliedCount > 0 }))
	source.sourceState = 1
	source.putRecords(signRecords(t, 600, 2, 3000)...)
	require.NoError(t, c.waitFor(o).Err)
	require.Equal(t, uint8(1), o.SourceState)
	requireHolds(t, learner, records...)
}

func TestSessionWaitsForAFullDisk(t *testing.T) {
	c, records := newCluster(t), signRecords(t, 1500, 1, 4000)
	source, learner := c.addPeer(records...), c.addPeer()
	learner.disk.Capacity = 1
	o := learner.startPull(source, wholeRing)
	c.RunFor(time.Minute)
	require.False(t, o.isDone)
	learner.putRecords(signRecords(t, 1, 2, 10)...)
	learner.disk.Capacity = 0
	require.NoError(t, c.waitFor(o).Err)
	requireHolds(t, learner, records...)
}

func TestCancelledSessionReleasesEverything(t *testing.T) {
	c := newCluster(t)
	source, learner := c.addPeer(signRecords(t, 200, 1, 1000)...), c.addPeer()
	cancel := learner.Pull(Session{Source: source.contact}, func(Result) { t.Error("onDone ran after cancellation") })
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(learner.requestCounts) > 0 }))
	cancel()
	cancel()
	c.RunFor(time.Minute)
	require.Empty(t, learner.requestCounts)
	require.Empty(t, learner.sessions)
}

func TestCorruptSourceRefuses(t *testing.T) {
	c := newCluster(t)
	source, learner := c.addPeer(signRecords(t, 1, 1, 4000)...), c.addPeer()
	c.RunFor(time.Minute)
	source.disk.Corrupt()
	require.ErrorIs(t, learner.pullFrom(source).Err, ErrInvalidReply)
	require.ErrorIs(t, source.store.Err(), store.ErrCorrupt)
	require.ErrorIs(t, learner.pullFrom(source).Err, ErrRefused)
}

func TestConcurrentSessionsShareFetches(t *testing.T) {
	for _, missingCount := range []int{1, 1000} {
		c, records := newCluster(t), signRecords(t, 2000, 1, 1000)
		learner := c.addPeer(records[missingCount:]...)
		for range 32 {
			c.addPeer(records...)
		}
		var outcomes []*outcome
		for _, source := range c.peers[1:] {
			outcomes = append(outcomes, learner.startPull(source, wholeRing))
		}
		suppliedCount, duration := 0, time.Duration(0)
		for _, o := range outcomes {
			require.NoError(t, c.waitFor(o).Err)
			requireHolds(t, learner, records...)
			duration = max(duration, o.duration)
		}
		for _, source := range c.peers {
			suppliedCount += source.suppliedCount
		}
		t.Logf("%d missing: %d supplied, %d bytes, %s", missingCount, suppliedCount, c.countSentBytes(), duration)
		require.LessOrEqual(t, suppliedCount, 2*missingCount)
	}
}

func TestStallingSourcesDoNotBlockAnotherSession(t *testing.T) {
	for missingCount, allowedDelay := range map[int]time.Duration{1: 2 * roundTrip, 300: 3 * time.Second} {
		c, records := newCluster(t), signRecords(t, 300, 1, 1000)
		honest := c.addPeer(records...)
		baseline := c.addPeer(records[missingCount:]...).pullFrom(honest).duration
		learner := c.addPeer(records[missingCount:]...)
		for range 21 {
			staller := c.addPeer(records...)
			staller.editBatch = func(*message.RecordBatch) bool { return false }
			learner.startPull(staller, keyspace.Prefix{})
		}
		c.RunFor(oneWayDelay)
		o := learner.pullFrom(honest)
		require.NoError(t, o.Err)
		requireHolds(t, learner, records...)
		t.Logf("%d missing: %s alone, %s beside stalling sources", missingCount, baseline, o.duration)
		require.Less(t, o.duration, baseline+allowedDelay)
	}
}
