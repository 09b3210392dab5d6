package statesync_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

func signTies(t *testing.T, tieCount int) (losers, winners []*record.Record) {
	losers, winners = syncgroup.SignRecords(t, tieCount, 1, 1000), syncgroup.SignRecords(t, tieCount, 1, 1001)
	for index := range losers {
		if losers[index].Version().Compare(winners[index].Version()) > 0 {
			losers[index], winners[index] = winners[index], losers[index]
		}
	}
	return losers, winners
}

func TestRivalsArriveWithTheirWinners(t *testing.T) {
	for name, transfer := range map[string]func(*syncgroup.Group, *syncgroup.Peer, peers){
		"copy": func(g *syncgroup.Group, member *syncgroup.Peer, sources peers) { runCopy(g, member, sources) },
		"merge": func(g *syncgroup.Group, member *syncgroup.Peer, sources peers) {
			runMerge(g, member, describeMerge(sources))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := syncgroup.New(t, 1)
			losers, winners := signTies(t, 100)
			sources, member := g.AddPeers(7, losers...), g.AddPeer()
			syncgroup.PutRecords(sources, winners...)
			transfer(g, member, sources)
			g.RunFor(time.Second)
			member.RequireHolds(winners...)
			require.Len(t, member.Store.ListContestedKeys(keyspace.Prefix{}), len(winners))
		})
	}
}

func TestRepairSpreadsTheRivalsThatTheOwnerHasSigned(t *testing.T) {
	g := syncgroup.New(t, 1)
	losers, winners := signTies(t, 10)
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
