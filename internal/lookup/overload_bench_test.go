package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// BenchmarkWriteGoodput reports the puts that one group saves each virtual second, for each offered rate. Its 20
// forwarders can pass on about 25 a second. Run it with -benchtime 1x.
func BenchmarkWriteGoodput(b *testing.B) {
	const duration = 20 * time.Second
	for _, writerCount := range []int{500, 1} {
		for _, rate := range []int{10, 15, 20, 40, 200} {
			b.Run(fmt.Sprintf("writers=%d/rate=%d", writerCount, rate), func(b *testing.B) {
				c := static.New(b)
				members := c.AddMembers(64)
				static.PutBehindNAT(members[:44]...)
				proof := c.StartGroup("*", 1, members)
				var writers []*static.Peer
				for range writerCount {
					writers = append(writers, c.AddIdleReader(proof, 0))
				}
				var latencies []time.Duration
				endAt := c.Now() + duration + lookup.DefaultTimeout
				for index := 0; c.Now() < endAt; index++ {
					draft, startedAt := record.Record{Name: fmt.Sprint("key", index), Value: make([]byte, 900)}, c.Now()
					writers[index%writerCount].Client.Put(c.Owner, draft, lookup.WriteOptions{}, func(_ *record.Record, err error) {
						if err == nil && c.Now() > endAt-duration {
							latencies = append(latencies, c.Now()-startedAt)
						}
					})
					c.RunFor(time.Second / time.Duration(rate))
				}
				b.ReportMetric(float64(len(latencies))/duration.Seconds(), "puts/s")
				if slices.Sort(latencies); len(latencies) > 0 {
					b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
				}
			})
		}
	}
}
