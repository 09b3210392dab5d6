package lookup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// updater repeats the loop of pollen.Client.Update on one name, until the cluster stops.
type updater struct {
	cluster     *static.Cluster
	device      *static.Peer
	startedAt   time.Duration
	durations   []time.Duration
	failedCount int
}

func (u *updater) startUpdate() {
	u.startedAt = u.cluster.Now()
	u.device.Client.Get(record.DeriveKey(u.cluster.Owner.ID(), "counter"), lookup.GetOptions{}, func(found lookup.GetResult) { u.write(found.Record) })
}

func (u *updater) write(base *record.Record) {
	var current *record.Record
	options := lookup.WriteOptions{Condition: func(found lookup.GetResult) error {
		current = found.Record
		return requireVersion(base).Condition(found)
	}}
	u.device.Client.Put(u.cluster.Owner, record.Record{Name: "counter"}, options, func(_ *record.Record, err error) {
		switch {
		case errors.Is(err, errChanged):
			u.write(current)
			return
		case err == nil:
			u.durations = append(u.durations, u.cluster.Now()-u.startedAt)
		default:
			u.failedCount++
		}
		u.startUpdate()
	})
}

func TestUpdatesOfNearDevicesStarveNoDistantOne(t *testing.T) {
	slowtest.Skip(t)
	for _, delays := range [][]int{{5, 100}, {5, 5, 5, 100}, {5, 5, 60, 100}, {20, 20, 20, 20}} {
		t.Run(fmt.Sprint(delays), func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(4)
			setLoopbackDelay(members...)
			proof := c.StartGroup("*", 1, members)
			var updaters []*updater
			for _, delay := range delays {
				u := &updater{cluster: c, device: c.AddReader(proof)}
				u.device.Delay = time.Duration(delay) * time.Millisecond
				u.startUpdate()
				updaters = append(updaters, u)
			}
			c.RunFor(2 * time.Minute)
			for _, u := range updaters {
				longest := slices.Max(append(u.durations, c.Now()-u.startedAt))
				t.Logf("delay %s: %d updates, %d failed, the longest took %s", u.device.Delay, len(u.durations), u.failedCount, longest)
				assert.Zero(t, u.failedCount)
				assert.Less(t, longest, lookup.DefaultTimeout)
			}
		})
	}
}

func TestUnusedReservationDelaysOtherDevicesOnce(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	superseded, other := c.AddReader(proof), c.AddReader(proof)
	var base *record.Record
	measureUpdate := func() time.Duration {
		startedAt := c.Now()
		outcome := runPut(c, other, record.Record{Name: "counter"}, requireVersion(base))
		require.NoError(t, outcome.err)
		base = outcome.attempts[0]
		return c.Now() - startedAt
	}
	for range 2 {
		require.Less(t, measureUpdate(), time.Second)
		c.RunFor(time.Second)
		outcome := runPut(c, superseded, record.Record{Name: "counter"}, requireVersion(nil))
		require.Equal(t, errChanged, outcome.err)
		require.Empty(t, outcome.attempts)
	}
	c.RequireRecord(c.AddReader(proof), base)
	require.InDelta(t, 4, measureUpdate().Seconds(), 1)
	require.Less(t, measureUpdate(), time.Second)
}

// The name is a lock, whose holder renews it every second.
func TestDeviceThatWaitsForAbsenceDelaysNoRenewal(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	contender, holder := c.AddReader(proof), c.AddReader(proof)
	ifAbsent := requireVersion(nil)
	ifAbsent.RequiresAbsence = true
	var base *record.Record
	for range 5 {
		startedAt := c.Now()
		renewal := runPut(c, holder, record.Record{Name: "lock"}, requireVersion(base))
		require.NoError(t, renewal.err)
		require.Less(t, c.Now()-startedAt, time.Second)
		base = renewal.attempts[0]
		c.RunFor(time.Second)
		require.Equal(t, errChanged, runPut(c, contender, record.Record{Name: "lock"}, ifAbsent).err)
	}
}
