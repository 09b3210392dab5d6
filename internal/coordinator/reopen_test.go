package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/virtual"
)

func (c *testNetwork) reopenRange(prefix keyspace.Prefix) (ring.Ref, error) {
	return c.runAction(func(prefix keyspace.Prefix, onDone func(ring.Ref, error)) { c.Supervisor.Reopen(prefix, onDone) }, prefix)
}

// recoverFromFewest recovers the only range of a ring with groups of 8.
func (c *testNetwork) recoverFromFewest() error {
	_, err := c.runAction(func(prefix keyspace.Prefix, onDone func(ring.Ref, error)) { c.Supervisor.Recover(prefix, 3, onDone) }, keyspace.Prefix{})
	return err
}

func (c *testNetwork) requireReopeningRefused() {
	c.T.Helper()
	_, err := c.reopenRange(keyspace.Prefix{})
	require.ErrorIs(c.T, err, coordinator.ErrRangeAlive)
	require.Zero(c.T, c.getFirstConfig().Era)
}

func (c *testNetwork) listFirstMembers() (members []*cluster.Peer) {
	for _, member := range c.getFirstConfig().Members {
		members = append(members, c.findPeer(member.ID))
	}
	return members
}

// startSettledRing returns one healthy group of 8, which does not split, among 24 peers.
func startSettledRing(t *testing.T) *testNetwork {
	c := newCluster(t, 24, 0)
	c.Parameters.Timing.ResizeDelay, c.Parameters.Timing.ListInterval = 24*time.Hour, time.Hour
	c.AddPeers(24)
	c.waitForRing(10*time.Second, 1, 8)
	c.waitForHealth(coordinator.HealthOK)
	return c
}

// loseMembers kills count members of the first group, and waits until the outage shows.
func (c *testNetwork) loseMembers(count int) {
	for _, member := range c.listFirstMembers()[:count] {
		c.killPeer(member)
	}
	c.waitForHealth(coordinator.HealthUnavailable)
}

// isolatePeers separates peers from all other hosts, until the returned function is called.
func (c *testNetwork) isolatePeers(peers []*cluster.Peer) (reconnect func()) {
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		isSenderIsolated := slices.ContainsFunc(peers, func(p *cluster.Peer) bool { return p.Host == sender })
		if isSenderIsolated == slices.ContainsFunc(peers, func(p *cluster.Peer) bool { return p.Host.Address() == packet.To }) {
			c.Deliver(virtual.DefaultDelay, packet)
		}
	})
	return func() { c.isolatePeers(nil) }
}

func TestReopenRefusesBeforeTheSurvivorsRequestARecovery(t *testing.T) {
	c := startSettledRing(t)
	for _, member := range c.listFirstMembers()[:5] {
		c.killPeer(member)
	}
	c.requireReopeningRefused()
	c.RunFor(time.Minute)
	require.NoError(t, c.recoverFromFewest())
	c.waitForRing(time.Minute, 1, 8)
}

func TestReopenRefusesAfterAnEarlierRecoveryFromTheFewestPromises(t *testing.T) {
	c := startSettledRing(t)
	c.loseMembers(5)
	c.RunFor(time.Minute)
	require.NoError(t, c.recoverFromFewest())
	c.waitForRing(time.Minute, 1, 8)
	c.waitForHealth(coordinator.HealthOK)
	c.loseMembers(5)
	c.RunFor(2 * time.Minute)
	c.requireReopeningRefused()
}

func TestRecoveryThatFailsTooEarlyPermitsNoReopening(t *testing.T) {
	c := startSettledRing(t)
	c.loseMembers(5)
	require.ErrorIs(t, c.recoverFromFewest(), coordinator.ErrNotStalled)
	c.requireReopeningRefused()
	c.RunFor(2 * time.Minute)
	c.requireReopeningRefused()
	require.NoError(t, c.recoverFromFewest())
}

func TestFailedRecoveryOfAServingRangePermitsNoReopening(t *testing.T) {
	c := startSettledRing(t)
	require.ErrorIs(t, c.recoverFromFewest(), coordinator.ErrNotStalled)
	c.RunFor(2 * time.Minute)
	c.requireReopeningRefused()
}

func TestMembersThatOnlyAnswerPreventNoReopening(t *testing.T) {
	for name, answerCount := range map[string]int{"fewest promises": 3, "all": 8} {
		t.Run(name, func(t *testing.T) {
			c := startSettledRing(t)
			for _, member := range c.listFirstMembers()[8-answerCount:] {
				member.SetClientOnly(true)
				member.Transport.SetHandler(func(request *rpc.Request) {
					if _, isPoll := request.Message.(*message.RecoveryStatusRequest); isPoll {
						request.Reply(&message.RecoveryStatus{})
					}
				})
			}
			c.loseMembers(8 - answerCount)
			c.RunFor(2 * time.Minute)
			c.requireReopeningRefused()
			require.ErrorIs(t, c.recoverFromFewest(), coordinator.ErrNotStalled)
			c.requireReopeningRefused()

			c.RunFor(16 * time.Minute)
			c.requireReopeningRefused()
			require.ErrorIs(t, c.recoverFromFewest(), coordinator.ErrNotStalled)
			if c.RunFor(time.Minute); answerCount == 8 {
				c.requireReopeningRefused()
				c.RunFor(20 * time.Second)
			}
			_, err := c.reopenRange(keyspace.Prefix{})
			require.NoError(t, err)
			require.NotContains(t, c.getFirstGroup().NextStep, "ring re")
			c.waitForRing(time.Minute, 1, 8)
		})
	}
}

func TestReopenRefusesARangeThatServesWithPartialVotesOfOlderBuilds(t *testing.T) {
	c := startSettledRing(t)
	for slot, member := range c.listFirstMembers() {
		isPartial := slot >= 3
		member.Transport.SetHandler(func(request *rpc.Request) {
			switch query := request.Message.(type) {
			case *message.RecoveryStatusRequest:
				request.Reply(&message.RecoveryStatus{})
			case *message.VoteProbe:
				request.Reply(&message.VoteProbeReply{CanRead: !isPartial})
			case *message.Read:
				request.Reply(&message.VoteReply{Vote: message.Vote{Status: message.VoteVersion, Ref: query.Ref, IsPartial: isPartial}})
			}
		})
	}
	c.waitForHealth(coordinator.HealthUnavailable)
	require.ErrorIs(t, c.recoverFromFewest(), coordinator.ErrNotStalled)
	c.RunFor(2 * time.Minute)
	_, err := c.reopenRange(keyspace.Prefix{})
	require.ErrorContains(t, err, "8 of 8 members vote")
}

func TestReopeningThatWaitsForTheDiskTakesNoEffectLater(t *testing.T) {
	for _, ending := range []string{"cancelled", "supervisor restarts", "members return"} {
		t.Run(ending, func(t *testing.T) {
			c := startSettledRing(t)
			reconnect := c.isolatePeers(c.listFirstMembers())
			c.RunFor(2 * time.Minute)
			c.SupervisorDisk.Capacity = 1
			var results []error
			cancel := c.Supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { results = append(results, err) })
			c.RunFor(time.Minute)
			require.Empty(t, results)

			switch ending {
			case "cancelled":
				cancel()
			case "members return":
				reconnect()
				c.RunFor(10 * time.Second)
			}
			c.SupervisorDisk.Capacity = 0
			if size := c.SupervisorDisk.Size(); ending == "supervisor restarts" {
				c.RunFor(2 * time.Second)
				require.Greater(t, c.SupervisorDisk.Size(), size)
				c.RestoreSupervisor(c.SupervisorDisk.Snapshot())
			}
			c.RunFor(2 * time.Minute)
			require.Zero(t, c.getFirstConfig().Era)
			if ending == "members return" {
				require.Len(t, results, 1)
				require.ErrorIs(t, results[0], coordinator.ErrRangeAlive)
				return
			}
			require.Empty(t, results)
			_, err := c.reopenRange(keyspace.Prefix{})
			require.NoError(t, err)
		})
	}
}

func TestReopeningIgnoresAPollThatSpansAPause(t *testing.T) {
	for name, pause := range map[string]func(*virtual.Host){"pause": (*virtual.Host).Pause, "suspend": (*virtual.Host).Suspend} {
		t.Run(name, func(t *testing.T) {
			c := startSettledRing(t)
			reconnect := c.isolatePeers(c.listFirstMembers())
			c.RunFor(2 * time.Minute)
			var result error
			c.Supervisor.Reopen(keyspace.Prefix{}, func(_ ring.Ref, err error) { result = err })
			// The last poll has sent its last retransmission.
			c.RunFor(9900 * time.Millisecond)
			pause(c.SupervisorHost)
			reconnect()
			c.RunFor(30 * time.Second)
			c.SupervisorHost.Resume()
			c.RunFor(30 * time.Second)
			require.Zero(t, c.getFirstConfig().Era)
			require.ErrorContains(t, result, "paused")
		})
	}
}

func TestRecoveryThatWaitsForTheDiskIsNotOrderedLater(t *testing.T) {
	c := startSettledRing(t)
	c.loseMembers(5)
	c.RunFor(time.Minute)
	c.SupervisorDisk.Capacity = 1
	var result error
	c.Supervisor.Recover(keyspace.Prefix{}, 3, func(_ ring.Ref, err error) { result = err })
	c.RunFor(time.Minute)
	c.SupervisorDisk.Capacity = 0
	c.RunFor(2 * time.Minute)
	require.ErrorContains(t, result, "disk is too slow")
	require.Zero(t, c.getFirstConfig().Generation)
	c.requireReopeningRefused()
	require.NoError(t, c.recoverFromFewest())
	c.waitForRing(time.Minute, 1, 8)
}

func countActiveMembers(config *ring.Config, peers []*cluster.Peer) (count int) {
	for _, p := range peers {
		if p.Groups.FindConfig(config.Ref) != nil {
			count++
		}
	}
	return count
}

func TestMembersThatReturnAfterAReopeningStop(t *testing.T) {
	for name, test := range map[string]struct {
		restartSupervisor func(*testNetwork)
		timeout           time.Duration
	}{
		"running supervisor":   {func(*testNetwork) {}, 5 * time.Second},
		"restarted supervisor": {func(c *testNetwork) { c.RestoreSupervisor(c.SupervisorDisk.Snapshot()) }, 5 * time.Second},
		"supervisor from its key": {func(c *testNetwork) {
			c.RestoreSupervisor(store.Snapshot{})
			c.RunFor(time.Minute)
		}, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSettledRing(t)
			lost, members := c.getFirstConfig(), c.listFirstMembers()
			reconnect := c.isolatePeers(members)
			c.RunFor(2 * time.Minute)
			_, err := c.reopenRange(keyspace.Prefix{})
			require.NoError(t, err)
			c.RunFor(time.Minute)
			test.restartSupervisor(c)
			require.Equal(t, 8, countActiveMembers(lost, members))
			reconnect()
			c.RunFor(test.timeout)
			require.Zero(t, countActiveMembers(lost, members))
		})
	}
}

// reopenWithDirectory replaces all peers, restores the supervisor from snapshot, and reopens the only range.
func (c *testNetwork) reopenWithDirectory(snapshot store.Snapshot) *ring.Config {
	c.killOldestPeers(len(c.Peers))
	// A supervisor that knows no group waits for 48 lists.
	c.Parameters.Timing.ListInterval = 5 * time.Second
	c.RestoreSupervisor(snapshot)
	c.AddPeers(8)
	c.WaitUntil(time.Hour, func() bool { return c.Supervisor.Status().State == coordinator.StateRunning })
	_, err := c.reopenRange(keyspace.Prefix{})
	require.NoError(c.T, err)
	return c.getFirstConfig()
}

func TestReopeningOutranksOneThatTheSupervisorHasForgotten(t *testing.T) {
	for _, directory := range []string{"key alone", "old copy"} {
		t.Run(directory, func(t *testing.T) {
			c := startSettledRing(t)
			snapshots := map[string]store.Snapshot{"old copy": c.SupervisorDisk.Snapshot()}
			c.loseMembers(8)
			c.RunFor(time.Minute)
			_, err := c.reopenRange(keyspace.Prefix{})
			require.NoError(t, err)
			c.waitForRing(time.Minute, 1, 8)
			forgotten := c.getFirstConfig()

			reopened := c.reopenWithDirectory(snapshots[directory])
			require.Greater(t, reopened.Generation, forgotten.Generation)
			require.Greater(t, reopened.Era, forgotten.Era)
		})
	}
}

func TestTwoRestoredSupervisorsReopenInDifferentErasWithinAWeek(t *testing.T) {
	c := startSettledRing(t)
	first, second := c.reopenWithDirectory(store.Snapshot{}), c.reopenWithDirectory(store.Snapshot{})
	require.Greater(t, second.Generation, first.Generation)
	knownbug.ExpectFailure(t, "the era is reused", func(t require.TestingT) {
		require.Greater(t, second.Era, first.Era, "the era is reused")
	})
}

func TestMembersThatAreCutOffDuringAReopeningStop(t *testing.T) {
	c := startSettledRing(t)
	lost, members := c.getFirstConfig(), c.listFirstMembers()
	c.isolatePeers(members)
	c.RunFor(2 * time.Minute)
	_, err := c.reopenRange(keyspace.Prefix{})
	require.NoError(t, err)
	c.RunFor(2 * time.Minute)
	knownbug.ExpectFailure(t, "the old group still has a quorum", func(t require.TestingT) {
		require.Less(t, countActiveMembers(lost, members), lost.Quorum(), "the old group still has a quorum")
	})
}
