package statesync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

// runRepairRounds gives each member roundCount sessions. Members store every write that they receive.
func runRepairRounds(g *syncgroup.Group, repair statesync.Repair, roundCount int) {
	repair.Config = syncgroup.BuildConfig(g.Peers...)
	repairers := make([]statesync.Repairer, len(g.Peers))
	for _, member := range g.Peers {
		rpc.Handle(member.Mux, func(_ *rpc.Request, write *message.Write) { syncgroup.PutRecords(peers{member}, write.Records...) })
	}
	for range roundCount {
		for index, member := range g.Peers {
			repairers[index].Start(member.Service, repair)
		}
		g.RunFor(10 * time.Second)
	}
}

func TestRepairCompletesWritesThatReachedOneMember(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 32, 1, 100)
	for pair := range slices.Chunk(records, 2) {
		g.AddPeer(pair...)
	}
	runRepairRounds(g, statesync.Repair{MayFetch: true, MayPush: true}, 12)
	for _, member := range g.Peers {
		member.RequireHolds(records...)
	}
}

func TestRepairListsNothingThatOnlyOneMemberHolds(t *testing.T) {
	g := syncgroup.New(t, 1)
	holder := g.AddPeer(syncgroup.SignRecords(t, 40, 1, 0)...)
	g.AddPeers(7)
	holder.EditReply = func(request, reply message.Message) message.Message {
		require.Empty(t, request.(*message.SummaryRequest).Subtrees)
		return reply
	}
	runRepairRounds(g, statesync.Repair{MayFetch: true}, 10)
	require.Positive(t, holder.RequestCount)
}

func TestRepairFetchesNothingThatOnlyTwoMembersHold(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 100, 1, 0)
	g.AddPeers(2, records...)
	others := g.AddPeers(9)
	runRepairRounds(g, statesync.Repair{MayFetch: true}, 20)
	for _, member := range others {
		require.Zero(t, member.CountRecords())
	}
}

func TestRepairClosesADifferenceAboveTheLimitOfOneSession(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 1500, 1, 0)
	g.AddPeers(3, records...)
	lagging := g.AddPeer(records[500:]...)
	runRepairRounds(g, statesync.Repair{MayFetch: true}, 40)
	lagging.RequireHolds(records...)
}

func TestRepairCopiesADifferenceThatIsTooLargeForASketch(t *testing.T) {
	g, records := syncgroup.New(t, 1), syncgroup.SignRecords(t, 2000, 1, 0)
	g.AddPeers(3, records...)
	lagging := g.AddPeer(records[1500:]...)
	runRepairRounds(g, statesync.Repair{MayFetch: true}, 5)
	lagging.RequireHolds(records...)
}
