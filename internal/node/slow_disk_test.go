package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestRotationOnVerySlowDisksNeedsNoRecovery(t *testing.T) {
	for _, commitDuration := range []time.Duration{4 * time.Second, 8 * time.Second, 16 * time.Second} {
		t.Run(commitDuration.String(), func(t *testing.T) {
			n := startNetwork(t, 11, 7, 0, disableResizes, func(timing *ring.Timing) { timing.ListInterval = time.Minute })
			first := n.waitUntilHealthy(time.Minute)[0]
			for _, peer := range n.peers {
				peer.disk.SyncDelay = commitDuration
			}
			for deadline := n.Now() + 15*time.Minute; n.Now() < deadline; n.RunFor(2 * time.Second) {
				require.NoError(t, n.get(buildName(0)).Err, "at %s", n.Now())
			}
			require.Zero(t, n.findMaxGeneration())
			require.Greater(t, n.client.Router.Routes()[0].Config().Epoch, first.Epoch+1)
		})
	}
}

// The members with fast disks are a majority, which could request a recovery, but no quorum. The longer commit outlasts the timeout of a stall.
func TestRotationBesideASlowMinorityOfDisksNeedsNoRecovery(t *testing.T) {
	for _, commitDuration := range []time.Duration{16 * time.Second, 28 * time.Second} {
		t.Run(commitDuration.String(), func(t *testing.T) {
			n := startNetwork(t, 24, 16, 0, disableResizes, func(timing *ring.Timing) { timing.ListInterval = time.Minute })
			first := n.waitUntilHealthy(time.Minute)[0]
			for _, peer := range n.listMembers(first)[:7] {
				peer.disk.SyncDelay = commitDuration
			}
			for deadline := n.Now() + 10*time.Minute; n.Now() < deadline; n.RunFor(2 * time.Second) {
				require.NoError(t, n.get(buildName(0)).Err, "at %s", n.Now())
			}
			require.Zero(t, n.findMaxGeneration())
			require.Greater(t, n.client.Router.Routes()[0].Config().Epoch, first.Epoch)
		})
	}
}

// Only more than f members can extend the timeouts, because colluders could claim slow disks.
func TestFewSlowDisksBesideDeadMembersNeedNoRecovery(t *testing.T) {
	n := startNetwork(t, 24, 16, 0, disableResizes, func(timing *ring.Timing) { timing.ListInterval = time.Minute })
	members := n.listMembers(n.waitUntilHealthy(time.Minute)[0])
	for _, peer := range members[:4] {
		peer.disk.SyncDelay = 28 * time.Second
	}
	crashPeers(members[4:7])
	n.RunFor(10 * time.Minute)
	n.requireAllSaved()
	generation := n.findMaxGeneration()
	knownbug.ExpectFailure(t, "number of recoveries", func(t require.TestingT) { require.Zero(t, generation, "number of recoveries") })
}

// No precommit arrives in the first agreement after the disks have recovered.
func TestDisksThatAreFastAgainDelayNoRecovery(t *testing.T) {
	n, members := startGroupOf16(t)
	crashPeers(members[:1])
	slow, usualDelay := members[1:8], members[1].disk.SyncDelay
	for _, peer := range slow {
		peer.disk.SyncDelay = 28 * time.Second
	}
	n.waitUntilHealthy(10 * time.Minute)
	for _, peer := range slow {
		peer.disk.SyncDelay = usualDelay
	}
	n.RunFor(30 * time.Second)
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		_, isPull := m.(*message.Pull)
		return isPull || findStatement(m, ring.ClaimPrecommit) != nil
	}
	crashPeers(members[8:9])
	require.True(t, n.RunUntil(2*time.Minute, func() bool {
		return slices.ContainsFunc(members[15].Groups.Statuses(), func(status group.Status) bool { return status.Stalled })
	}))
}

func TestDiskThatIsFastAgainIsReportedToEveryGroupOfThePeer(t *testing.T) {
	n := startNetwork(t, 12, 7, 1, disableResizes)
	configs := n.waitUntilHealthy(time.Minute)
	listExclusiveMembers := func(index int) []*testPeer {
		return slices.DeleteFunc(n.listMembers(configs[index]), func(peer *testPeer) bool { return configs[1-index].FindSlot(peer.key.ID()) >= 0 })
	}
	shared := slices.DeleteFunc(n.listMembers(configs[0]), func(peer *testPeer) bool { return configs[1].FindSlot(peer.key.ID()) < 0 })[0]
	usualDelay := shared.disk.SyncDelay
	shared.disk.SyncDelay = 16 * time.Second
	crashPeers(listExclusiveMembers(0)[:1])
	configs = n.waitUntilHealthy(5 * time.Minute)
	n.RunFor(time.Minute)

	shared.disk.SyncDelay = usualDelay
	withdrawalCount := 0
	n.isWithheld = func(sender *testPeer, m message.Message) bool {
		if report, isReport := m.(*message.SlowDisk); isReport && sender == shared && report.DelayMillis < 1000 {
			withdrawalCount++
		}
		return false
	}
	otherMemberCount := configs[1].Size() - 1 + len(listExclusiveMembers(0))
	crashPeers(listExclusiveMembers(1)[:1])
	n.waitUntilHealthy(5 * time.Minute)
	require.GreaterOrEqual(t, withdrawalCount, otherMemberCount)
}
