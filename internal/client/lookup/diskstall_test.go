package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// If commit times entered the load signal, forwarders would refuse a busy writer until those samples expire.
func TestWriteRateRecoversAtOnceAfterADiskStall(t *testing.T) {
	slowtest.Skip(t)
	c := static.New(t)
	members := c.AddMembers(8)
	writer := c.AddIdleReader(c.StartGroup("*", 1, members), 0)
	setLoopbackDelay(append(members, writer)...)
	for _, p := range append(members, writer) {
		p.Endpoint.SetUploadLimit(100_000_000)
	}
	startedCount, savedCount := 0, 0
	var putNext func()
	putNext = func() {
		startedCount++
		writer.Client.Put(c.Owner, record.Record{Name: fmt.Sprint(startedCount), Value: make([]byte, 1000)}, lookup.WriteOptions{}, func(_ *record.Record, err error) {
			require.NoError(t, err)
			savedCount++
			putNext()
		})
	}
	for range 8 {
		putNext()
	}
	measureRate := func(commitTime, duration time.Duration) float64 {
		for _, p := range members {
			p.Disk.SyncDelay = commitTime/2 + time.Duration(c.Random().Int64N(int64(commitTime)))
		}
		savedCount = 0
		c.RunFor(duration)
		return float64(savedCount) / duration.Seconds()
	}
	const commitTime = 10 * time.Millisecond
	before := measureRate(commitTime, 2*time.Second)
	for _, stall := range []time.Duration{80 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond} {
		measureRate(stall, 2*time.Second)
		measureRate(commitTime, time.Second)
		after := measureRate(commitTime, 3*time.Second)
		t.Logf("%.0f puts a second before commits of %s, and %.0f after", before, stall, after)
		require.Greater(t, after, before/2)
	}
}
