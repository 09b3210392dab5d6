package faultinjection

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// These tests replay seeds of the campaign, so a change of the trace can hide their bugs. journal/final-campaign.md
// describes the faults that a scripted replacement needs.

func TestKnownBugResetBesideColludersTakesOverTenMinutes(t *testing.T) {
	slowtest.Skip(t)
	r := newRun(7008564, nil)
	result := r.execute()
	knownbug.ExpectFailure(t, "no convergence", func(t require.TestingT) { require.Empty(t, result.Violation) }, func() {
		require.Len(t, r.commands, 1)
		require.True(t, r.network.RunUntil(5*time.Minute, func() bool { return len(r.commands) == 0 }), "the reset does not end")
		r.monitor.Sweep()
		require.Len(t, r.monitor.ListConverged(), 1)
	})
}
