package collection_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// addJitteryReader starts a client whose link loses lossShare of the datagrams in each direction, and delays those to it by up to 200 ms.
func addJitteryReader(c *static.Cluster, members []*static.Peer, lossShare float64) *static.Peer {
	reader := c.AddReader(c.StartGroup("*", 1, members))
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		delay := virtual.DefaultDelay
		if packet.To == reader.Address() {
			delay += time.Duration(c.Random().Int64N(int64(200 * time.Millisecond)))
		}
		if packet.To != reader.Address() && sender != reader.Host || c.Random().Float64() >= lossShare {
			c.Deliver(delay, packet)
		}
	})
	return reader
}

// countFailedReads starts two reads a second for duration, and returns how many of them fail.
func countFailedReads(c *static.Cluster, reader *static.Peer, duration time.Duration) (failureCount int) {
	for deadline := c.Now() + duration; c.Now() < deadline; c.RunFor(time.Second / 2) {
		reader.Client.Get(record.DeriveKey(c.Owner.ID(), fmt.Sprint(c.Now())), lookup.GetOptions{}, func(result lookup.GetResult) {
			if result.Err != nil {
				failureCount++
			}
		})
	}
	c.RunFor(lookup.DefaultTimeout)
	return failureCount
}

func TestClientWithALossyLinkReadsFromABareQuorum(t *testing.T) {
	slowtest.Skip(t)
	for _, lossShare := range []float64{0.01, 0.03} {
		t.Run(fmt.Sprint(lossShare), func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(64)
			reader := addJitteryReader(c, members, lossShare)
			require.Zero(t, countFailedReads(c, reader, 10*time.Second))
			static.KillPeers(members[:21])
			require.Zero(t, countFailedReads(c, reader, 2*time.Minute))
		})
	}
}

func TestClientWithAJitteryLinkResumesAtOnceAfterAnOutage(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(16)
	reader := addJitteryReader(c, members, 0)
	require.Zero(t, countFailedReads(c, reader, 10*time.Second))
	for outage := range 8 {
		for _, member := range members[:10] {
			member.Suspend()
		}
		for range 24 {
			reader.Client.Get(record.DeriveKey(c.Owner.ID(), fmt.Sprint(c.Now())), lookup.GetOptions{}, func(lookup.GetResult) {})
			c.RunFor(time.Second / 2)
		}
		for _, member := range members[:10] {
			member.Resume()
		}
		saved := c.SignValue(fmt.Sprint("presence", outage), 1)
		c.StoreRecord(saved, members)
		require.Less(t, c.MeasureLatency(reader, saved), 3*time.Second)
		c.RunFor(5 * time.Second)
	}
}

// countFailedReadsAfterStalls stalls the running members of a bare quorum eight times for duration.
func countFailedReadsAfterStalls(t *testing.T, duration time.Duration) (failureCount int) {
	c := static.New(t)
	members := c.AddMembers(16)
	reader := addJitteryReader(c, members, 0.03)
	for _, member := range members {
		member.Utilization = 0.7
	}
	static.KillPeers(members[:5])
	require.Zero(t, countFailedReads(c, reader, 10*time.Second))
	for range 8 {
		for _, member := range members[5:] {
			member.Pause()
			member.SetReceiveDelay(time.Second)
			c.After(3*time.Second, member.Resume)
			c.After(duration, func() { member.SetReceiveDelay(0) })
		}
		// The reads of the stall and the next 4 s may time out behind each other.
		for range 2*duration/time.Second + 8 {
			reader.Client.Get(record.DeriveKey(c.Owner.ID(), fmt.Sprint(c.Now())), lookup.GetOptions{}, func(lookup.GetResult) {})
			c.RunFor(time.Second / 2)
		}
		failureCount += countFailedReads(c, reader, 30*time.Second)
	}
	return failureCount
}

func TestClientWithALossyLinkResumesSoonAfterAStall(t *testing.T) {
	require.Zero(t, countFailedReadsAfterStalls(t, 4*time.Second))
}

func TestClientWithALossyLinkResumesSoonAfterALongStall(t *testing.T) {
	require.Zero(t, countFailedReadsAfterStalls(t, 16*time.Second))
}
