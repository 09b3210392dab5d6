package statesync_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

func TestRepairSpreadsTheRivalsThatTheOwnerHasSigned(t *testing.T) {
	g := syncgroup.New(t, 1)
	losers, winners := syncgroup.SignRecords(t, 10, 1, 1), syncgroup.SignRecords(t, 10, 1, 2)
	for index := range losers {
		if losers[index].Version().Compare(winners[index].Version()) > 0 {
			losers[index], winners[index] = winners[index], losers[index]
		}
	}
	forged := *losers[0]
	forged.Signature[0]++
	syncgroup.PutRecords(peers{g.AddPeer(append([]*record.Record{&forged}, losers[1:]...)...)}, winners...)
	others := g.AddPeers(15, winners...)
	runRepairRounds(g, statesync.Repair{MayFetch: true}, 40)
	for _, member := range others {
		keys := member.Store.ListContestedKeys(keyspace.Prefix{})
		require.Len(t, keys, len(winners)-1)
		require.NotContains(t, keys, forged.Key())
	}
}
