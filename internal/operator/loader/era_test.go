package loader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// A discard is killed once it has signed its era. The members then return, but no read could return their records.
func TestMembersOfAnEarlierEraAreNoSource(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	members := o.listMembers(0)
	cluster.CrashPeers(members)
	discard := loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true}
	o.onEvent = func(string) {
		if o.file.Resets.GetEra(wholeRing[0]) == 1 {
			o.host.Kill()
		}
	}
	o.startReset(discard)
	require.False(t, o.waitForExit())
	o.onEvent = nil
	clear(o.workspace)
	o.RestartPeers(members)
	o.RunFor(time.Minute)

	require.ErrorIs(t, o.runReset(loader.Request{Prefixes: wholeRing}), loader.ErrNotPermitted)
	o.requireReset(discard, loader.OutcomeDiscarded)
	o.WriteAll()
}
