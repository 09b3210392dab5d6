package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestRotationOnVerySlowDisksNeedsNoRecovery(t *testing.T) {
	slowtest.Skip(t)
	for _, commitDuration := range []time.Duration{4 * time.Second, 8 * time.Second, 16 * time.Second} {
		t.Run(commitDuration.String(), func(t *testing.T) {
			n := startNetwork(t, 11, 7, 0, cluster.DisableResizes, func(timing *ring.Timing) { timing.ListInterval = time.Minute })
			first := n.WaitUntilHealthy(time.Minute)[0]
			for _, peer := range n.Peers {
				peer.Disk.SyncDelay = commitDuration
			}
			for deadline := n.Now() + 15*time.Minute; n.Now() < deadline; n.RunFor(2 * time.Second) {
				require.NoError(t, n.Get(cluster.BuildName(0)).Err, "at %s", n.Now())
			}
			require.Zero(t, n.FindMaxGeneration())
			require.Greater(t, n.Client.Router.Routes()[0].Config().Epoch, first.Epoch+1)
		})
	}
}

// The members with fast disks are a majority, which could request a recovery, but no quorum. The longer commit outlasts the timeout of a stall.
func TestRotationBesideASlowMinorityOfDisksNeedsNoRecovery(t *testing.T) {
	slowtest.Skip(t)
	for _, commitDuration := range []time.Duration{16 * time.Second, 28 * time.Second} {
		t.Run(commitDuration.String(), func(t *testing.T) {
			n := startNetwork(t, 24, 16, 0, cluster.DisableResizes, func(timing *ring.Timing) { timing.ListInterval = time.Minute })
			first := n.WaitUntilHealthy(time.Minute)[0]
			for _, peer := range n.ListMembers(first)[:7] {
				peer.Disk.SyncDelay = commitDuration
			}
			for deadline := n.Now() + 10*time.Minute; n.Now() < deadline; n.RunFor(2 * time.Second) {
				require.NoError(t, n.Get(cluster.BuildName(0)).Err, "at %s", n.Now())
			}
			require.Zero(t, n.FindMaxGeneration())
			require.Greater(t, n.Client.Router.Routes()[0].Config().Epoch, first.Epoch)
		})
	}
}

// Only more than f members can extend the timeouts, because colluders could claim slow disks.
func TestFewSlowDisksBesideDeadMembersNeedNoRecovery(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 24, 16, 0, cluster.DisableResizes, func(timing *ring.Timing) { timing.ListInterval = time.Minute })
	members := n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])
	for _, peer := range members[:4] {
		peer.Disk.SyncDelay = 28 * time.Second
	}
	cluster.CrashPeers(members[4:7])
	n.RunFor(10 * time.Minute)
	n.RequireAllSaved()
	knownbug.ExpectMiss(t, "number of recoveries", n.FindMaxGeneration(), 0, 2)
}

// No precommit arrives in the first agreement after the disks have recovered.
func TestDisksThatAreFastAgainDelayNoRecovery(t *testing.T) {
	n, members := startGroupOf16(t)
	cluster.CrashPeers(members[:1])
	slow, defaultDelay := members[1:8], members[1].Disk.SyncDelay
	for _, peer := range slow {
		peer.Disk.SyncDelay = 28 * time.Second
	}
	n.WaitUntilHealthy(10 * time.Minute)
	for _, peer := range slow {
		peer.Disk.SyncDelay = defaultDelay
	}
	n.RunFor(30 * time.Second)
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isPull := m.(*message.Pull)
		return isPull || cluster.FindStatement(m, ring.ClaimPrecommit) != nil
	}
	cluster.CrashPeers(members[8:9])
	require.True(t, n.RunUntil(2*time.Minute, func() bool { return n.FindMaxGeneration() > 0 }))
}

func TestDiskThatIsFastAgainIsReportedToEveryGroupOfThePeer(t *testing.T) {
	n := startNetwork(t, 12, 7, 1, cluster.DisableResizes)
	configs := n.WaitUntilHealthy(time.Minute)
	listExclusiveMembers := func(index int) []*testPeer {
		return slices.DeleteFunc(n.ListMembers(configs[index]), func(peer *testPeer) bool { return configs[1-index].FindSlot(peer.Key.ID()) >= 0 })
	}
	shared := slices.DeleteFunc(n.ListMembers(configs[0]), func(peer *testPeer) bool { return configs[1].FindSlot(peer.Key.ID()) < 0 })[0]
	defaultDelay := shared.Disk.SyncDelay
	shared.Disk.SyncDelay = 16 * time.Second
	cluster.CrashPeers(listExclusiveMembers(0)[:1])
	configs = n.WaitUntilHealthy(5 * time.Minute)
	n.RunFor(time.Minute)

	shared.Disk.SyncDelay = defaultDelay
	withdrawalCount := 0
	n.IsWithheld = func(sender *testPeer, m message.Message) bool {
		if report, isReport := m.(*message.SlowDisk); isReport && sender == shared && report.DelayMillis < 1000 {
			withdrawalCount++
		}
		return false
	}
	otherMemberCount := configs[1].Size() - 1 + len(listExclusiveMembers(0))
	cluster.CrashPeers(listExclusiveMembers(1)[:1])
	n.WaitUntilHealthy(5 * time.Minute)
	require.GreaterOrEqual(t, withdrawalCount, otherMemberCount)
}
