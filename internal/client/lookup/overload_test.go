package lookup_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/client/readwindow"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// limitProcessor makes p take cost for each datagram that it receives or sends, and buffer 256.
func limitProcessor(c *static.Cluster, p *static.Peer, cost time.Duration) {
	type arrival struct {
		from     netip.AddrPort
		datagram []byte
		at       time.Duration
	}
	var buffered []arrival
	var processNext func()
	processNext = func() {
		next, sentCount := buffered[0], p.Endpoint.Stats().TotalSent().Datagrams
		p.SetReceiveDelay(c.Now() - next.at)
		p.Endpoint.Receive(next.from, next.datagram)
		p.Endpoint.Flush()
		p.After(cost*time.Duration(1+p.Endpoint.Stats().TotalSent().Datagrams-sentCount), func() {
			buffered = buffered[1:]
			if len(buffered) > 0 {
				processNext()
			}
		})
	}
	p.SetReceiver(func(from netip.AddrPort, datagram []byte) {
		if len(buffered) < 256 {
			buffered = append(buffered, arrival{from, slices.Clone(datagram), c.Now()})
			if len(buffered) == 1 {
				processNext()
			}
		}
	})
}

// measureGoodput starts readRate reads a second for 8 s, and returns how many a second succeed in the
// last 4 s. It then requires that reads are fast again 5 s after the last of them has ended.
func measureGoodput(c *static.Cluster, members []*static.Peer, proof *ring.Proof, readRate int) int {
	var records []*record.Record
	var readers []*static.Peer
	for index := range 64 {
		records, readers = append(records, c.SignValue(fmt.Sprint("key", index), 1)), append(readers, c.AddReader(proof))
		c.StoreRecord(records[index], members)
	}
	const duration, timeout = 8 * time.Second, 5 * time.Second
	successCount, endAt := 0, c.Now()+duration
	for c.Now() < endAt {
		readers[c.Random().IntN(len(readers))].Client.Get(records[c.Random().IntN(len(records))].Key(), lookup.GetOptions{Timeout: timeout}, func(result lookup.GetResult) {
			if result.Err == nil && c.Now() > endAt-duration/2 && c.Now() <= endAt {
				successCount++
			}
		})
		c.RunFor(time.Second / time.Duration(readRate))
	}
	c.RunFor(2 * timeout)
	startedAt := c.Now()
	c.RequireRecord(readers[0], records[0])
	require.Less(c.T, c.Now()-startedAt, time.Second)
	return successCount / int(duration/2/time.Second)
}

func TestOverloadedGroupKeepsServingReads(t *testing.T) {
	slowtest.Skip(t)
	limitUpload := func(_ *static.Cluster, p *static.Peer) { p.Endpoint.SetUploadLimit(10_000) }
	for _, test := range []struct {
		name                          string
		natCount, minGoodput, offered int
		limit                         func(*static.Cluster, *static.Peer)
	}{
		// A direct read costs each member about 80 bytes, or two datagrams. The capacities are 140 and 60 reads a second.
		{"direct reads, upload", 0, 95, 250, limitUpload},
		{"direct reads, processor", 0, 20, 100, func(c *static.Cluster, p *static.Peer) { limitProcessor(c, p, 10*time.Millisecond) }},
		// A delegated read costs one of 4 monitors about 9 kB at the default upload limit, which allows 55.
		{"delegated reads, upload", 60, 40, 120, func(*static.Cluster, *static.Peer) {}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := static.New(t)
			members := c.AddMembers(64)
			static.PutBehindNAT(members[:test.natCount]...)
			proof := c.StartGroup("*", 1, members)
			for _, member := range members {
				test.limit(c, member)
			}
			goodput := measureGoodput(c, members, proof, test.offered)
			t.Logf("%d of %d reads a second succeed", goodput, test.offered)
			require.GreaterOrEqual(t, goodput, test.minGoodput)
		})
	}
}

// The uplink of the client is the bottleneck of its reads.
func TestOverloadedClientKeepsItsGoodput(t *testing.T) {
	slowtest.Skip(t)
	measure := func(readRate int) int {
		c := static.New(t)
		members := c.AddMembers(16)
		static.PutBehindNAT(members[8:]...)
		reader := c.AddReader(c.StartGroup("*", 1, members))
		reader.Endpoint.SetUploadLimit(4000)
		const duration, timeout = 20 * time.Second, 5 * time.Second
		successCount, endAt := 0, c.Now()+duration
		for index := 0; c.Now() < endAt; index++ {
			reader.Client.Get(record.DeriveKey(c.Owner.ID(), fmt.Sprint(index)), lookup.GetOptions{Timeout: timeout}, func(result lookup.GetResult) {
				if result.Err == nil && c.Now() > endAt-duration/2 {
					successCount++
				}
			})
			c.RunFor(time.Second / time.Duration(readRate))
		}
		return successCount / int(duration/2/time.Second)
	}
	peak := measure(80)
	for _, factor := range []int{2, 20} {
		goodput := measure(factor * peak)
		t.Logf("%d reads a second succeed at %d times the peak of %d", goodput, factor, peak)
		require.Less(t, goodput, factor*peak*9/10, "the client is not overloaded")
		require.GreaterOrEqual(t, goodput, peak*8/10)
	}
}

func TestRangeWithoutQuorumDoesNotDelayOtherRanges(t *testing.T) {
	c := static.New(t)
	members, saved := c.AddMembers(32), c.SignValue("presence", 1)
	static.PutBehindNAT(slices.Concat(members[8:16], members[24:])...)
	prefix := saved.Key().Prefix(1)
	reader := c.AddReader(c.StartGroup(prefix.String(), 1, members[:16]), c.StartGroup(prefix.Sibling().String(), 1, members[16:]))
	c.StoreRecord(saved, members[:16])
	// Reads of the healthy range need hedges too.
	static.KillPeers(slices.Concat(members[:5], members[23:]))
	for index := range 4 * readwindow.MaxReads {
		key := prefix.Sibling().FirstKey()
		key[1], key[2] = byte(index), byte(index>>8)
		reader.Client.Get(key, lookup.GetOptions{Timeout: time.Minute}, func(lookup.GetResult) {})
	}
	for range 10 {
		c.RunFor(time.Second)
		require.Less(t, c.MeasureLatency(reader, saved), 2*time.Second)
	}
}

// loadedTransport reports a constant load signal.
type loadedTransport struct{ rpc.Transport }

func (loadedTransport) GetLoadDelay() time.Duration { return time.Second }

func TestLoadDoesNotPostponeRouteSearchBeyondDeadline(t *testing.T) {
	c, _, proof, saved := static.StartHomeGroup(t)
	c.Parameters.Bootstrap = []ring.Contact{proof.Config().Contact(0)}
	former := c.AddMembers(16)
	static.KillPeers(former)
	reader := c.AddIdleReader(c.Certify("*", 0, former), 0)
	reader.Client = lookup.NewClient(reader, loadedTransport{reader.Endpoint}, c.Parameters, reader.Router)
	c.RequireRecord(reader, saved)
}

// setDelays replaces the random delay of every peer, which is from 10 to 50 ms.
func setDelays(c *static.Cluster, delay time.Duration) {
	for _, p := range c.Peers {
		p.Delay = delay
	}
}

func TestConcurrentReadsOfManyClientsShareDatagrams(t *testing.T) {
	c, members, proof, saved := static.StartHomeGroup(t)
	var readers []*static.Peer
	for range 28 {
		readers = append(readers, c.AddIdleReader(proof, 0))
	}
	// Readers would hedge a forwarder that happens to be far from the members, and each would choose another one.
	setDelays(c, 15*time.Millisecond)
	members[0].Endpoint.SetUploadLimit(10_000_000)
	single := c.MeasureRead(readers[0], saved)
	before, doneCount := static.CountDatagrams(c), 0
	for index, reader := range readers {
		expected := c.SignValue(fmt.Sprint("key", index), 1)
		c.StoreRecord(expected, members)
		reader.Client.Get(expected.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.Equal(t, lookup.GetResult{Record: expected}, result)
			doneCount++
		})
	}
	c.RunFor(lookup.DefaultTimeout)
	require.Equal(t, len(readers), doneCount)
	shared := int(static.CountDatagrams(c)-before) / len(readers)
	t.Log("datagrams:", single, shared)
	require.Less(t, shared, single/2)
}
