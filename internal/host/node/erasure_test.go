package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestMinorityOfFastClocksErasesNothing(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.putExpiring("live", 24*time.Hour)
	var fastAddresses []netip.AddrPort
	for _, peer := range n.Peers[:3] {
		peer.Host.SetClockOffset(clockError)
		fastAddresses = append(fastAddresses, peer.Host.Address())
	}
	// The three are most of the first quorum that answers.
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		delay := 5 * virtual.DefaultDelay
		if slices.Contains(fastAddresses, sender.Address()) {
			delay = virtual.DefaultDelay
		}
		n.Deliver(delay, packet)
	})
	n.RunFor(3 * n.Parameters.Timing.ListInterval)
	for _, peer := range n.Peers {
		held, err := peer.Groups.Store().Get(cluster.DeriveKey("live"))
		require.NoError(t, err)
		require.False(t, held.Pruned, "peer %d erased a live value", peer.Index)
	}
	n.requireErased("live", false)
}

func TestPeerWithFastClockTakesOverNoLiveRecordWithoutItsValue(t *testing.T) {
	n := startNetwork(t, 4, 5, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.putExpiring("live", 24*time.Hour)
	pruned, sources := n.Get("live").Record.Prune(), n.WaitUntilHealthy(time.Minute)[0]
	n.AddPeers(1)
	n.Peers[4].Host.SetClockOffset(clockError)
	n.RunFor(time.Second)
	require.False(t, n.Peers[4].Groups.AcceptRecord(pruned, sources, 0), "before the first measurement")
	n.RunFor(time.Second)
	require.False(t, n.Peers[4].Groups.AcceptRecord(pruned, sources, 1), "after a measurement, from half of the sources")
	n.Peers[0].Host.SetClockOffset(clockError)
	require.False(t, n.Peers[0].Groups.AcceptRecord(pruned, sources, 0), "after a step of the clock")
}

// startAfterFastClocks returns a network in which all clocks were a year fast for intervalCount list intervals.
func startAfterFastClocks(t *testing.T, intervalCount int) *testNetwork {
	n := startNetwork(t, 7, 8, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	for index := range 100 {
		n.putExpiring(fmt.Sprint("erased", index), 24*time.Hour)
	}
	// The members measure the right time once.
	n.RunFor(n.Parameters.Timing.ListInterval)
	runWithOffset := func(offset, duration time.Duration) {
		for _, peer := range n.Peers {
			peer.Host.SetClockOffset(offset)
		}
		n.putExpiring("latest", 24*time.Hour)
		n.RunFor(duration)
	}
	runWithOffset(clockError, time.Duration(intervalCount)*n.Parameters.Timing.ListInterval)
	runWithOffset(0, 2*n.Parameters.Timing.ListInterval)
	n.requireErased("latest", false)
	return n
}

func TestRangeWorksAfterAllClocksWereFast(t *testing.T) {
	slowtest.Skip(t)
	n := startAfterFastClocks(t, 2)
	n.requireErased("erased0", false)
	n.requireNewMemberAndWrite()
}

func TestKnownBugClocksThatStayFastEraseLiveValues(t *testing.T) {
	slowtest.Skip(t)
	n := startAfterFastClocks(t, 18)
	err := n.Get("erased0").Err
	knownbug.ExpectFailure(t, "unavailable", func(t require.TestingT) { require.NoError(t, err) }, n.requireNewMemberAndWrite)
}

func (n *testNetwork) runWithClockOffset(offset, duration time.Duration) {
	for _, peer := range n.Peers {
		peer.Host.SetClockOffset(offset)
	}
	n.RunFor(duration)
}

// The step lasts for 14 of the hold's 16 list intervals, in which spare peers take over the slots. The control has no step.
func TestRotationDuringAStepOfAllClocksErasesNoLiveValue(t *testing.T) {
	slowtest.Skip(t)
	for name, offset := range map[string]time.Duration{"step": clockError, "control": 0} {
		t.Run(name, func(t *testing.T) {
			const interval = 4 * time.Minute
			n := startNetwork(t, 40, 4, 0, cluster.DisableResizes, func(timing *ring.Timing) { timing.ListInterval = interval })
			n.putExpiring("live", 24*time.Hour)
			n.runWithClockOffset(0, 2*interval)
			n.runWithClockOffset(offset, 14*interval)
			n.runWithClockOffset(0, 16*interval)
			n.WaitUntilHealthy(interval)
			n.requireErased("live", false)
			n.RequireAllSaved()
		})
	}
}

func (n *testNetwork) requireNewMemberAndWrite() {
	n.AddPeers(1)
	n.WaitUntilHealthy(n.Parameters.Timing.ListInterval+time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 8 })
	n.putExpiring("erased0", time.Hour)
	n.requireErased("erased0", false)
}

func TestMemberWithSlowClockCatchesUpOnErasedValuesWithoutAQuorum(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.SupervisorHost.Kill()
	cluster.CrashPeers(n.Peers[3:])
	n.putExpiring("short", time.Second)
	n.RunFor(n.Parameters.Timing.ListInterval)
	n.requireErased("short", true)
	cluster.CrashPeers(n.Peers[2:3])
	n.RestartPeers(n.Peers[3:])
	n.Peers[3].Host.SetClockOffset(-clockError)
	n.RunFor(30 * time.Second)
	n.RequireAllSaved()
}
