package probe_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/operator/probe"
	"pollen.example/pollen/pollentest"
)

// The second network has lost the writes of the first, as far as the Prober can tell.
func TestRoundsReportSuccessAMissedWriteAndAnOutage(t *testing.T) {
	network, emptyNetwork := pollentest.New(t, pollentest.Options{PeerCount: 1}), pollentest.New(t, pollentest.Options{PeerCount: 1})
	halves := []keyspace.Prefix{keyspace.Key{}.Prefix(1), keyspace.Key{0x80}.Prefix(1)}
	prober := probe.New(probe.Options{
		Writer: network.NewClient(), Reader: network.NewClient(), Key: pollen.GenerateKey(), Timeout: time.Minute,
		ListRanges: func(context.Context) ([]keyspace.Prefix, error) { return halves, nil },
	})
	requireOutcomes := func(expectedWrite, expectedLookup string) {
		t.Helper()
		results, err := prober.RunRound(t.Context())
		require.NoError(t, err)
		require.Len(t, results, len(halves))
		for index, result := range results {
			require.Equal(t, halves[index], result.Prefix)
			require.Equal(t, expectedWrite, result.Write.Outcome, result.Write.Error)
			require.Equal(t, expectedLookup, result.Lookup.Outcome, result.Lookup.Error)
		}
	}
	requireOutcomes(probe.OutcomeOK, probe.OutcomeOK)

	prober.Reader = emptyNetwork.NewClient()
	requireOutcomes(probe.OutcomeOK, probe.OutcomeWrong)

	require.NoError(t, network.Peers[0].Close())
	prober.Reader, prober.Timeout = network.NewClient(), 100*time.Millisecond
	requireOutcomes(probe.OutcomeFailed, probe.OutcomeFailed)
}
