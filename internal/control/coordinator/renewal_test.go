package coordinator_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// startWithoutRotation returns one group that keeps its size, and gets no scheduled list after its first.
func startWithoutRotation(t *testing.T, options cluster.Options) *cluster.Cluster {
	slowtest.Skip(t)
	options.AdjustTiming = []func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation}
	c := cluster.Start(t, options)
	c.Parameters.MinGroupSize = options.GroupSize
	c.RunFor(time.Minute)
	return c
}

// addEligiblePeers starts count peers, and waits until their probation has ended.
func addEligiblePeers(c *cluster.Cluster, count int) {
	c.AddPeers(count)
	c.RunFor(c.Parameters.Timing.Probation + 5*time.Second)
}

func TestRollingReplacementOfAllPeersKeepsTheGroup(t *testing.T) {
	for name, test := range map[string]struct {
		peerCount, supervisorCount int
		isCrash                    bool
	}{
		"exits":                    {16, 1, false},
		"crashes":                  {16, 1, true},
		"crashes of a full list":   {60, 1, true},
		"exits with three signers": {16, 3, false},
		"crashes with shards":      {24, 6, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithoutRotation(t, cluster.Options{PeerCount: test.peerCount, GroupSize: 8, SupervisorCount: test.supervisorCount})
			config := c.WaitUntilHealthy(time.Minute)[0]
			spares, members := c.ListSparePeers(config), c.ListMembers(config)
			addEligiblePeers(c, 16)
			stopPeers := c.StopPeers
			if test.isCrash {
				stopPeers = cluster.CrashPeers
			}
			stopPeers(spares)
			for _, member := range members {
				c.RunFor(30 * time.Second)
				stopPeers([]*cluster.Peer{member})
			}
			c.WaitUntilHealthy(3 * time.Minute)
			c.RequireAllSaved()
		})
	}
}

func TestListOfAnotherSupervisorIsRenewedWhenItsPeersLeave(t *testing.T) {
	c := startWithoutRotation(t, cluster.Options{PeerCount: 24, GroupSize: 8, SupervisorCount: 3})
	config := c.WaitUntilHealthy(time.Minute)[0]
	signerIndex := c.Parameters.FindSupervisor(c.Parameters.RankSigners(config.Prefix)[0].ID)
	if signerIndex == 0 {
		c.SupervisorHost.Kill()
	} else {
		c.ExtraSupervisors[signerIndex-1].Host.Kill()
	}
	c.RunFor(time.Minute)
	config = c.WaitUntilHealthy(time.Minute)[0]
	spares := c.ListSparePeers(config)
	addEligiblePeers(c, 16)
	c.StopPeers(append(spares, c.ListMembers(config)[:2]...))
	c.WaitUntilHealthy(3 * time.Minute)
}

func TestUnusedListThatCannotFillTheGroupDelaysNoOther(t *testing.T) {
	c := startWithoutRotation(t, cluster.Options{PeerCount: 16, GroupSize: 16})
	cluster.CrashPeers(c.Peers[:7])
	c.AddPeers(1)
	c.RunFor(15 * time.Second)
	addEligiblePeers(c, 6)
	c.WaitUntilHealthy(45 * time.Second)
	c.RequireAllSaved()
}

func TestMinorityOfTheCandidatesCausesNoRenewal(t *testing.T) {
	c := startWithoutRotation(t, cluster.Options{PeerCount: 48, GroupSize: 8})
	spares := c.ListSparePeers(c.WaitUntilHealthy(time.Minute)...)
	addEligiblePeers(c, 16)
	listCount := c.Supervisor.Status().Counters.Lists
	c.StopPeers(spares[:8])
	cluster.CrashPeers(spares[8:16])
	c.RunFor(5 * time.Minute)
	require.Equal(t, listCount, c.Supervisor.Status().Counters.Lists)
}

func TestSupervisorThatReachesNoMajorityOfTheMembersRenewsNoList(t *testing.T) {
	c := startWithoutRotation(t, cluster.Options{PeerCount: 24, GroupSize: 8})
	config := c.WaitUntilHealthy(time.Minute)[0]
	hidden := cluster.CollectAddresses(append(c.ListSparePeers(config), c.ListMembers(config)[:4]...))
	addEligiblePeers(c, 32)
	listCount := c.Supervisor.Status().Counters.Lists
	c.DropPackets(func(from, to netip.AddrPort) bool { return hidden[from] != hidden[to] })
	c.RunFor(2 * time.Minute)
	require.Equal(t, listCount, c.Supervisor.Status().Counters.Lists)
}

func TestRestartedSupervisorSignsListsForARingWithManySlotsForEachPeer(t *testing.T) {
	slowtest.Skip(t)
	c := cluster.Start(t, cluster.Options{PeerCount: 4, GroupSize: 4, Depth: 4, AdjustTiming: []func(*ring.Timing){cluster.DisableResizes}})
	c.RunFor(time.Minute)
	c.RestartSupervisor()
	c.AddPeers(1)
	c.RunFor(c.Parameters.Timing.Lease)
	cluster.CrashPeers(c.Peers[:1])
	c.WaitUntilHealthy(5 * time.Minute)
}
