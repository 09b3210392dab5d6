package group_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func isCopyRequest(m message.Message) bool {
	request, isBatch := m.(*message.RecordBatchRequest)
	return isBatch && request.Bulk
}

func TestManyMembersThatReturnBeforeAnyCopyEndsKeepTheirSlots(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		failedCount int
		duration    time.Duration
	}{"safe quorum": {3, 90 * time.Second}, "bare quorum": {5, 50 * time.Second}, "no quorum and busy processors": {6, 50 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 32, 16, 0, cluster.DisableResizes)
			config := n.WaitUntilHealthy(time.Second)[0]
			n.StoreRecords(n.ListMembers(config), 1700, 4000)
			n.RunFor(time.Minute)
			var requestedAt time.Duration
			n.GetCallDelay = func(_ *testPeer, m message.Message) time.Duration {
				if !isCopyRequest(m) {
					return 0
				}
				requestedAt = n.Now()
				if test.failedCount > config.FaultLimit() {
					n.RetryDelay = time.Millisecond
				}
				return 15 * time.Second
			}
			victims := n.ListMembers(config)[:test.failedCount]
			for _, peer := range victims {
				peer.Host.Pause()
			}
			n.RunFor(test.duration)
			require.NotZero(t, requestedAt, "the copies do not wait")
			for _, peer := range victims {
				peer.Host.Resume()
			}
			resumedAt := n.Now()
			n.RunFor(time.Minute)
			require.Less(t, requestedAt-resumedAt, 10*time.Second, "the copies end")
			require.Equal(t, config.Members, n.WaitUntilHealthy(time.Second)[0].Members)

			n.GetCallDelay, n.RetryDelay = nil, 0
			cluster.CrashPeers(victims)
			n.WaitUntilHealthy(2 * time.Minute)
			n.RequireAllSaved()
		})
	}
}

func TestEvenPartitionCausesNoCopyAndNoRecovery(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 120, 32, 1, cluster.DisableResizes)
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	// The supervisor is on the smaller side, with a bare majority of the first group.
	spares := n.ListSparePeers(configs...)
	isInside := map[netip.AddrPort]bool{n.SupervisorHost.Address(): true}
	for _, peer := range slices.Concat(n.ListMembers(configs[0])[:17], n.ListMembers(configs[1])[:14], spares[:len(spares)/3]) {
		isInside[peer.Host.Address()] = true
	}
	healAt, copyRequestCount := n.Now()+2*time.Minute, 0
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if n.Now() >= healAt || isInside[sender.Address()] == isInside[packet.To] {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	n.IsCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		if isCopyRequest(m) && isInside[peer.Host.Address()] {
			copyRequestCount++
		}
		return false
	}
	n.RunFor(2 * time.Minute)
	require.Zero(t, copyRequestCount)
	n.RunFor(time.Minute)
	n.ServeFor(time.Second)
	require.Zero(t, n.FindMaxGeneration())
}

func TestMemberThatLacksManyRecordsRepairsQuickly(t *testing.T) {
	n := startNetwork(t, 16, 16, 0)
	n.StoreRecords(n.Peers[1:], 600, 10)
	require.True(t, n.RunUntil(25*time.Second, func() bool { return n.Peers[0].Status().RecordCount == cluster.RecordCount+600 }))
}

func TestCopiesThatProtectABareQuorumComeFirst(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	n.StoreRecords(members, 1700, 4000)
	n.RunFor(time.Minute)
	learners := map[int]bool{}
	n.GetCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if isCopyRequest(m) {
			learners[peer.Index] = true
		}
		return 0
	}
	cluster.CrashPeers(members[:5])
	require.True(t, n.RunUntil(time.Minute, func() bool { return len(learners) > 0 }))
	n.RunFor(6 * time.Second)
	clear(learners)
	n.RunFor(5 * time.Second)
	require.Len(t, learners, 2)
	n.WaitUntilHealthy(2 * time.Minute)
}

func TestHealedPartitionCausesNoEpoch(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 120, 32, 1, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	configs := n.WaitUntilHealthy(time.Second)
	isInside := map[netip.AddrPort]bool{n.SupervisorHost.Address(): true}
	spares := n.ListSparePeers(configs...)
	for _, peer := range slices.Concat(n.ListMembers(configs[0])[:14], n.ListMembers(configs[1])[:18], spares[:len(spares)/2]) {
		isInside[peer.Host.Address()] = true
	}
	healAt := n.Now() + time.Minute
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if n.Now() >= healAt || isInside[sender.Address()] == isInside[packet.To] {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	n.RunFor(3 * time.Minute)
	require.Equal(t, configs, n.WaitUntilHealthy(time.Second))
}
