package group_test

import (
	"testing"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// An idle group without a quorum does not keep the slots of members that return, because lookups would wait for them.
func TestIdleGroupWithoutAQuorumServesBeforeItsMembersReturn(t *testing.T) {
	slowtest.Skip(t)
	const absence = 50 * time.Second
	n := startNetwork(t, 32, 16, 0, cluster.DisableResizes)
	members := n.ListMembers(n.WaitUntilHealthy(time.Second)[0])
	n.StoreRecords(members, 1700, 4000)
	n.RunFor(time.Minute)
	n.GetCallDelay = func(_ *testPeer, m message.Message) time.Duration {
		if isCopyRequest(m) {
			return 15 * time.Second
		}
		return 0
	}
	for _, peer := range members[:6] {
		peer.Host.Pause()
	}
	n.RunFor(absence)
	n.ServeFor(time.Second)
	for _, peer := range members[:6] {
		peer.Host.Resume()
	}
	n.ServeFor(30 * time.Second)
	n.GetCallDelay = nil
	n.WaitUntilHealthy(3 * time.Minute)
	n.RequireAllSaved()
}
