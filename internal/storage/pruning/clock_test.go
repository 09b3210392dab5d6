package pruning_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestMinorityOfFastClocksNeitherForgetsNorSkipsALiveBlob(t *testing.T) {
	const interval = 4 * time.Minute
	c := cluster.Start(t, cluster.Options{PeerCount: 7, GroupSize: 7, AdjustTiming: []func(*ring.Timing){func(timing *ring.Timing) { timing.ListInterval = interval }}})
	var blobs []*record.Record
	for index := range byte(2) {
		draft := record.Record{Kind: record.KindBlob, Value: []byte{index}}
		c.Client.Client.Put(cluster.OwnerKey, draft, lookup.WriteOptions{Lifetime: day}, func(saved *record.Record, err error) {
			require.NoError(t, err)
			blobs = append(blobs, saved)
		})
		c.RunFor(lookup.DefaultTimeout)
		for _, peer := range c.Peers[:3] {
			peer.Host.SetClockOffset(30 * day)
		}
		c.RunFor(6 * interval)
	}
	require.Len(t, blobs, 2)
	for _, peer := range c.Peers {
		for _, blob := range blobs {
			held, err := peer.Node.Groups.Store().Get(blob.Key())
			require.NoError(t, err)
			require.Equal(t, blob, held)
		}
	}
}

// The clocks of all members step forward for three hours, as if they shared a time source.
func TestStepOfAllClocksErasesNoLiveValueWhileItIsRecent(t *testing.T) {
	const interval = 15 * time.Minute
	network := virtual.New(1)
	host := network.AddHost("member", virtual.MakeAddress(1))
	s := startPruner(t, host, interval)
	storeExpiring := func(draft record.Record, lifetime time.Duration) *record.Record {
		draft.Sequence, draft.Value, draft.ExpiresAt = 1, []byte("value"), uint64(network.WallTime().Add(lifetime).Unix())
		require.NoError(t, draft.Prepare(cluster.OwnerKey.ID()))
		_, err := s.Put(&draft)
		require.NoError(t, err)
		return &draft
	}
	isErased := func(r *record.Record) bool {
		held, err := s.Get(r.Key())
		require.NoError(t, err)
		return held == nil || held.Pruned
	}
	named, blob := storeExpiring(record.Record{Name: "live"}, day), storeExpiring(record.Record{Kind: record.KindBlob}, day)
	for range 2 {
		short := storeExpiring(record.Record{Name: network.Now().String()}, 2*time.Hour)
		network.RunFor(time.Hour)
		host.SetClockOffset(30 * day)
		network.RunFor(3 * time.Hour)
		require.True(t, isErased(short), "erasure continues by the monotonic clock")
		host.SetClockOffset(0)
		require.False(t, isErased(named) || isErased(blob))
	}
	// A step that lasts is a correction, or the end of a suspend.
	host.SetClockOffset(30 * day)
	network.RunFor(5 * time.Hour)
	require.True(t, isErased(named) && isErased(blob))
}

func TestKnownBugSuspendDelaysTheErasureOfExpiredValues(t *testing.T) {
	const interval = 15 * time.Minute
	network := virtual.New(1)
	host := network.AddHost("member", virtual.MakeAddress(1))
	s := startPruner(t, host, interval)
	expiring := &record.Record{Name: "presence", Sequence: 1, Value: []byte("value"), ExpiresAt: uint64(network.WallTime().Add(2 * time.Hour).Unix())}
	require.NoError(t, expiring.Prepare(cluster.OwnerKey.ID()))
	_, err := s.Put(expiring)
	require.NoError(t, err)
	network.RunFor(time.Hour / 2)
	host.Suspend()
	network.RunFor(8 * time.Hour)
	host.Resume()
	resumedAt := network.Now()
	require.True(t, network.RunUntil(day, func() bool {
		entry, _ := s.Lookup(expiring.Key())
		return entry.Pruned
	}))
	knownbug.ExpectMiss(t, "time from the resume until the erasure", network.Now()-resumedAt, interval, 2*time.Hour)
}
