package rounds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// awaitHeartbeats lets each monitor learn the utilization of each member.
func (g *testGroup) awaitHeartbeats() { g.RunFor(21 * time.Second) }

func TestQuarterUsedProcessorsHoldNoRead(t *testing.T) {
	g := startGroup(t)
	setUtilization(g.members, 0.3)
	g.awaitHeartbeats()
	latencies, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Less(t, slices.Max(latencies), maxIdleLatency)
}

func TestFalseHeartbeatsMakeNoIdleGroupHoldReads(t *testing.T) {
	g := startGroup(t)
	setUtilization(g.members[43:], 1)
	g.awaitHeartbeats()
	latencies, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Less(t, slices.Max(latencies), maxIdleLatency)
}

func TestOverloadedMembersVoteOnlyIfTheQuorumNeedsThem(t *testing.T) {
	g, _ := startBusyGroup(t)
	overloaded := g.members[20:32]
	setUtilization(overloaded, 1)
	for _, member := range overloaded {
		member.Delay = oneWayDelay / 3
	}
	g.awaitHeartbeats()
	g.runReads(2, time.Second)
	before := static.CountSent(overloaded, "round_reply")
	g.runReads(warmUpReadCount, 500*time.Millisecond)
	require.LessOrEqual(t, static.CountSent(overloaded, "round_reply")-before, uint64(len(overloaded)))

	static.KillPeers(g.members[43:])
	latencies, _ := g.runReads(warmUpReadCount, 500*time.Millisecond)
	require.Less(t, slices.Max(latencies), time.Second)
}

func TestOverloadedMonitorNeitherLeadsNorServesFirstReads(t *testing.T) {
	g, leader := startBusyGroup(t)
	overloaded := []*static.Peer{g.members[leader], g.members[g.findNearLeader()]}
	setUtilization(overloaded, 1)
	g.awaitHeartbeats()
	g.runReads(2, time.Second)
	countWork := func() uint64 { return static.CountSent(overloaded, "round") + static.CountSent(overloaded, "read_ack") }
	before := countWork()
	latencies, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Equal(t, before, countWork())
	require.Less(t, slices.Max(latencies), time.Second)
}

// The monitors have not yet learned that all members are saturated.
func TestSuddenGeneralOverloadFailsNoRead(t *testing.T) {
	g, _ := startBusyGroup(t)
	g.awaitHeartbeats()
	setUtilization(g.members, 1)
	latencies, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Less(t, slices.Max(latencies), 2*time.Second)
}

func TestFalseReportsOfIdlenessMakeNoMemberOverloaded(t *testing.T) {
	g := startGroup(t)
	setUtilization(g.members[:43], 0.95)
	g.awaitHeartbeats()
	monitor := g.members[0]
	require.Zero(t, fanout.ListOverloadedMembers(monitor, monitor.Endpoint, g.proof.Config()))
}

func TestMemberLearnsItsExcessLevelFromTheLeader(t *testing.T) {
	g, _ := startBusyGroup(t)
	member := g.members[30]
	member.Utilization = 1
	g.awaitHeartbeats()
	g.runReads(8, 4*time.Second)
	require.InDelta(t, 1, fanout.ComputeOwnExcessLevel(member, member.Endpoint, g.proof.Config()), 0)
}

func TestLeaderThatStaysOverloadedDoesNotReturn(t *testing.T) {
	g, index := startBusyGroup(t)
	leader := g.members[index]
	leader.Utilization = 0.8
	g.runReads(1, time.Second)
	for range 3 {
		g.RunFor(50 * time.Second)
		require.Zero(t, g.countRoundQueries(leader))
	}
}

func TestFourthOverloadedLeaderStepsDownLater(t *testing.T) {
	g, _ := startBusyGroup(t)
	var overloaded []*static.Peer
	for range 4 {
		index := slices.IndexFunc(g.members, func(p *static.Peer) bool {
			return p.Utilization < 1 && static.CountSent([]*static.Peer{p}, "round") > 0
		})
		g.members[index].Utilization, overloaded = 1, append(overloaded, g.members[index])
		g.runReads(4, 5*time.Second)
	}
	require.Zero(t, g.countRoundQueries(overloaded...))
}
