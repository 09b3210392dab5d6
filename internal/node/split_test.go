package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// splitRange runs until a range has split, stops the supervisor, and returns a request that the parent
// could have signed during the handoff.
func (n *testNetwork) splitRange() (request *message.OrderRequest, halves []*ring.Config) {
	n.addPeers(40)
	var parent *ring.Config
	require.True(n.t, n.RunUntil(20*time.Minute, func() bool {
		for _, peer := range n.peers {
			parent, halves = nil, nil
			for _, status := range peer.Groups.Statuses() {
				if status.Config.Origin == ring.OriginSplit && status.Active {
					halves = append(halves, status.Config)
				}
			}
			for _, status := range peer.Groups.Statuses() {
				if len(halves) == 2 && status.Config.Hash() == halves[0].Predecessors[0] && status.Config.Hash() == halves[1].Predecessors[0] {
					parent = status.Config
					return true
				}
			}
		}
		return false
	}))
	n.supervisorHost.Kill()
	n.RunFor(time.Second)
	return n.signRequest(parent, buildRecovery(parent, halves[0], halves[1])), halves
}

func (n *testNetwork) signRequest(stalled *ring.Config, plan ring.Succession) *message.OrderRequest {
	reports := buildCertificate(n.signAsMembers(stalled, ring.Claim{Kind: ring.ClaimStall, Subject: plan.Config.Hash()}))
	return &message.OrderRequest{RecoveryRequest: ring.RecoveryRequest{Succession: plan, Stalled: ring.Countersign(supervisorKey, stalled), Reports: reports}}
}

// buildRecovery returns a plan with the range and the members of the first of predecessors.
func buildRecovery(predecessors ...*ring.Config) ring.Succession {
	successor, last := *predecessors[0], predecessors[len(predecessors)-1]
	successor.Origin, successor.Generation, successor.Epoch, successor.Predecessors = ring.OriginRecovery, last.Generation+1, last.Epoch+1, nil
	for _, predecessor := range predecessors {
		successor.Predecessors = append(successor.Predecessors, predecessor.Hash())
	}
	return ring.Succession{Config: &successor, Predecessors: predecessors}
}

func (n *testNetwork) stopPeers(peers []*testPeer) {
	for _, peer := range peers {
		peer.Leave()
	}
	n.RunFor(time.Millisecond)
	crashPeers(peers)
}

func (n *testNetwork) sendOrder(plan ring.Succession) {
	n.sendToRange(plan.Config.Prefix.FirstKey(), &message.Description{Succession: plan, Order: ring.SignOrder(supervisorKey, plan.Config, 0)})
}

func TestHalvesThatStallAfterALateOrderForTheirParentAreRecovered(t *testing.T) {
	n := startNetwork(t, 20, 7, 1, shortenLists)
	request, halves := n.splitRange()
	n.waitUntilHealthy(time.Minute, func(configs []*ring.Config) bool {
		// An arbiter in a handoff ignores a request, so a group repeats it.
		n.sendToRange(request.Config.Prefix.NextKey(), request)
		return slices.ContainsFunc(configs, func(config *ring.Config) bool { return config.Order != nil })
	})
	crashPeers(n.listMembers(halves[0])[:3])
	n.sendOrder(request.Succession)
	n.waitUntilHealthy(2 * time.Minute)
	n.serveFor(time.Second)
}

// sendDecision tells the members of current that they have decided to keep their slots for another epoch.
func (n *testNetwork) sendDecision(current *ring.Config, adjust ...func(*ring.Config)) *ring.Config {
	next := *current
	next.Origin, next.Epoch, next.Predecessors = ring.OriginChange, next.Epoch+1, []ring.Hash{current.Hash()}
	for _, change := range adjust {
		change(&next)
	}
	precommits := buildCertificate(n.signAsMembers(current, ring.Claim{Kind: ring.ClaimPrecommit, Round: 1, Subject: next.Hash()}))
	n.sendToRange(next.Prefix.FirstKey(), &message.Description{
		Succession: ring.Succession{Config: &next, Predecessors: []*ring.Config{current}},
		Proof:      ring.Countersign(supervisorKey, current).Extend(ring.Step{Config: &next, Certificate: precommits}),
	})
	return &next
}

func TestRecoveryOutranksAReservedGeneration(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, disableResizes)
	n.RunFor(time.Minute)
	reserved := n.sendDecision(n.waitUntilHealthy(time.Second)[0], func(next *ring.Config) { next.SetReservedGeneration(3) })
	n.RunFor(5 * time.Second)
	crashPeers(n.listMembers(reserved)[:3])
	require.Greater(t, n.waitUntilHealthy(time.Minute)[0].Generation, reserved.ReservedGeneration())
}

// promiseToVoidOrder lets one half decide a successor just before an order for both arrives, to which
// the other promises.
func (n *testNetwork) promiseToVoidOrder() (movedOn, promised, ordered *ring.Config) {
	request, halves := n.splitRange()
	next := n.sendDecision(halves[0])
	n.RunFor(time.Second)
	plan := buildRecovery(halves[0], halves[1], request.Config)
	plan.Config.Prefix, plan.Config.SplitEpochs = request.Config.Prefix, request.Config.SplitEpochs
	n.sendOrder(plan)
	n.RunFor(time.Second)
	require.False(n.t, slices.ContainsFunc(n.listHealthyGroups(), func(config *ring.Config) bool { return config.Prefix == halves[1].Prefix }))
	return next, halves[1], plan.Config
}

func TestPromiseToAVoidOrderIsReplacedByOneOfTheSameGeneration(t *testing.T) {
	n := startNetwork(t, 20, 7, 1, shortenLists)
	_, promised, ordered := n.promiseToVoidOrder()
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		_, isRequest := m.(*message.OrderRequest)
		return isRequest
	}
	n.RunFor(20 * time.Second)
	plan := buildRecovery(promised)
	plan.Config.Generation, plan.Config.Epoch = ordered.Generation, ordered.Epoch+1
	n.sendOrder(plan)
	n.waitUntilHealthy(time.Minute)
	n.requireAllSaved()
}

func TestHalfThatPromisedToAVoidOrderIsRecoveredAlone(t *testing.T) {
	n := startNetwork(t, 20, 7, 1, shortenLists)
	movedOn, _, _ := n.promiseToVoidOrder()
	n.waitUntilHealthy(time.Minute)

	// The half that moved on ranks below the void orders, and must still be able to change members.
	n.stopPeers(n.listMembers(movedOn)[:1])
	n.waitUntilHealthy(2 * time.Minute)
	n.serveFor(time.Second)
}
