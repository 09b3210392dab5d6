package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// recoverArbiterWithoutReservation lets the supervisor order the first request, with a reservation of three honest members of the
// arbiter and a colluder. It then stops the supervisor, and recovers the arbiter from the other three and that colluder, which it returns.
func (r *rivalRequests) recoverArbiterWithoutReservation() *testPeer {
	members := r.listMembers(r.arbiter)
	farSide, colluder, nearSide := members[:3], members[3], members[4:]
	image := colluder.disk.Snapshot()
	crashPeers(farSide)
	r.withholdStatements(ring.ClaimPromise)
	r.requestFromSupervisor(r.first)
	require.True(r.t, r.RunUntil(time.Minute, r.hasPromised))
	r.supervisorHost.Kill()
	crashPeers(slices.Concat(r.listMembers(r.stalled), nearSide, []*testPeer{colluder}))
	colluder.disk.Restore(image)
	r.isWithheld, r.isCallDropped = nil, nil
	r.restartPeers(members[:4])
	r.addPeers(3)
	r.RunFor(time.Second)
	plan := buildRecovery(r.arbiter)
	plan.Config.Members = toMembers(slices.Concat(members[:4], r.peers[14:]))
	r.sendOrder(plan)
	r.RunFor(30 * time.Second)
	require.Positive(r.t, colluder.Groups.Proofs()[0].Config().Generation)
	return colluder
}

// requestRival sends the second request to the arbiter for a minute, and returns the order in the configuration of member.
func (r *rivalRequests) requestRival(member *testPeer) *ring.Order {
	for range 4 {
		r.sendToRange(r.arbiter.Prefix.FirstKey(), r.second)
		r.RunFor(15 * time.Second)
	}
	return member.Groups.Proofs()[0].Config().Order
}

func TestArbiterThatIsRecoveredWithoutItsReservationOrdersNoRival(t *testing.T) {
	r := startRivalRequests(t)
	colluder := r.recoverArbiterWithoutReservation()
	require.Nil(t, r.requestRival(colluder), "without the supervisor")

	// The colluder would pass on a countersignature, but no reservation.
	r.restartSupervisor()
	supervisor, bridge := r.supervisorHost.Address(), colluder.host.Address()
	r.dropPackets(func(from, to netip.AddrPort) bool {
		return from == supervisor && to != bridge || to == supervisor && from != bridge
	})
	r.isWithheld = func(_ *testPeer, m message.Message) bool {
		_, isReservation := m.(*message.ReservationRequest)
		return isReservation
	}
	require.True(t, r.RunUntil(10*time.Minute, func() bool { return r.supervisor.Proofs()[1].Config().Generation > 0 }))
	r.RunFor(3 * time.Minute)
	require.Nil(t, r.requestRival(colluder), "with a supervisor that reaches only the colluder")

	r.endPartition()
	require.Equal(t, r.first.Config.Hash(), r.requestRival(colluder).SuccessorHash)
	require.Empty(t, colluder.Groups.Proofs()[0].Steps, "the arbiter lacks its countersignature")
}

func TestKnownBugRestoredSupervisorLetsARecoveredArbiterOrderARival(t *testing.T) {
	r := startRivalRequests(t)
	colluder := r.recoverArbiterWithoutReservation()
	r.restoreSupervisorFromKey()
	r.RunFor(time.Minute)
	order := r.requestRival(colluder)
	knownbug.ExpectFailure(t, "ordered a rival", func(t require.TestingT) {
		require.False(t, r.first.IsRivalOf(order), "the arbiter has ordered a rival")
	})
}

// startRecoveredArbiter returns a ring of two groups of seven with spare peers, in which the second has been recovered.
func startRecoveredArbiter(t *testing.T, isSupervisorDown bool) (*testNetwork, []*ring.Config) {
	n := startNetwork(t, 60, 7, 1, disableResizes)
	n.RunFor(time.Minute)
	if isSupervisorDown {
		n.supervisorHost.Kill()
	}
	crashPeers(n.listMembers(n.waitUntilHealthy(time.Second)[1])[:3])
	n.waitUntilHealthy(2 * time.Minute)
	n.RunFor(20 * time.Second)
	configs := n.waitUntilHealthy(time.Second)
	require.Positive(t, configs[1].Generation)
	return n, configs
}

func TestCountersignedArbiterRecoversItsNeighbourWithoutTheSupervisor(t *testing.T) {
	n, configs := startRecoveredArbiter(t, false)
	n.supervisorHost.Kill()
	crashPeers(n.listMembers(configs[0])[:3])
	n.waitUntilHealthy(2 * time.Minute)
	n.serveFor(time.Second)
}

func TestKnownBugArbiterThatIsRecoveredInASupervisorOutageRecoversNoNeighbour(t *testing.T) {
	n, configs := startRecoveredArbiter(t, true)
	crashPeers(n.listMembers(configs[0])[:3])
	n.RunFor(5 * time.Minute)
	isRecovered := hasRecovered(n.peers, configs[0])
	knownbug.ExpectFailure(t, "was not recovered", func(t require.TestingT) { require.True(t, isRecovered, "the neighbour was not recovered") })
	n.restartSupervisor()
	n.waitUntilHealthy(time.Minute)
	n.serveFor(time.Second)
}
