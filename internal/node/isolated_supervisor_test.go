package node_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
)

func TestSupervisorThatReachesFewMembersDoesNotShrinkTheirGroup(t *testing.T) {
	for _, reachedCount := range []int{1, 3, 6} {
		t.Run(fmt.Sprint(reachedCount, " reached"), func(t *testing.T) {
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
			require.Equal(t, 10, n.waitUntilHealthy(20 * time.Minute)[0].Size())
			n.requireAllSaved()
		})
	}
}
