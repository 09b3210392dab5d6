package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

// storeRecords puts count new records with values of byteCount bytes directly into the stores of peers.
func (n *testNetwork) storeRecords(peers []*testPeer, count, byteCount int) {
	for index := range count {
		r, err := record.Sign(record.Record{Name: fmt.Sprint("stored", index), Sequence: 1, Value: make([]byte, byteCount)}, n.parameters.ID, ownerKey)
		require.NoError(n.t, err)
		for _, peer := range peers {
			_, err := peer.Groups.Store().Put(r)
			require.NoError(n.t, err)
		}
		n.RunFor(time.Millisecond)
	}
}

func isCopyRequest(m message.Message) bool {
	request, isBatch := m.(*message.RecordBatchRequest)
	return isBatch && request.Bulk
}

func TestManyMembersThatReturnBeforeAnyCopyEndsKeepTheirSlots(t *testing.T) {
	for name, test := range map[string]struct {
		victimCount int
		duration    time.Duration
	}{"safe quorum": {3, 90 * time.Second}, "bare quorum": {5, 50 * time.Second}, "no quorum and busy processors": {6, 50 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 32, 16, 0, disableResizes)
			config := n.waitUntilHealthy(time.Second)[0]
			n.storeRecords(n.listMembers(config), 1700, 4000)
			n.RunFor(time.Minute)
			var requestedAt time.Duration
			n.getCallDelay = func(_ *testPeer, m message.Message) time.Duration {
				if !isCopyRequest(m) {
					return 0
				}
				if requestedAt = n.Now(); test.victimCount > config.FaultLimit() {
					n.retryDelay = time.Millisecond
				}
				return 15 * time.Second
			}
			victims := n.listMembers(config)[:test.victimCount]
			for _, peer := range victims {
				peer.host.Pause()
			}
			n.RunFor(test.duration)
			require.NotZero(t, requestedAt, "the copies do not wait")
			for _, peer := range victims {
				peer.host.Resume()
			}
			resumedAt := n.Now()
			n.RunFor(time.Minute)
			require.Less(t, requestedAt-resumedAt, 10*time.Second, "the copies end")
			require.Equal(t, config.Members, n.waitUntilHealthy(time.Second)[0].Members)

			n.getCallDelay, n.retryDelay = nil, 0
			crashPeers(victims)
			n.waitUntilHealthy(2 * time.Minute)
			n.requireAllSaved()
		})
	}
}

func TestEvenPartitionCausesNoCopyAndNoRecovery(t *testing.T) {
	n := startNetwork(t, 120, 32, 1, disableResizes)
	n.RunFor(time.Minute)
	configs := n.waitUntilHealthy(time.Second)
	// The supervisor is on the smaller side, with a bare majority of the first group.
	spares := n.listSparePeers(configs...)
	isInside := map[netip.AddrPort]bool{n.supervisorHost.Address(): true}
	for _, peer := range slices.Concat(n.listMembers(configs[0])[:17], n.listMembers(configs[1])[:14], spares[:len(spares)/3]) {
		isInside[peer.host.Address()] = true
	}
	healAt, copyRequestCount := n.Now()+2*time.Minute, 0
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if n.Now() >= healAt || isInside[sender.Address()] == isInside[packet.To] {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	n.isCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		if isCopyRequest(m) && isInside[peer.host.Address()] {
			copyRequestCount++
		}
		return false
	}
	n.RunFor(2 * time.Minute)
	require.Zero(t, copyRequestCount)
	n.RunFor(time.Minute)
	n.serveFor(time.Second)
	require.Zero(t, n.findMaxGeneration())
}

func TestMemberThatLacksManyRecordsRepairsQuickly(t *testing.T) {
	n := startNetwork(t, 16, 16, 0)
	n.storeRecords(n.peers[1:], 600, 10)
	require.True(t, n.RunUntil(25*time.Second, func() bool { return n.peers[0].Status().RecordCount == recordCount+600 }))
}

func TestCopiesThatProtectABareQuorumComeFirst(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, disableResizes)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	n.storeRecords(members, 1700, 4000)
	n.RunFor(time.Minute)
	learners := map[int]bool{}
	n.getCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if isCopyRequest(m) {
			learners[peer.index] = true
		}
		return 0
	}
	crashPeers(members[:5])
	require.True(t, n.RunUntil(time.Minute, func() bool { return len(learners) > 0 }))
	n.RunFor(15 * time.Second)
	clear(learners)
	n.RunFor(5 * time.Second)
	require.Len(t, learners, 2)
	n.waitUntilHealthy(2 * time.Minute)
}
