package writequeue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

const writeSize = 4 << 10

type fakeTransport struct {
	rpc.Transport
	queueDelay time.Duration
}

func (f *fakeTransport) GetQueueDelay() time.Duration { return f.queueDelay }
func (*fakeTransport) GetLoadDelay() time.Duration    { return 0 }

type fixture struct {
	*virtual.Network
	transport fakeTransport
	queue     *Queue
}

type testWrite struct {
	isStarted bool
	err       error
	release   func(succeeded bool)
}

// newFixture returns a queue for a ring in which the first byte of a key is its range.
func newFixture() *fixture {
	f := &fixture{Network: virtual.New(1)}
	f.queue = New(f.AddHost("client", virtual.MakeAddress(0)), &f.transport, func(key keyspace.Key) *ring.Proof {
		return &ring.Proof{Base: &ring.Config{Ref: ring.Ref{Prefix: key.Prefix(8)}}}
	})
	return f
}

func (f *fixture) enqueueWrites(count int, owner, rangeIndex byte, timeout time.Duration) (writes []*testWrite) {
	for range count {
		w, deadline := new(testWrite), f.queue.env.Now()+timeout
		w.release = f.queue.Enqueue(&record.Record{Owner: identity.ID{owner}}, keyspace.Key{rangeIndex}, writeSize, deadline, func(err error) {
			w.isStarted, w.err = err == nil, err
		})
		writes = append(writes, w)
	}
	return writes
}

func countStarted(writes []*testWrite) (count int) {
	for _, w := range writes {
		if w.isStarted {
			count++
		}
	}
	return count
}

func TestRangeWithoutAnswersDoesNotBlockAnotherRange(t *testing.T) {
	f := newFixture()
	stalled, other := f.enqueueWrites(100, 1, 1, time.Minute), f.enqueueWrites(1, 1, 2, time.Minute)
	f.RunFor(stallTimeout / 2)
	require.Equal(t, rangeWindow/writeSize, countStarted(stalled))
	require.True(t, other[0].isStarted)
}

func TestBacklogOfOneOwnerDoesNotDelayAnotherOwner(t *testing.T) {
	f := newFixture()
	f.enqueueWrites(100, 1, 1, time.Minute)
	other := f.enqueueWrites(1, 2, 1, time.Minute)
	f.RunFor(time.Millisecond)
	require.True(t, other[0].isStarted)
}

func TestUplinkQueueLimitsTheWindow(t *testing.T) {
	for queueDelay, expectedWindow := range map[time.Duration]int{0: totalWindow, maxUplinkDelay: minWindow} {
		f := newFixture()
		f.transport.queueDelay = queueDelay
		var writes []*testWrite
		for rangeIndex := range byte(100) {
			writes = append(writes, f.enqueueWrites(1, 1, rangeIndex, time.Minute)...)
		}
		f.RunFor(stallTimeout / 2)
		require.Equal(t, expectedWindow/writeSize, countStarted(writes))
	}
}

func TestWithdrawnAndLateWritesNeverStart(t *testing.T) {
	f := newFixture()
	running := f.enqueueWrites(rangeWindow/writeSize, 1, 1, time.Minute)
	withdrawn, late := f.enqueueWrites(1, 1, 1, time.Minute)[0], f.enqueueWrites(1, 1, 1, 2*time.Second)[0]
	withdrawn.release(false)
	f.RunFor(1900 * time.Millisecond)
	for _, w := range running {
		w.release(true)
	}
	f.RunFor(time.Millisecond)
	require.False(t, withdrawn.isStarted)
	require.ErrorIs(t, late.err, routing.ErrUnavailable)
	require.Zero(t, f.queue.Count())
}
