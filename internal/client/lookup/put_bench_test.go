package lookup_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/testseed"
)

// BenchmarkPut reports the virtual latency and the total traffic of the first put of a client that has the route
// cached, in groups of the reference scenario. Run it with -benchtime 1x, and with -v for the datagrams of each type.
func BenchmarkPut(b *testing.B) {
	s, err := scenario.Load("../../../scenarios/reference.toml")
	require.NoError(b, err)
	for _, test := range []struct {
		name string
		// Each commit takes between half of commitTime and twice that, and each value between half of valueSize and 1.5 times that.
		commitTime           time.Duration
		valueSize, deadCount int
		// isNewClient says that the client has not read from the group, and so knows no round-trip times.
		isNewClient bool
	}{
		{"presence", 4 * time.Millisecond, 650, 0, false},
		{"stranger", 4 * time.Millisecond, 650, 0, true},
		{"slow_disks", 600 * time.Millisecond, 650, 0, false},
		{"storm", 100 * time.Millisecond, 650, 10, false},
		{"large", 4 * time.Millisecond, 2700, 0, false},
	} {
		b.Run(test.name, func(b *testing.B) {
			var puts samples
			datagramCounts, missedCount := map[string]int{}, 0
			for index := range uint64(benchmarkGroupCount / 2) {
				m := newModelCluster(b, s, testseed.Get(b, 0)*benchmarkGroupCount+index)
				members := m.addModelMembers()
				proof := m.StartGroup("*", 1, members)
				m.warmUpGroups(members)
				for _, slot := range m.Random().Perm(len(members))[:test.deadCount] {
					members[slot].Kill()
				}
				for _, p := range members {
					env.Repeat(p, time.Second, func() {
						p.Disk.SyncDelay = test.commitTime/2 + time.Duration(m.Random().Int64N(int64(test.commitTime*3/2)))
					})
				}
				m.RunFor(2 * time.Second)
				for index := range benchmarkClientCount {
					client := m.AddReader(proof)
					m.connect(client, false)
					draft := record.Record{Name: fmt.Sprint("put", index), Value: make([]byte, test.valueSize/2+m.Random().IntN(test.valueSize))}
					if !test.isNewClient {
						m.Get(client, record.DeriveKey(m.Owner.ID(), draft.Name))
						m.RunFor(6 * time.Second)
					}
					m.countDatagrams(datagramCounts, -1)
					before, startedAt := m.sumTraffic(), m.Now()
					put := startPut(m.Cluster, client, m.Owner, draft, lookup.WriteOptions{})
					awaitPuts(m.Cluster, put)
					puts.latencies = append(puts.latencies, m.Now()-startedAt)
					m.RunFor(6 * time.Second)
					puts.addTraffic(before, m.sumTraffic())
					m.countDatagrams(datagramCounts, 1)
					client.Kill()
					missedCount += countMissedCopies(members, record.DeriveKey(m.Owner.ID(), draft.Name))
				}
			}
			puts.report(b, "put")
			b.ReportMetric(float64(missedCount)/float64(len(puts.latencies)), "missed-copies")
			var summary string
			for _, name := range slices.Sorted(maps.Keys(datagramCounts)) {
				summary += fmt.Sprintf(" %s %.1f", name, float64(datagramCounts[name])/float64(len(puts.latencies)))
			}
			b.Log(summary)
		})
	}
}

// countMissedCopies returns the number of honest running members that lack key.
func countMissedCopies(members []*static.Peer, key keyspace.Key) (missedCount int) {
	for _, p := range members {
		if entry, _ := p.Store.Lookup(key); entry.Size == 0 && p.IsRunning() && p.Intercept == nil {
			missedCount++
		}
	}
	return missedCount
}

// countDatagrams adds sign times the datagrams of each type that all peers have sent to counts.
func (m *modelCluster) countDatagrams(counts map[string]int, sign int) {
	for _, p := range m.Peers {
		for name, traffic := range p.Endpoint.Stats().Sent {
			counts[name] += sign * int(traffic.Datagrams)
		}
	}
}
