package rounds_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestGroupWithoutAQuorumSendsFewerQueriesThanWithOne(t *testing.T) {
	slowtest.Skip(t)
	const readCount, interval = 100, 100 * time.Millisecond
	g, _ := startBusyGroup(t)
	countQueries := func() uint64 {
		before := static.CountSent(g.members, "round")
		for index := range readCount {
			g.addReader().Client.Get(g.records[index%recordCount].Key(), lookup.GetOptions{}, func(lookup.GetResult) {})
			g.RunFor(interval)
		}
		return static.CountSent(g.members, "round") - before
	}
	calmCount := countQueries()
	for index := 1; index < len(g.members); index += 2 {
		g.members[index].Suspend()
	}
	// These groups have no failure detector, so each entry needs a failed round of its own.
	countQueries()
	countQueries()
	require.Less(t, countQueries(), calmCount)

	for index := 1; index < len(g.members); index += 2 {
		g.members[index].Resume()
	}
	latencies, _ := g.runReads(warmUpReadCount, interval)
	require.Less(t, latencies[warmUpReadCount-1], 2*time.Second)
}
