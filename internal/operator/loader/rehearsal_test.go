package loader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// The root key has signed a restore of the whole ring for a copy of the network, which is gone.
func TestResetOfARehearsalSealsNoOtherRange(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 20, 1, shortenHeartbeat)
	var err error
	o.signedResets, err = o.file.Resets.Append(o.Parameters.ID, cluster.RootKey, phoneKey.ID(), []ring.ResetRange{{}}, o.WallTime())
	require.NoError(t, err)
	lower := []keyspace.Prefix{{Length: 1}}
	o.requireRefusal(loader.Request{Prefixes: wholeRing}, "rehearsal")
	o.requireRefusal(loader.Request{Prefixes: lower, MembersGone: true, AcceptRollback: true}, "rehearsal")
	o.RequireAllSaved()
}
