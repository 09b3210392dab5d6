package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// The request of the majority reaches the supervisor only after the partition, while the paths to its signers are slow.
func TestRequestFromAHealedPartitionGetsNoOrder(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 80, 16, 2, cluster.DisableResizes)
	n.RunFor(time.Minute)
	stalled := n.WaitUntilHealthy(time.Second)[3]
	isOutside := map[netip.AddrPort]bool{}
	for _, peer := range n.ListMembers(stalled)[:10] {
		isOutside[peer.Host.Address()] = true
	}
	for _, peer := range n.ListSparePeers(n.WaitUntilHealthy(time.Second)...) {
		isOutside[peer.Host.Address()] = true
	}
	healAt := n.Now() + time.Minute
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		switch {
		case isOutside[sender.Address()] == isOutside[packet.To]:
			n.Deliver(virtual.DefaultDelay, packet)
		case n.Now() >= healAt:
			n.Deliver(400*time.Millisecond, packet)
		}
	})
	n.RunFor(3 * time.Minute)
	require.Zero(t, n.FindMaxGeneration())
}

func TestArbiterOrdersOnlyForARequestThatFollowsItsPartition(t *testing.T) {
	slowtest.Skip(t)
	for delay, expectsOrder := range map[time.Duration]bool{0: false, 30 * time.Second: true} {
		t.Run(delay.String(), func(t *testing.T) { require.Equal(t, expectsOrder, isOrderedAfterPartition(t, delay)) })
	}
}

// isOrderedAfterPartition sends one request to an arbiter, delay after the end of its partition.
func isOrderedAfterPartition(t *testing.T, delay time.Duration) bool {
	n, configs := startDisjointGroups(t, 1)
	n.SupervisorHost.Kill()
	isOutside := map[netip.AddrPort]bool{}
	for _, member := range configs[1].Members[:3] {
		isOutside[member.Address] = true
	}
	healAt := n.Now() + 55*time.Second
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if n.Now() >= healAt || isOutside[sender.Address()] == isOutside[packet.To] {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	n.RunFor(healAt + delay - n.Now())
	request := n.SignRequest(configs[0], cluster.BuildRecovery(configs[0]))
	for slot := range configs[1].Members {
		n.Client.Transport.Send(configs[1].Contact(slot), request)
	}
	n.RunFor(2 * time.Minute)
	return n.HasMembership(func(status group.Status) bool { return status.Config.Order != nil })
}
