package system_test

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/bench/internal/memnet"
	"pollen.example/pollen/bench/internal/report"
	"pollen.example/pollen/bench/internal/system"
	"pollen.example/pollen/bench/internal/workload"
	"pollen.example/pollen/internal/testnet/link"
)

const (
	absentKeyIndex = 1
	// minRequestTimeout is below the request timeout of every system.
	minRequestTimeout = 500 * time.Millisecond
)

var testOptions = workload.Options{
	Seed: 1, NodeCount: workload.MinNodeCount, KeyCount: 4, LookupCount: 8, Rate: 100,
	Timeout: 2 * time.Second, IdleDuration: 100 * time.Millisecond,
}

func newNetwork() *memnet.Network {
	return memnet.New(link.NewTopology(1, nil, func(float64) time.Duration { return 4 * time.Millisecond }), 0)
}

func forEachSystem(t *testing.T, test func(*testing.T, system.System)) {
	t.Parallel()
	for _, s := range system.All {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			test(t, s)
		})
	}
}

func TestWorkloadProducesAReport(t *testing.T) {
	forEachSystem(t, func(t *testing.T, s system.System) {
		options := testOptions
		result, err := workload.Run(t.Context(), s.Start, newNetwork(), options, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.Len(t, result.Conditions, len(workload.Conditions))
		healthy := result.Conditions[0]
		require.Equal(t, testOptions.KeyCount, healthy.Writes.CorrectCount)
		require.Equal(t, testOptions.LookupCount, healthy.Lookups.CorrectCount)
		require.Greater(t, healthy.Writes.Bytes, uint64(testOptions.KeyCount*workload.ValueSize))

		comparison := report.New("test", options, 1)
		comparison.Systems = []report.System{{Name: s.Name, Result: result}}
		require.Contains(t, comparison.FormatTables(), "| 20% dead | "+s.Name+" |")
		encoded, err := comparison.EncodeJSON()
		require.NoError(t, err)
		var decoded report.Report
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.Equal(t, healthy.Lookups.Usage, decoded.Systems[0].Conditions[0].Lookups.Usage)
		plot, err := comparison.EncodePlot()
		require.NoError(t, err)
		require.NoError(t, xml.Unmarshal(plot, new(any)))
		require.Contains(t, string(plot), s.Name)
	})
}

// A fault on every node shows that the adapter applies it.
func TestFaultsTakeEffect(t *testing.T) {
	forEachSystem(t, func(t *testing.T, s system.System) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		count := workload.MinNodeCount
		nodes, err := s.Start(ctx, workload.Cluster{Network: newNetwork(), NodeCount: count, ColluderCount: count})
		for _, node := range nodes {
			defer node.Close()
		}
		require.NoError(t, err)
		require.NoError(t, nodes[0].Put(ctx, 0, 1, []byte("old")))
		require.NoError(t, nodes[0].Put(ctx, 0, 2, []byte("new")))
		_, err = getWithTimeout(ctx, nodes[1], absentKeyIndex)
		require.ErrorIs(t, err, workload.ErrNotFound)

		setFault(nodes, workload.FaultStale)
		value, err := getWithTimeout(ctx, nodes[1], 0)
		require.NoError(t, err)
		if strings.HasPrefix(s.Name, "pollen") {
			// The reader is a member, and its own vote outranks the old versions.
			require.Positive(t, system.CountColluderActions(nodes, "rollback"))
		} else {
			require.Equal(t, "old", string(value))
		}

		setFault(nodes, workload.FaultDrop)
		startedAt := time.Now()
		_, err = getWithTimeout(ctx, nodes[1], absentKeyIndex)
		require.Error(t, err)
		require.Greater(t, time.Since(startedAt), minRequestTimeout)
	})
}

func setFault(nodes []workload.Node, fault workload.Fault) {
	for _, node := range nodes {
		node.SetFault(fault)
	}
}

func getWithTimeout(ctx context.Context, node workload.Node, keyIndex int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, testOptions.Timeout)
	defer cancel()
	return node.Get(ctx, keyIndex)
}
