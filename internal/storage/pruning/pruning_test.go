package pruning_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/pruning"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

const day = 24 * time.Hour

// startPruner returns a store whose network time is the wall clock of host.
func startPruner(t *testing.T, host *virtual.Host, interval time.Duration) *store.Store {
	s, err := store.Open(store.NewMemoryDisk(host))
	require.NoError(t, err)
	pruning.New(pruning.Options{
		Env: host, Store: s, Interval: interval, ListPrefixes: func() []keyspace.Prefix { return []keyspace.Prefix{{}} },
		GetNetworkTime: func(_ keyspace.Key, _ time.Duration, onDone func(time.Time, error)) env.Cancel {
			return host.After(0, func() { onDone(host.WallTime(), nil) })
		},
	})
	return s
}

// Each measurement is a quorum read, and most take a second round to the remaining members.
func TestPeersThatStartTogetherMeasureAtDifferentTimes(t *testing.T) {
	const peerCount, interval, window = 64, 16 * time.Minute, 2 * time.Minute
	network, countsByWindow := virtual.New(1), map[time.Duration]int{}
	for index := range peerCount {
		host := network.AddHost(fmt.Sprint("member", index), virtual.MakeAddress(1+index))
		s, err := store.Open(store.NewMemoryDisk(host))
		require.NoError(t, err)
		var measuredAt time.Duration
		pruning.New(pruning.Options{
			Env: host, Store: s, Interval: interval, ID: identity.ID{byte(index)},
			ListPrefixes: func() []keyspace.Prefix { return []keyspace.Prefix{{}} },
			GetNetworkTime: func(_ keyspace.Key, _ time.Duration, onDone func(time.Time, error)) env.Cancel {
				if measuredAt != 0 {
					require.Less(t, network.Now()-measuredAt, interval+2*window)
					countsByWindow[network.Now()/window]++
				}
				measuredAt = network.Now()
				return host.After(0, func() { onDone(host.WallTime(), nil) })
			},
		})
	}
	network.RunFor(3 * interval)
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(countsByWindow))), peerCount/4)
}

// This is a fiftieth of the messages of a production range. journal/expired-blobs.md has the result for all of them.
func TestRangeStaysFlatForAYearOfMessages(t *testing.T) {
	slowtest.Skip(t)
	const blobsPerHour, lifetime, interval = 4, 7 * day, 6 * time.Hour
	network := virtual.New(1)
	host := network.AddHost("member", virtual.MakeAddress(1))
	s := startPruner(t, host, interval)
	var blobCount, maxCount uint64
	for network.Now() < 365*day {
		for range blobsPerHour {
			blobCount++
			blob := record.Record{Kind: record.KindBlob, Sequence: 1, Value: binary.BigEndian.AppendUint64(nil, blobCount)}
			blob.ExpiresAt = uint64(host.WallTime().Add(lifetime).Unix())
			require.NoError(t, blob.Prepare(cluster.OwnerKey.ID()))
			_, err := s.Put(&blob)
			require.NoError(t, err)
		}
		network.RunFor(time.Hour)
		count, _ := s.Usage(keyspace.Prefix{})
		maxCount = max(maxCount, count)
	}
	liveCount, _ := s.GetLiveUsage(keyspace.Prefix{})
	require.GreaterOrEqual(t, liveCount, uint64(blobsPerHour*(lifetime/time.Hour-1)))
	require.LessOrEqual(t, maxCount, uint64(blobsPerHour*((lifetime+6*interval)/time.Hour)))
	t.Logf("%d blobs written, %d live, at most %d stored", blobCount, liveCount, maxCount)
}

func TestGroupForgetsExpiredBlobsAcrossHandoffsAndNeverStoresThemAgain(t *testing.T) {
	slowtest.Skip(t)
	c := cluster.Start(t, cluster.Options{PeerCount: 12, GroupSize: 7, AdjustTiming: []func(*ring.Timing){cluster.ShortenLists, cluster.DisableResizes}})
	put := func(draft record.Record, lifetime time.Duration) (saved *record.Record, err error) {
		isDone := false
		c.Client.Client.Put(cluster.OwnerKey, draft, lookup.WriteOptions{Lifetime: lifetime}, func(r *record.Record, putErr error) {
			saved, err, isDone = r, putErr, true
		})
		c.WaitUntil(time.Minute, func() bool { return isDone })
		return saved, err
	}
	var blobs []*record.Record
	named, err := put(record.Record{Name: "expiring", Value: []byte("value")}, 2*time.Second)
	require.NoError(t, err)
	firstEpoch := c.WaitUntilHealthy(time.Minute)[0].Epoch
	for index := range byte(200) {
		saved, err := put(record.Record{Kind: record.KindBlob, Value: []byte{index}}, time.Minute)
		require.NoError(t, err)
		blobs = append(blobs, saved)
		c.RunFor(5 * time.Second)
	}
	config := c.WaitUntilHealthy(time.Minute)[0]
	require.Greater(t, config.Epoch, firstEpoch+3)
	for _, member := range c.ListMembers(config) {
		holds := func(r *record.Record) bool {
			_, found := member.Node.Groups.Store().Lookup(r.Key())
			return found
		}
		require.True(t, holds(named) && holds(blobs[len(blobs)-1]))
		for _, blob := range blobs[:150] {
			require.False(t, holds(blob))
		}
	}
	_, err = put(*blobs[0], 0)
	require.NoError(t, err)
	for _, peer := range c.Peers {
		_, found := peer.Node.Groups.Store().Lookup(blobs[0].Key())
		require.False(t, found)
	}
}
