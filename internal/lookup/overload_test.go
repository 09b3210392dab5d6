package lookup

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// limitProcessor makes p take cost for each datagram that it receives or sends, and buffer 256.
func limitProcessor(c *cluster, p *testPeer, cost time.Duration) {
	type arrival struct {
		from     netip.AddrPort
		datagram []byte
		at       time.Duration
	}
	var buffered []arrival
	var processNext func()
	processNext = func() {
		next, sentCount := buffered[0], p.endpoint.Stats().TotalSent().Datagrams
		p.SetReceiveDelay(c.Now() - next.at)
		p.endpoint.Receive(next.from, next.datagram)
		p.After(cost*time.Duration(1+p.endpoint.Stats().TotalSent().Datagrams-sentCount), func() {
			if buffered = buffered[1:]; len(buffered) > 0 {
				processNext()
			}
		})
	}
	p.SetReceiver(func(from netip.AddrPort, datagram []byte) {
		if len(buffered) < 256 {
			if buffered = append(buffered, arrival{from, slices.Clone(datagram), c.Now()}); len(buffered) == 1 {
				processNext()
			}
		}
	})
}

// measureGoodput starts readRate reads a second for 8 s, and returns how many a second succeed in the
// last 4 s. It then requires that reads are fast again 5 s after the last of them has ended.
func measureGoodput(c *cluster, members []*testPeer, proof *ring.Proof, readRate int) int {
	var records []*record.Record
	var readers []*testPeer
	for index := range 64 {
		records, readers = append(records, c.signValue(fmt.Sprint("key", index), 1)), append(readers, c.addReader(proof))
		c.storeRecord(records[index], members)
	}
	const duration, timeout = 8 * time.Second, 5 * time.Second
	successCount, endAt := 0, c.Now()+duration
	for c.Now() < endAt {
		readers[c.Random().IntN(len(readers))].client.Get(records[c.Random().IntN(len(records))].Key(), GetOptions{Timeout: timeout}, func(result GetResult) {
			if result.Err == nil && c.Now() > endAt-duration/2 && c.Now() <= endAt {
				successCount++
			}
		})
		c.RunFor(time.Second / time.Duration(readRate))
	}
	c.RunFor(2 * timeout)
	startedAt := c.Now()
	c.requireRecord(readers[0], records[0])
	require.Less(c.t, c.Now()-startedAt, time.Second)
	return successCount / int(duration/2/time.Second)
}

func TestOverloadedGroupKeepsServingReads(t *testing.T) {
	limitUpload := func(_ *cluster, p *testPeer) { p.endpoint.SetUploadLimit(10_000) }
	for _, test := range []struct {
		name                          string
		natCount, minGoodput, offered int
		limit                         func(*cluster, *testPeer)
	}{
		// A direct read costs each member about 80 bytes, or two datagrams. The capacities are 140 and 60 reads a second.
		{"direct reads, upload", 0, 95, 250, limitUpload},
		{"direct reads, processor", 0, 20, 100, func(c *cluster, p *testPeer) { limitProcessor(c, p, 10*time.Millisecond) }},
		// A delegated read costs one of 4 monitors about 9 kB at the default upload limit, which allows 55.
		{"delegated reads, upload", 60, 40, 120, func(*cluster, *testPeer) {}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			members := c.addMembers(64)
			putBehindNAT(members[:test.natCount]...)
			proof := c.startGroup("*", 1, members)
			for _, member := range members {
				test.limit(c, member)
			}
			goodput := measureGoodput(c, members, proof, test.offered)
			t.Logf("%d of %d reads a second succeed", goodput, test.offered)
			require.GreaterOrEqual(t, goodput, test.minGoodput)
		})
	}
}
