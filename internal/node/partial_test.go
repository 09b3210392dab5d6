package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func (p *testPeer) votesPartially() bool {
	membership, found := p.Groups.SelectMembership(deriveKey(buildName(0)), ring.Ref{})
	return found && membership.IsPartial
}

// delayCopies holds back the requests of peers for records until duration has passed.
func (n *testNetwork) delayCopies(peers []*testPeer, duration time.Duration) {
	resumeAt := n.Now() + duration
	n.getCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if _, isFetch := m.(*message.RecordBatchRequest); isFetch && slices.Contains(peers, peer) {
			return max(resumeAt-n.Now(), 0)
		}
		return 0
	}
}

// recoverWithoutCopies crashes 7 of 16 members of a large range, and runs for a minute in which no copy ends.
func recoverWithoutCopies(t *testing.T) (n *testNetwork, newcomers []*testPeer) {
	n = startNetwork(t, 40, 16, 0, disableResizes)
	config := n.waitUntilHealthy(time.Second)[0]
	members, spares := n.listMembers(config), n.listSparePeers(config)
	n.storeRecords(members, 1700, 4000)
	// Most real candidates have restarted at some time.
	crashPeers(spares)
	n.restartPeers(spares)
	n.RunFor(time.Minute)
	n.delayCopies(spares, 80*time.Second)
	crashPeers(members[:7])
	n.RunFor(time.Minute)
	newcomers = slices.DeleteFunc(slices.Clone(spares), func(peer *testPeer) bool { return !peer.votesPartially() })
	n.serveFor(time.Second)
	require.Len(t, newcomers, 7)
	return n, newcomers
}

func TestRecoveredRangeServesBeforeAnyCopyEnds(t *testing.T) {
	n, _ := recoverWithoutCopies(t)
	n.requireAllSaved()
	n.waitUntilHealthy(5 * time.Minute)
	n.requireAllSaved()
}

func TestNextRecoveryKeepsPartiallyAcknowledgedWrites(t *testing.T) {
	n, newcomers := recoverWithoutCopies(t)
	generation := n.findMaxGeneration()
	crashPeers(newcomers)
	require.Greater(t, n.waitUntilHealthy(10 * time.Minute)[0].Generation, generation)
	n.requireAllSaved()
}

func TestRestartedNewcomerGivesNoPartialVote(t *testing.T) {
	n, newcomers := recoverWithoutCopies(t)
	restarted := newcomers[:2]
	restoreFiles := backUpPeers(restarted[:1])
	n.writeAll()
	crashPeers(restarted)
	restoreFiles()
	n.restartPeers(restarted)
	require.False(t, n.RunUntil(5*time.Second, func() bool { return slices.ContainsFunc(restarted, (*testPeer).votesPartially) }))
	n.requireAllSaved()
}

// One survivor has missed the latest writes, so it must fetch those from the others.
func TestRestartedSurvivorsCatchUpFromPartialVoters(t *testing.T) {
	n, newcomers := recoverWithoutCopies(t)
	n.delayCopies(newcomers, 10*time.Minute)
	survivors := slices.DeleteFunc(n.listMembers(n.client.Router.Routes()[0].Config()), (*testPeer).votesPartially)
	restarted := survivors[:5]
	crashPeers(restarted[:1])
	n.writeAll()
	crashPeers(restarted[1:])
	n.restartPeers(restarted)
	isCatchingUp := func(peer *testPeer) bool {
		_, isVoting := peer.Groups.SelectMembership(deriveKey(buildName(0)), ring.Ref{})
		return !isVoting
	}
	require.True(t, n.RunUntil(30*time.Second, func() bool { return !slices.ContainsFunc(restarted, isCatchingUp) }))
	for name, value := range n.saved {
		stored, err := restarted[0].Groups.Store().Get(deriveKey(name))
		require.NoError(t, err)
		require.Equal(t, value, string(stored.Value))
	}
	require.True(t, slices.ContainsFunc(newcomers, (*testPeer).votesPartially))
	n.requireAllSaved()
}

// A restarted newcomer may have lost acknowledgements, and gets them back only with its copy.
func TestKnownBugRestartedNewcomersOfARecoveryStopLookups(t *testing.T) {
	n, newcomers := recoverWithoutCopies(t)
	n.delayCopies(newcomers, 2*time.Minute)
	crashPeers(newcomers)
	n.restartPeers(newcomers)
	expectSlowRead(t, n.measureRead(n.client, 10*time.Minute))
}

// Five survivors and seven newcomers keep running, but only complete voters end the wait of a restarted member.
func TestKnownBugRestartedSurvivorsRefuseWritesUntilTheSupervisorOrACopyEndsTheirWait(t *testing.T) {
	n, newcomers := recoverWithoutCopies(t)
	n.delayCopies(newcomers, 10*time.Minute)
	n.supervisorHost.Kill()
	survivors := slices.DeleteFunc(n.listMembers(n.client.Router.Routes()[0].Config()), (*testPeer).votesPartially)
	crashPeers(survivors[:4])
	n.restartPeers(survivors[:4])
	n.RunFor(30 * time.Second)
	n.requireAllSaved()
	err := n.put("new")
	knownbug.ExpectFailure(t, "usable votes", func(t require.TestingT) { require.NoError(t, err) })
	n.restartSupervisor()
	n.RunFor(30 * time.Second)
	n.writeAll()
}

// The new member's acknowledgement completes the quorum of each write, while its copy is delayed.
func TestLateMemberOfAnOrdinaryHandoffVotesPartially(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, disableResizes, disableRotation)
	config := n.waitUntilHealthy(time.Second)[0]
	members, spares := n.listMembers(config), n.listSparePeers(config)
	n.RunFor(time.Minute)
	n.delayCopies(spares, 3*time.Minute)
	crashPeers(members[:1])
	require.True(t, n.RunUntil(3*time.Minute, func() bool { return slices.ContainsFunc(spares, (*testPeer).votesPartially) }))
	crashPeers(members[1:6])
	n.writeAll()
	n.requireAllSaved()
	require.True(t, slices.ContainsFunc(spares, (*testPeer).votesPartially))
	n.waitUntilHealthy(5 * time.Minute)
	n.requireAllSaved()
}
