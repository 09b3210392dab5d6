package simulate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// twoRelayBackend limits the uplink of the second reachable peer, and puts all later ones behind symmetric NAT.
type twoRelayBackend struct {
	*simulate.Backend
	// uplinkRate is in bytes per second.
	uplinkRate     float64
	reachableCount int
}

func (b *twoRelayBackend) Start(spec driver.ProcessSpec) {
	if spec.Kind == driver.KindPeer && spec.Profile.NAT.Type == link.Public {
		b.reachableCount++
		if b.reachableCount == 2 {
			spec.Profile.UplinkRate = b.uplinkRate
		} else if b.reachableCount > 2 {
			spec.Profile.NAT.Type = link.Symmetric
		}
	}
	b.Backend.Start(spec)
}

// measureWriteShare returns the share of saved writes if the second relay has an uplink of uplinkKbit.
func measureWriteShare(t *testing.T, seed uint64, uplinkKbit float64) float64 {
	loaded, err := scenario.Load("testdata/overload/slow_relay.toml")
	require.NoError(t, err)
	loaded.Seed = seed
	backend := &twoRelayBackend{Backend: simulate.New(simulate.Options{}), uplinkRate: uplinkKbit * 1000 / 8}
	result, err := driver.Run(t.Context(), loaded, backend, driver.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	require.GreaterOrEqual(t, backend.reachableCount, 2)
	require.Empty(t, backend.Findings().Violation)
	require.True(t, result.Check.Passed(), result.Check.Examples)
	return float64(result.Writes.SuccessShare)
}

// The seed decides which members depend on the slow relay. About two seeds in three show the bug.
func TestKnownBugOneSlowRelayOfTwoFailsWrites(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const maxSeed, expectedShare, minShare = 10, 0.99, 0.4
	seed, writeShare := uint64(0), 1.0
	for seed < maxSeed && writeShare >= expectedShare {
		seed++
		writeShare = measureWriteShare(t, seed, 64)
	}
	knownbug.ExpectMiss(t, "share of saved writes", writeShare, expectedShare, minShare)
	require.GreaterOrEqual(t, measureWriteShare(t, seed, 10000), expectedShare, "share of saved writes with two fast relays")
}
