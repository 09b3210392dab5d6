package pruning_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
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
