package rounds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// startBusyGroup returns a group that pools its reads, and the index of its leader.
func startBusyGroup(t *testing.T) (*testGroup, int) {
	g := startGroup(t)
	setUtilization(g.members, 0.5)
	g.runReads(warmUpReadCount, 100*time.Millisecond)
	return g, slices.IndexFunc(g.members, func(p *static.Peer) bool { return static.CountSent([]*static.Peer{p}, "round") > 0 })
}

// countRoundQueries runs some reads, and returns the queries that peers have sent for them.
func (g *testGroup) countRoundQueries(peers ...*static.Peer) uint64 {
	before := static.CountSent(peers, "round")
	g.runReads(warmUpReadCount, 100*time.Millisecond)
	return static.CountSent(peers, "round") - before
}

func TestLeaderOnABusyMachineStepsDownUnlessAllAreBusy(t *testing.T) {
	g, index := startBusyGroup(t)
	leader := g.members[index]
	leader.Utilization = 0.9
	g.runReads(1, time.Second)
	require.Zero(t, g.countRoundQueries(leader))

	leader.Utilization = 0.5
	g.RunFor(time.Minute)
	require.NotZero(t, g.countRoundQueries(leader))
	for _, utilization := range []float64{0.6, 0.7, 0.8, 0.9} {
		setUtilization(g.members, utilization)
		require.NotZero(t, g.countRoundQueries(leader))
	}
}

func TestLeaderOfASaturatedGroupStays(t *testing.T) {
	g, index := startBusyGroup(t)
	leader := g.members[index]
	for _, utilization := range []float64{0.6, 0.7, 0.8, 0.9, 0.95} {
		setUtilization(g.members, utilization)
		g.runReads(1, 0)
	}
	leader.Utilization = 1
	for _, member := range g.members {
		member.Delay = 100 * time.Millisecond
	}
	g.runReads(warmUpReadCount, time.Second)
	require.Greater(t, leader.Endpoint.GetLoadDelay(), 60*time.Millisecond)
	require.Zero(t, static.CountSent(g.members, "accusation"))
}

func TestAtMostThreeLeadersStepDownInAGeneralOverload(t *testing.T) {
	g, _ := startBusyGroup(t)
	// The other members keep the median low, like reports that lag behind the overload.
	setUtilization(g.members[:ring.MaxMonitors], 0.9)
	g.runReads(40, 200*time.Millisecond)
	require.LessOrEqual(t, g.countLeaders(), 4)
}

func TestOverloadedEntriesWaitForASlowLeader(t *testing.T) {
	g, index := startBusyGroup(t)
	for slot, member := range g.members[:ring.MaxMonitors] {
		if slot != index {
			member.Utilization = 0.82
		}
	}
	g.members[index].Delay = 150 * time.Millisecond
	g.runReads(4, 300*time.Millisecond)
	require.Equal(t, 1, g.countLeaders())
}

func TestOverloadedEntriesLeaveALeaderThatWithholdsAllResults(t *testing.T) {
	g, index := startBusyGroup(t)
	setUtilization(g.members, 0.82)
	leader := g.members[index]
	leader.Intercept = func(request *rpc.Request) bool {
		_, isRelayed := request.Message.(*message.RelayedRead)
		if isRelayed {
			leader.Endpoint.Send(request.GetSender(), &message.Heartbeat{})
		}
		_, isRead := request.Message.(*message.SharedRead)
		return isRelayed || isRead
	}
	g.runReads(80, 100*time.Millisecond)
	latencies, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Less(t, slices.Max(latencies), time.Second)
}

func TestRoundsAreSmallAgainSoonAfterAPartition(t *testing.T) {
	g, index := startBusyGroup(t)
	leader, isPartitioned := g.members[index], true
	for _, member := range g.members[32:] {
		member.Intercept = func(*rpc.Request) bool { return isPartitioned }
	}
	for range 30 {
		g.addReader().Client.Get(g.records[0].Key(), lookup.GetOptions{}, func(lookup.GetResult) {})
		g.RunFor(time.Second)
	}
	g.RunFor(15 * time.Second)
	isPartitioned = false
	g.runReads(3, time.Second)
	before := static.CountSent([]*static.Peer{leader}, "round")
	g.runReads(1, 0)
	require.InDelta(t, 47, static.CountSent([]*static.Peer{leader}, "round")-before, 5)
}

// The leader and the first entries collude.
func TestLateReadGoesToASecondLeader(t *testing.T) {
	g, index := startBusyGroup(t)
	g.members[index].Intercept = func(request *rpc.Request) bool {
		_, isRelayed := request.Message.(*message.RelayedRead)
		return isRelayed
	}
	reader := g.addReader()
	for _, entry := range reader.Router.ListEntries(g.records[0].Key())[:3] {
		g.members[g.proof.Config().FindSlot(entry.ID)].Intercept = func(request *rpc.Request) bool {
			if _, isRead := request.Message.(*message.SharedRead); isRead {
				request.Reply(&message.ReadAck{IsMember: true, Ref: g.proof.Config().Ref, ResultMillis: 600})
			}
			return true
		}
	}
	require.Less(t, g.MeasureLatency(reader, g.records[0]), 1000*time.Millisecond)
}

func TestCrashedMembersDelayOnlyOneRound(t *testing.T) {
	g, _ := startBusyGroup(t)
	usual, _ := g.runReads(1, 0)
	asked := slices.DeleteFunc(slices.Clone(g.members[24:]), func(p *static.Peer) bool { return static.CountSent([]*static.Peer{p}, "round_reply") < 2 })
	static.KillPeers(asked[:8])
	latencies, _ := g.runReads(4, 600*time.Millisecond)
	require.Greater(t, latencies[3], usual[0]+4*oneWayDelay, "the crashes have no effect")
	require.Less(t, latencies[2], usual[0]+4*oneWayDelay)
}

func TestRoundFollowsAHandoff(t *testing.T) {
	g := startGroup(t)
	next := g.Certify("*", 2, g.members)
	static.AddMemberships(next, g.members, false)
	static.RemoveMemberships(g.proof, g.members[32:])
	challenges := map[voteauth.Challenge]bool{}
	for _, member := range g.members {
		member.Router.Add(next)
		member.Intercept = func(request *rpc.Request) bool {
			if read, isRead := request.Message.(*message.SharedRead); isRead {
				challenges[read.Challenge] = true
			}
			return false
		}
	}
	g.RequireRecord(g.addReader(), g.records[0])
	require.Len(t, challenges, 1, "a retry")
}

// The colluders supply the last useful votes, because a faulty client has written its key to a few members, or skips those.
func TestSlowVotesForAFaultyClientExcuseNoLeader(t *testing.T) {
	for _, skipsMembers := range []bool{false, true} {
		g := startGroup(t)
		g.StoreRecord(g.SignValue("key0", 2), g.members[20:41])
		for _, colluder := range g.members[61:] {
			colluder.Delay = time.Second
		}
		client, entry := g.addReader(), g.proof.Config().Contact(0)
		var claim time.Duration
		for range 4 {
			read := &message.SharedRead{ReadSubject: g.buildSubject(0), Ref: g.proof.Config().Ref, Known: make([]record.Version, 1)}
			if skipsMembers {
				read.VoteCount, read.Skipped = 43, 1<<41-1<<20
			}
			rpc.Call(client.Endpoint, entry, read, rpc.CallOptions{Timeout: time.Second}, func(ack *message.ReadAck, err error) {
				require.NoError(t, err)
				claim = message.FromMillis(ack.ResultMillis)
			})
			g.RunFor(3 * time.Second)
		}
		require.Less(t, claim, 500*time.Millisecond)
	}
}

func TestFirstReplacementOfASilentEntryRelaysAPooledRead(t *testing.T) {
	g, _ := startBusyGroup(t)
	reader := g.addReader()
	entries := reader.Router.ListEntries(g.records[0].Key())
	findMember := func(index int) *static.Peer { return g.members[g.proof.Config().FindSlot(entries[index].ID)] }
	findMember(0).Intercept = func(request *rpc.Request) bool {
		_, isRead := request.Message.(*message.SharedRead)
		return isRead
	}
	replacement := []*static.Peer{findMember(3)}
	before := static.CountSent(replacement, "read_result")
	g.RequireRecord(reader, g.records[0])
	g.RunFor(time.Second)
	require.Greater(t, static.CountSent(replacement, "read_result"), before)
}
