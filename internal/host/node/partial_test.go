package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// delayCopies holds back the requests of peers for records until duration has passed.
func (n *testNetwork) delayCopies(peers []*testPeer, duration time.Duration) {
	resumeAt := n.Now() + duration
	n.GetCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if _, isFetch := m.(*message.RecordBatchRequest); isFetch && slices.Contains(peers, peer) {
			return max(resumeAt-n.Now(), 0)
		}
		return 0
	}
}

// recoverWithoutCopies crashes 7 of 16 members of a large range, and runs for a minute in which no copy ends.
func recoverWithoutCopies(t *testing.T) (n *testNetwork, newcomers []*testPeer) {
	n = startNetwork(t, 40, 16, 0, cluster.DisableResizes)
	config := n.WaitUntilHealthy(time.Second)[0]
	members, spares := n.ListMembers(config), n.ListSparePeers(config)
	n.StoreRecords(members, 1700, 4000)
	// Most real candidates have restarted at some time.
	cluster.CrashPeers(spares)
	n.RestartPeers(spares)
	n.RunFor(time.Minute)
	n.delayCopies(spares, 80*time.Second)
	cluster.CrashPeers(members[:7])
	n.RunFor(time.Minute)
	newcomers = slices.DeleteFunc(slices.Clone(spares), func(peer *testPeer) bool { return !peer.VotesPartially() })
	n.ServeFor(time.Second)
	require.Len(t, newcomers, 7)
	return n, newcomers
}

func TestRecoveredRangeServesBeforeAnyCopyEnds(t *testing.T) {
	slowtest.Skip(t)
	n, _ := recoverWithoutCopies(t)
	n.RequireAllSaved()
	n.WaitUntilHealthy(5 * time.Minute)
	n.RequireAllSaved()
}

func TestNextRecoveryKeepsPartiallyAcknowledgedWrites(t *testing.T) {
	slowtest.Skip(t)
	n, newcomers := recoverWithoutCopies(t)
	generation := n.FindMaxGeneration()
	cluster.CrashPeers(newcomers)
	require.Greater(t, n.WaitUntilHealthy(10 * time.Minute)[0].Generation, generation)
	n.RequireAllSaved()
}

func TestRestoredNewcomerGivesNoPartialVote(t *testing.T) {
	slowtest.Skip(t)
	n, newcomers := recoverWithoutCopies(t)
	restarted := newcomers[:2]
	restoreFiles := backUpPeers(restarted)
	n.WriteAll()
	cluster.CrashPeers(restarted)
	restoreFiles()
	n.RestartPeers(restarted)
	require.False(t, n.RunUntil(5*time.Second, func() bool { return slices.ContainsFunc(restarted, (*testPeer).VotesPartially) }))
	n.RequireAllSaved()
}

// One survivor has missed the latest writes, so it must fetch those from the others.
func TestRestartedSurvivorsCatchUpFromPartialVoters(t *testing.T) {
	slowtest.Skip(t)
	n, newcomers := recoverWithoutCopies(t)
	n.delayCopies(newcomers, 10*time.Minute)
	survivors := slices.DeleteFunc(n.ListMembers(n.Client.Router.Routes()[0].Config()), (*testPeer).VotesPartially)
	restarted := survivors[:5]
	cluster.CrashPeers(restarted[:1])
	n.WriteAll()
	cluster.CrashPeers(restarted[1:])
	n.RestartPeers(restarted)
	isCatchingUp := func(peer *testPeer) bool {
		_, isVoting := peer.Groups.SelectMembership(cluster.DeriveKey(cluster.BuildName(0)), ring.Ref{})
		return !isVoting
	}
	require.True(t, n.RunUntil(30*time.Second, func() bool { return !slices.ContainsFunc(restarted, isCatchingUp) }))
	for name, value := range n.Saved {
		stored, err := restarted[0].Groups.Store().Get(cluster.DeriveKey(name))
		require.NoError(t, err)
		require.Equal(t, value, string(stored.Value))
	}
	require.True(t, slices.ContainsFunc(newcomers, (*testPeer).VotesPartially))
	n.RequireAllSaved()
}

func TestRestartedNewcomersOfARecoveryKeepTheirPartialVotes(t *testing.T) {
	slowtest.Skip(t)
	n, newcomers := recoverWithoutCopies(t)
	n.delayCopies(newcomers, 2*time.Minute)
	n.WriteAll()
	cluster.CrashPeers(newcomers)
	n.RestartPeers(newcomers)
	require.Less(t, n.measureRead(n.Client, 10*time.Minute), promisedLatency)
	n.RequireAllSaved()
	require.True(t, slices.ContainsFunc(newcomers, (*testPeer).VotesPartially))
}

// Five survivors and seven newcomers keep running, which ends the wait of the restarted members.
func TestRestartedSurvivorsWriteWithoutTheSupervisorDuringTheCopies(t *testing.T) {
	slowtest.Skip(t)
	n, newcomers := recoverWithoutCopies(t)
	n.delayCopies(newcomers, 10*time.Minute)
	n.SupervisorHost.Kill()
	survivors := slices.DeleteFunc(n.ListMembers(n.Client.Router.Routes()[0].Config()), (*testPeer).VotesPartially)
	cluster.CrashPeers(survivors[:4])
	n.RestartPeers(survivors[:4])
	n.RunFor(30 * time.Second)
	n.RequireAllSaved()
	require.NoError(t, n.Put("new"))
	n.WriteAll()
}

// The new member's acknowledgement completes the quorum of each write, while its copy is delayed.
func TestLateMemberOfAnOrdinaryHandoffVotesPartially(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes, cluster.DisableRotation)
	config := n.WaitUntilHealthy(time.Second)[0]
	members, spares := n.ListMembers(config), n.ListSparePeers(config)
	n.RunFor(time.Minute)
	n.delayCopies(spares, 3*time.Minute)
	cluster.CrashPeers(members[:1])
	require.True(t, n.RunUntil(3*time.Minute, func() bool { return slices.ContainsFunc(spares, (*testPeer).VotesPartially) }))
	cluster.CrashPeers(members[1:6])
	n.WriteAll()
	n.RequireAllSaved()
	require.True(t, slices.ContainsFunc(spares, (*testPeer).VotesPartially))
	n.WaitUntilHealthy(5 * time.Minute)
	n.RequireAllSaved()
}

// The newcomers of one epoch are still copying when the next is decided, and its handoff takes long.
func TestFrozenNewcomersKeepTheirPartialVotes(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes, cluster.DisableRotation)
	config := n.WaitUntilHealthy(time.Second)[0]
	members, spares := n.ListMembers(config), n.ListSparePeers(config)
	n.StoreRecords(members, 300, 100)
	n.RunFor(time.Minute)
	n.delayCopies(spares, 10*time.Minute)
	cluster.CrashPeers(members[:3])
	n.RunFor(3 * time.Minute)
	n.WriteAll()
	newcomers := slices.DeleteFunc(slices.Clone(spares), func(peer *testPeer) bool { return !peer.VotesPartially() })
	require.Len(t, newcomers, 3)

	n.IsWithheld = func(_ *testPeer, m message.Message) bool { return cluster.CarriesCheckpointVote(m) }
	cluster.CrashPeers(members[3:4])
	n.WaitUntil(3*time.Minute, func() bool { return n.HasMembership(func(s group.Status) bool { return s.State == "frozen" }) })
	n.RunFor(2 * time.Second)
	// Ten complete members remain, and the quorum is 11.
	cluster.CrashPeers(members[4:6])
	require.Less(t, n.measureRead(n.Client, 10*time.Minute), promisedLatency)
	n.IsWithheld = nil
	n.delayCopies(spares, 0)
	n.WaitUntilHealthy(15 * time.Minute)
	n.RequireAllSaved()
}

func TestNewcomersCopyInTheBackgroundOnlyWhileTheirGroupHasSlack(t *testing.T) {
	slowtest.Skip(t)
	for crashCount, isExpected := range map[int]bool{3: true, 5: false} {
		t.Run(fmt.Sprint(crashCount, " newcomers"), func(t *testing.T) {
			n := startNetwork(t, 32, 16, 0, cluster.DisableResizes, cluster.DisableRotation)
			config := n.WaitUntilHealthy(time.Second)[0]
			members, spares := n.ListMembers(config), n.ListSparePeers(config)
			n.StoreRecords(members, 300, 100)
			n.RunFor(time.Minute)
			var backgroundFlags []bool
			n.GetCallDelay = func(peer *testPeer, m message.Message) time.Duration {
				request, isFetch := m.(*message.RecordBatchRequest)
				switch {
				case !isFetch || !request.Bulk:
				case peer.VotesPartially():
					backgroundFlags = append(backgroundFlags, request.IsBackground)
				case slices.Contains(spares, peer):
					return 30 * time.Second
				}
				return 0
			}
			cluster.CrashPeers(members[:crashCount])
			n.RunFor(3 * time.Minute)
			n.WaitUntilHealthy(time.Minute)
			require.Equal(t, []bool{isExpected}, slices.Compact(backgroundFlags))
		})
	}
}

func TestNewcomerLeavesTheBackgroundOnceTheNextEpochIsPending(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes, cluster.DisableRotation)
	config := n.WaitUntilHealthy(time.Second)[0]
	members, spares := n.ListMembers(config), n.ListSparePeers(config)
	n.StoreRecords(members, 3000, 100)
	n.RunFor(time.Minute)
	var urgentRequestCount int
	n.GetCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		request, isFetch := m.(*message.RecordBatchRequest)
		if !isFetch || !request.Bulk || !slices.Contains(spares, peer) {
			return 0
		}
		if !request.IsBackground {
			urgentRequestCount++
		}
		return 20 * time.Second
	}
	cluster.CrashPeers(members[:1])
	n.WaitUntil(3*time.Minute, func() bool { return slices.ContainsFunc(spares, (*testPeer).VotesPartially) })
	n.RunFor(30 * time.Second)
	require.Zero(t, urgentRequestCount)

	cluster.CrashPeers(members[1:2])
	n.WaitUntil(3*time.Minute, func() bool { return urgentRequestCount > 0 })
	require.False(t, n.HasMembership(func(s group.Status) bool { return s.Config.Epoch > config.Epoch+1 }), "the next epoch is not decided yet")
}
