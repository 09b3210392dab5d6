package statesync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

var wholeRing keyspace.Prefix

type peers = []*syncgroup.Peer

func runComparison(g *syncgroup.Group, local, source *syncgroup.Peer, comparison statesync.Comparison) (difference statesync.Difference, err error) {
	isDone := false
	comparison.Source, comparison.Base, comparison.FailureCount = source.Contact, local.Store.Snapshot(), 3
	local.Compare(comparison, func(result statesync.Difference, resultErr error) { difference, err, isDone = result, resultErr, true })
	g.WaitUntil(func() bool { return isDone })
	return difference, err
}

func TestComparisonCostFollowsTheDifference(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 10_000, 1, 0)
	source, local := g.AddPeer(records...), g.AddPeer(records...)
	for _, test := range []struct{ changeCount, maxRequestCount, maxByteCount int }{{0, 1, 700}, {1, 3, 2500}, {100, 4, 60_000}} {
		syncgroup.PutRecords(peers{source}, syncgroup.SignRecords(t, test.changeCount, 2, 0)...)
		_, previousBytes := g.CountTraffic()
		source.RequestCount = 0
		difference, err := runComparison(g, local, source, statesync.Comparison{})
		require.NoError(t, err)
		_, byteCount := g.CountTraffic()
		t.Logf("%d changes: %d requests, %d bytes", test.changeCount, source.RequestCount, byteCount-previousBytes)
		require.Len(t, difference.Changes, test.changeCount)
		require.LessOrEqual(t, source.RequestCount, test.maxRequestCount)
		require.Less(t, int(byteCount-previousBytes), test.maxByteCount)
	}
}

func TestComparisonOfEqualStoresCostsUnder500Bytes(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 10_000, 1, 0)
	source, local := g.AddPeer(records...), g.AddPeer(records...)
	_, err := runComparison(g, local, source, statesync.Comparison{})
	require.NoError(t, err)
	_, byteCount := g.CountTraffic()
	knownbug.ExpectMiss(t, "bytes", int(byteCount), 499, 600)
}

func TestComparisonOfRandomStoresIsExactUnderLoss(t *testing.T) {
	g := syncgroup.New(t, 1)
	g.LossRate = 0.05
	records := slices.Concat(syncgroup.SignRecords(t, 1500, 1, 0), syncgroup.SignRecords(t, 1500, 2, 0))
	addPeer := func(share float64) *syncgroup.Peer {
		return g.AddPeer(slices.DeleteFunc(slices.Clone(records), func(*record.Record) bool { return g.Random().Float64() >= share })...)
	}
	shares := []float64{0, 0.01, 0.3, 0.99}
	for round := range len(shares) * len(shares) {
		source, local := addPeer(shares[round/len(shares)]), addPeer(shares[round%len(shares)])
		prefix := records[round].Key().Prefix(uint8(g.Random().IntN(6)))
		for _, usesSketch := range []bool{false, true} {
			difference, err := runComparison(g, local, source, statesync.Comparison{Prefix: prefix, UsesSketch: usesSketch})
			require.NoError(t, err)
			require.ElementsMatch(t, statesync.ListChanges(local.Store.Snapshot(), source.Store.Snapshot(), prefix), difference.Changes, "round %d", round)
		}
	}
}

func TestSketchFindsDifferencesInBothDirections(t *testing.T) {
	g, records, newer := syncgroup.New(t, 1), syncgroup.SignRecords(t, 10_000, 1, 0), syncgroup.SignRecords(t, 3000, 2, 0)
	source, local := g.AddPeer(records[:9999]...), g.AddPeer(records...)
	comparison := statesync.Comparison{UsesSketch: true, IsApproximate: true, Prefix: records[9999].Key().Prefix(1)}
	for _, changeCount := range []int{0, 20, 200, 800, len(newer)} {
		for index, r := range newer[:changeCount] {
			syncgroup.PutRecords(g.Peers[index%2:][:1], r)
		}
		_, previousBytes := g.CountTraffic()
		difference, err := runComparison(g, local, source, comparison)
		_, byteCount := g.CountTraffic()
		expected := statesync.ListChanges(local.Store.Snapshot(), source.Store.Snapshot(), comparison.Prefix)
		t.Logf("%d changes: %d bytes", len(expected), byteCount-previousBytes)
		require.Less(t, int(byteCount-previousBytes), 3000+150*len(expected))
		if changeCount == len(newer) {
			require.ErrorIs(t, err, statesync.ErrWorkLimit)
		} else {
			require.NoError(t, err)
			require.ElementsMatch(t, expected, difference.Changes)
		}
	}
}

func TestExactComparisonFindsVersionsThatCollideInTheSketch(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 500, 1, 0)
	source, local := g.AddPeer(records...), g.AddPeer(records[1:]...)
	colliding, _ := source.Store.Lookup(records[1].Key())
	colliding.Version.Sequence++
	source.Publish(message.CheckpointRoot{}, source.Store.Snapshot().With(colliding), nil)
	for isApproximate, expectedCount := range map[bool]int{true: 1, false: 2} {
		difference, err := runComparison(g, local, source, statesync.Comparison{UsesSketch: true, IsApproximate: isApproximate})
		require.NoError(t, err)
		require.Len(t, difference.Changes, expectedCount)
	}
}

func TestSourceThatGainsRecordsDuringAComparisonCausesNoDescent(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 600, 1, 0)
	source, local := g.AddPeer(records[:510]...), g.AddPeer(records[:500]...)
	source.EditReply = func(_, reply message.Message) message.Message {
		syncgroup.PutRecords(peers{source}, records[510:]...)
		return reply
	}
	difference, err := runComparison(g, local, source, statesync.Comparison{UsesSketch: true})
	require.NoError(t, err)
	require.Len(t, difference.Changes, 10, "the result is the state at the first reply")
	require.Equal(t, 2, source.RequestCount, "one sketch and one list")
}

func TestComparisonVerifiesTheRoot(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 500, 1, 0)
	source, local := g.AddPeer(records...), g.AddPeer(records[2:]...)
	index := source.Store.Snapshot()
	root := ring.Hash(index.Digest(wholeRing))
	name, comparison := message.CheckpointRoot{Root: root}, statesync.Comparison{Root: &root}
	_, err := runComparison(g, local, source, comparison)
	require.ErrorIs(t, err, statesync.ErrRefused)

	source.Publish(name, index.Without(records[0].Key()), nil)
	_, err = runComparison(g, local, source, comparison)
	require.ErrorIs(t, err, statesync.ErrInvalidReply)

	changes := statesync.ListChanges(local.Store.Snapshot(), index, wholeRing)
	for hintCount := range len(changes) + 1 {
		source.RequestCount = 0
		source.Publish(name, index, changes[:hintCount])
		difference, err := runComparison(g, local, source, comparison)
		require.NoError(t, err)
		require.Equal(t, changes, difference.Changes)
		require.Equal(t, hintCount == len(changes), source.RequestCount == 1, "complete hints replace the descent")
	}
}

func TestInvalidSummaryFailsTheComparison(t *testing.T) {
	outside := []statesync.Entry{{Key: keyspace.Key{0xff}, Version: record.Version{Sequence: 1}}}
	for name, subtrees := range map[string][]message.SubtreeSummary{
		"key outside prefix": {{Entries: outside}},
		"repeated key":       {{Entries: make([]statesync.Entry, 2)}},
		"one child":          {{Children: make([]message.Fingerprint, 1)}},
		"six children":       {{Children: make([]message.Fingerprint, 6)}},
		"surplus subtree":    {{}, {}},
	} {
		g := syncgroup.New(t, 1)
		source := g.AddPeer()
		syncgroup.ReplaceReplies[*message.SummaryRequest](peers{source}, &message.Summary{SourceState: statesync.SourceRunning, Subtrees: subtrees})
		_, err := runComparison(g, g.AddPeer(), source, statesync.Comparison{Prefix: keyspace.Prefix{Length: 1}})
		require.ErrorIs(t, err, statesync.ErrInvalidReply, name)
	}
}

func TestInventedTreeHitsTheWorkLimit(t *testing.T) {
	g := syncgroup.New(t, 1)
	source := g.AddPeer()
	source.EditReply = func(request, _ message.Message) message.Message {
		subtrees := slices.Repeat([]message.SubtreeSummary{{Children: make([]message.Fingerprint, 16)}}, len(request.(*message.SummaryRequest).Subtrees))
		return &message.Summary{SourceState: statesync.SourceRunning, Subtrees: subtrees}
	}
	_, err := runComparison(g, g.AddPeer(), source, statesync.Comparison{MaxNewerCount: 256})
	require.ErrorIs(t, err, statesync.ErrWorkLimit)
	require.Less(t, source.RequestCount, 10)
}

func TestCorruptSourceRefuses(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 1, 1, 4000)
	source := g.AddPeer(records...)
	g.RunFor(time.Minute)
	source.Disk.Corrupt()
	_, err := source.Store.Get(records[0].Key())
	require.ErrorIs(t, err, store.ErrCorrupt)
	_, err = runComparison(g, g.AddPeer(), source, statesync.Comparison{})
	require.ErrorIs(t, err, statesync.ErrRefused)
}

// FuzzMessage uses any decodable message as a request to an honest source, and as a reply from a lying one.
func FuzzMessage(f *testing.F) {
	records := syncgroup.SignRecords(f, 70, 1, 10)
	f.Add(message.Encode(&message.SummaryRequest{Subtrees: []keyspace.Prefix{{}, {Length: keyspace.MaxPrefixLength}}}))
	f.Add(message.Encode(&message.RecordBatchRequest{Keys: []keyspace.Key{records[0].Key()}}))
	for _, subtree := range []message.SubtreeSummary{{Children: make([]message.Fingerprint, 2)}, {Entries: []statesync.Entry{{Version: records[0].Version()}}}} {
		f.Add(message.Encode(&message.Summary{SourceState: statesync.SourceRunning, Subtrees: []message.SubtreeSummary{subtree}}))
	}
	f.Add(message.Encode(&message.RecordBatch{Records: records[:2]}))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := message.Decode(data)
		if err != nil {
			return
		}
		g := syncgroup.New(t, 1)
		sources, member := g.AddPeers(4, records...), g.AddPeer()
		if _, isSummary := m.(*message.Summary); isSummary {
			syncgroup.ReplaceReplies[*message.SummaryRequest](sources[:1], m)
		} else {
			syncgroup.ReplaceReplies[*message.RecordBatchRequest](sources[:1], m)
		}
		member.Transport.Send(sources[1].Contact, m)
		runMerge(g, member, describeMerge(sources))
		require.Equal(t, sources[1].Store.Digest(wholeRing), member.Store.Digest(wholeRing))
	})
}
