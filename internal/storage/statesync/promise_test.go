package statesync_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

func buildPromise(t *testing.T, member *syncgroup.Peer, signed *record.Record, role record.Role) *record.Record {
	promise, err := signed.BuildPromise(member.NetworkID, role, 0)
	require.NoError(t, err)
	return promise
}

// Three honest members and two colluders have acknowledged a promise. Two of them did so because they held a newer record.
func TestCatchUpKeepsASavedPromiseWhoseHoldersHaveDifferentKeys(t *testing.T) {
	g := syncgroup.New(t, 1)
	sources, member := g.AddPeers(7), g.AddPeer()
	promise, newer := buildPromise(t, member, syncgroup.SignRecords(t, 1, 1, 0)[0], record.RolePromise), syncgroup.SignRecords(t, 1, 2, 0)[0]
	syncgroup.PutRecords(sources[:1], promise)
	syncgroup.PutRecords(sources[1:3], newer)
	runMerge(g, member, describeCatchUp(sources))
	require.Positive(t, member.CountRecords())
}

func TestMergeGetsTheRecordThatHasReplacedAListedPromise(t *testing.T) {
	g, signed := syncgroup.New(t, 1), syncgroup.SignRecords(t, 1, 1, 0)[0]
	source, member := g.AddPeer(), g.AddPeer()
	syncgroup.PutRecords(peers{source}, buildPromise(t, member, signed, record.RolePromise))
	source.Publish(message.CheckpointRoot{}, source.Store.Snapshot(), nil)
	syncgroup.PutRecords(peers{source}, signed)
	require.Equal(t, 1, source.CountRecords())
	runMerge(g, member, describeMerge(peers{source}))
	member.RequireHolds(signed)
}

func TestMergeNeedsNoCoveredPromiseButEveryFenceAndRecord(t *testing.T) {
	g, older, newer := syncgroup.New(t, 1), syncgroup.SignRecords(t, 3, 1, 0), syncgroup.SignRecords(t, 3, 2, 0)
	member := g.AddPeer(newer[0], newer[1])
	syncgroup.PutRecords(peers{member}, buildPromise(t, member, newer[2], record.RolePromise))
	fence := buildPromise(t, member, older[1], record.RoleFence)
	runMerge(g, member, describeMerge(peers{g.AddPeer(buildPromise(t, member, older[0], record.RolePromise), fence, older[2])}))
	member.RequireHolds(fence, older[2])
	require.Equal(t, 5, member.CountRecords())
}

// An attacker has chosen names that share the first bits of a victim's key, so the descent separates the victim's keys.
func TestComparisonFindsAPromiseOrTheRecordThatReplacesItMeanwhile(t *testing.T) {
	version := record.Version{Sequence: 2}
	recordKey := keyspace.Key{31: 1}
	promiseKey := record.RolePromise.DeriveKey(recordKey)
	var shared store.Index
	for index := range byte(40) {
		shared = shared.With(store.Entry{Key: keyspace.Key{3: index % 4, 4: index + 1}, Version: version})
	}
	before, after := shared.With(store.Entry{Key: promiseKey, Version: version}), shared.With(store.Entry{Key: recordKey, Version: version})
	for requestCount := range 16 {
		g := syncgroup.New(t, 1)
		source, member := g.AddPeer(), g.AddPeer()
		source.Publish(message.CheckpointRoot{}, before, nil)
		var difference *statesync.Difference
		member.Compare(statesync.Comparison{Source: source.Contact, Base: shared, FailureCount: 3}, func(result statesync.Difference, err error) {
			require.NoError(t, err)
			difference = &result
		})
		g.WaitUntil(func() bool { return source.RequestCount >= requestCount || difference != nil })
		source.Publish(message.CheckpointRoot{}, after, nil)
		g.WaitUntil(func() bool { return difference != nil })
		require.NotEmpty(t, statesync.ListNewer(difference.Changes, shared), "replaced after %d requests", requestCount)
	}
}
