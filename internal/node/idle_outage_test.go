package node_test

import (
	"testing"
	"time"

	"pollen.example/pollen/internal/message"
)

// An idle group without a quorum does not keep the slots of members that return, because lookups would wait for them.
func TestIdleGroupWithoutAQuorumServesBeforeItsMembersReturn(t *testing.T) {
	const absence = 50 * time.Second
	n := startNetwork(t, 32, 16, 0, disableResizes)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	n.storeRecords(members, 1700, 4000)
	n.RunFor(time.Minute)
	n.getCallDelay = func(_ *testPeer, m message.Message) time.Duration {
		if isCopyRequest(m) {
			return 15 * time.Second
		}
		return 0
	}
	for _, peer := range members[:6] {
		peer.host.Pause()
	}
	n.RunFor(absence)
	n.serveFor(time.Second)
	for _, peer := range members[:6] {
		peer.host.Resume()
	}
	n.serveFor(30 * time.Second)
	n.getCallDelay = nil
	n.waitUntilHealthy(3 * time.Minute)
	n.requireAllSaved()
}
