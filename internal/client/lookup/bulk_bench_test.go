package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/testseed"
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
				slices.Sort(latencies)
				if len(latencies) > 0 {
					b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
				}
			})
		}
	}
}

// BenchmarkUpload reports the virtual time and the writer's upload for the blobs of a large value, in 16 groups on the
// links of the reference scenario. Run it with -benchtime 1x.
func BenchmarkUpload(b *testing.B) {
	const blobCount, window = 256, 32
	s, err := scenario.Load("../../../scenarios/reference.toml")
	require.NoError(b, err)
	m := newModelCluster(b, s, testseed.Get(b, 1))
	var groups [][]*static.Peer
	var proofs []*ring.Proof
	for index := range 16 {
		groups = append(groups, m.addModelMembers())
		proofs = append(proofs, m.StartGroup(fmt.Sprintf("%04b", index), 1, groups[index]))
	}
	m.warmUpGroups(groups...)
	for _, name := range []string{"put", "retry"} {
		writer := m.AddReader()
		m.connect(writer, true)
		for _, proof := range proofs {
			writer.Router.Add(proof)
		}
		startedAt, startedCount, savedCount := m.Now(), 0, 0
		var putNext func()
		putNext = func() {
			startedCount++
			if startedCount > blobCount {
				return
			}
			blob := record.Record{Kind: record.KindBlob, Value: fmt.Appendf(nil, "%4096d", startedCount)}
			writer.Client.Put(m.Owner, blob, lookup.WriteOptions{MayExist: true}, func(_ *record.Record, err error) {
				require.NoError(b, err)
				savedCount++
				putNext()
			})
		}
		for range window {
			putNext()
		}
		require.True(b, m.RunUntil(static.TestTimeout, func() bool { return savedCount == blobCount }))
		b.ReportMetric((m.Now() - startedAt).Seconds(), name+"-s")
		b.ReportMetric(float64(writer.Endpoint.Stats().TotalSent().Bytes)/1e6, name+"-MB")
		m.RunFor(10 * time.Second)
	}
}
