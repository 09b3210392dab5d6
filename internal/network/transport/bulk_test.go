package transport

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

const bulkReplySize = 16_000

// bulkCase describes one copy. Rates are in bytes per second, and zero is unlimited.
type bulkCase struct {
	name                     string
	byteCount                int
	sourceCount, silentCount int
	lossShare                float64
	jitter                   time.Duration
	downlinkRate, uplinkRate float64
	// uploadLimit is that of the learner. Zero selects the default.
	uploadLimit int
	// The limits are in virtual time.
	maxDuration, maxMedianQueueDelay time.Duration
}

// addBottleneck emulates unbounded FIFO queues and returns the delays that they cause.
func addBottleneck(n *testNetwork, learner netip.AddrPort, c bulkCase) *[]time.Duration {
	delays, idleAt := []time.Duration{0}, map[netip.AddrPort]time.Duration{}
	n.getExtraDelay = func(packet virtual.Packet) time.Duration {
		owner, rate := packet.From, c.uplinkRate
		if c.downlinkRate > 0 {
			owner, rate = learner, c.downlinkRate
		}
		if packet.To != learner || rate == 0 {
			return 0
		}
		idleAt[owner] = max(idleAt[owner], n.Now()) + time.Duration(float64(len(packet.Payload)+ipv4Overhead)/rate*float64(time.Second))
		delays = append(delays, idleAt[owner]-n.Now())
		return idleAt[owner] - n.Now()
	}
	return &delays
}

// runBulkCopy keeps six calls pending to each source until c.byteCount bytes have arrived.
func runBulkCopy(t *testing.T, c bulkCase) (duration, medianQueueDelay time.Duration, overhead float64) {
	n := newTestNetwork(t, 1)
	n.lossShare, n.jitter = c.lossShare, c.jitter
	learner, copiedBytes := n.addPeer(0), 0
	learner.SetUploadLimit(cmp.Or(c.uploadLimit, DefaultUploadLimit))
	delays := addBottleneck(n, learner.host.Address(), c)
	var fetchBatch func(source *testPeer)
	fetchBatch = func(source *testPeer) {
		learner.Call(source.getContact(), &message.Ack{}, rpc.CallOptions{Bulk: true, Timeout: 15 * time.Second}, func(_ message.Message, err error) {
			if err == nil {
				copiedBytes += bulkReplySize
			}
			fetchBatch(source)
		})
	}
	for index := range c.silentCount + c.sourceCount {
		source := n.addPeer(bulkReplySize)
		if index < c.silentCount {
			source.host.Kill()
		}
		for range 6 {
			fetchBatch(source)
		}
	}
	require.True(t, n.RunUntil(10*time.Minute, func() bool { return copiedBytes >= c.byteCount }))
	slices.Sort(*delays)
	return n.Now(), (*delays)[len(*delays)/2], float64(learner.Stats().Received.Bytes)/float64(copiedBytes) - 1
}

func TestBulkCopy(t *testing.T) {
	slowtest.Skip(t)
	const rangeSize, second, millisecond = 11_000_000, time.Second, time.Millisecond
	for _, c := range []bulkCase{
		{name: "no loss", byteCount: rangeSize, sourceCount: 43, maxDuration: 10 * second},
		{name: "high upload limit", byteCount: rangeSize, sourceCount: 43, uploadLimit: 125_000_000, maxDuration: 6 * second},
		{name: "5% loss", byteCount: rangeSize, sourceCount: 43, lossShare: 0.05, jitter: 10 * millisecond, maxDuration: 20 * second},
		{name: "silent sources", byteCount: rangeSize, sourceCount: 43, silentCount: 21, lossShare: 0.01, maxDuration: 20 * second},
		{name: "one source", byteCount: 1_000_000, sourceCount: 1, lossShare: 0.01, maxDuration: 15 * second},
		{name: "4 Mbit downlink", byteCount: rangeSize, sourceCount: 43, downlinkRate: 500_000, maxDuration: 35 * second, maxMedianQueueDelay: 200 * millisecond},
		{name: "384 kbit uplinks", byteCount: 2_000_000, sourceCount: 4, uplinkRate: 48_000, maxDuration: 25 * second, maxMedianQueueDelay: 300 * millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			duration, queueDelay, overhead := runBulkCopy(t, c)
			t.Logf("duration %v, median queue delay %v, overhead %.1f%%", duration, queueDelay, 100*overhead)
			assert.LessOrEqual(t, duration, c.maxDuration)
			assert.LessOrEqual(t, queueDelay, c.maxMedianQueueDelay)
			assert.Less(t, overhead, 0.2)
		})
	}
}

func TestBulkCallsToADeadSourceFailTogether(t *testing.T) {
	n := newTestNetwork(t, 1)
	learner, source, failureCount := n.addPeer(0), n.addPeer(0), 0
	for index := range 10 {
		cancel := learner.Call(source.getContact(), &message.Ack{}, rpc.CallOptions{Bulk: true, Timeout: time.Second}, func(_ message.Message, err error) {
			assert.ErrorIs(t, err, rpc.ErrTimeout)
			failureCount++
		})
		if index == 5 {
			cancel()
		}
	}
	n.RunFor(time.Second)
	assert.Equal(t, 9, failureCount)
	n.RunFor(2 * time.Second)
	assert.Empty(t, learner.calls)
	assert.Empty(t, learner.bulk.waiting)
	assert.Empty(t, learner.bulk.active)
}
