package node_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// measureSizeAfterIsolation returns the size of a group of 10 that loses a member while the supervisor reaches only reachedCount.
func measureSizeAfterIsolation(t *testing.T, reachedCount int) int {
	n := startNetwork(t, 18, 10, 0, shortenLeases, func(timing *ring.Timing) { timing.ListInterval = 10 * time.Minute })
	members := n.listMembers(n.waitUntilHealthy(time.Minute)[0])
	isReached, supervisor := collectAddresses(members[:reachedCount]), n.supervisorHost.Address()
	n.dropPackets(func(from, to netip.AddrPort) bool {
		return from == supervisor && !isReached[to] || to == supervisor && !isReached[from]
	})
	n.RunFor(20 * time.Minute)
	config := n.waitUntilHealthy(time.Minute)[0]
	for _, member := range n.listMembers(config) {
		if !isReached[member.host.Address()] {
			crashPeers([]*testPeer{member})
			break
		}
	}
	size := n.waitUntilHealthy(20 * time.Minute)[0].Size()
	n.requireAllSaved()
	return size
}

func TestSupervisorThatReachesFewMembersDoesNotShrinkTheirGroup(t *testing.T) {
	for _, reachedCount := range []int{1, 3, 6} {
		t.Run(fmt.Sprint(reachedCount, " reached"), func(t *testing.T) { require.Equal(t, 10, measureSizeAfterIsolation(t, reachedCount)) })
	}
}

func TestSupervisorThatReachesAQuorumDoesNotShrinkItsGroup(t *testing.T) {
	size := measureSizeAfterIsolation(t, 7)
	knownbug.ExpectFailure(t, "has shrunk", func(t require.TestingT) { require.GreaterOrEqual(t, size, 10, "the group has shrunk") })
}
