package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestMinorityOfFastClocksErasesNothing(t *testing.T) {
	n := startNetwork(t, 7, 7, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.putExpiring("live", 24*time.Hour)
	var fastAddresses []netip.AddrPort
	for _, peer := range n.peers[:3] {
		peer.host.SetClockOffset(clockError)
		fastAddresses = append(fastAddresses, peer.host.Address())
	}
	// The three are most of the first quorum that answers.
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		delay := 5 * virtual.DefaultDelay
		if slices.Contains(fastAddresses, sender.Address()) {
			delay = virtual.DefaultDelay
		}
		n.Deliver(delay, packet)
	})
	n.RunFor(3 * n.parameters.Timing.ListInterval)
	for _, peer := range n.peers {
		held, err := peer.Groups.Store().Get(deriveKey("live"))
		require.NoError(t, err)
		require.False(t, held.Pruned, "peer %d erased a live value", peer.index)
	}
	n.requireErased("live", false)
}

func TestPeerWithFastClockTakesOverNoLiveRecordWithoutItsValue(t *testing.T) {
	n := startNetwork(t, 4, 5, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.putExpiring("live", 24*time.Hour)
	pruned, sources := n.get("live").Record.Prune(), n.waitUntilHealthy(time.Minute)[0]
	n.addPeers(1)
	n.peers[4].host.SetClockOffset(clockError)
	n.RunFor(time.Second)
	require.False(t, n.peers[4].Groups.AcceptRecord(pruned, sources, 0), "before the first measurement")
	n.RunFor(time.Second)
	require.False(t, n.peers[4].Groups.AcceptRecord(pruned, sources, 1), "after a measurement, from half of the sources")
	n.peers[0].host.SetClockOffset(clockError)
	require.False(t, n.peers[0].Groups.AcceptRecord(pruned, sources, 0), "after a step of the clock")
}

func TestRangeWorksAfterAllClocksWereFast(t *testing.T) {
	n := startNetwork(t, 7, 8, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	for index := range 100 {
		n.putExpiring(fmt.Sprint("erased", index), 24*time.Hour)
	}
	for _, offset := range []time.Duration{clockError, 0} {
		for _, peer := range n.peers {
			peer.host.SetClockOffset(offset)
		}
		n.putExpiring("latest", 24*time.Hour)
		n.RunFor(2 * n.parameters.Timing.ListInterval)
	}
	n.requireErased("latest", false)
	require.ErrorIs(t, n.get("erased0").Err, lookup.ErrUnavailable, "a value that has not expired is lost")
	n.addPeers(1)
	n.waitUntilHealthy(n.parameters.Timing.ListInterval+time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 8 })
	n.putExpiring("erased0", time.Hour)
	n.requireErased("erased0", false)
}

func TestMemberWithSlowClockCatchesUpOnErasedValuesWithoutAQuorum(t *testing.T) {
	n := startNetwork(t, 4, 4, 0, func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute })
	n.supervisorHost.Kill()
	crashPeers(n.peers[3:])
	n.putExpiring("short", time.Second)
	n.RunFor(n.parameters.Timing.ListInterval)
	n.requireErased("short", true)
	crashPeers(n.peers[2:3])
	n.restartPeers(n.peers[3:])
	n.peers[3].host.SetClockOffset(-clockError)
	n.RunFor(30 * time.Second)
	n.requireAllSaved()
}
