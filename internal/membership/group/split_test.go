package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// splitRange runs until a range has split, stops the supervisor, and returns a request that the parent
// could have signed during the handoff.
func (n *testNetwork) splitRange() (request *message.OrderRequest, halves []*ring.Config) {
	n.AddPeers(40)
	var parent *ring.Config
	require.True(n.T, n.RunUntil(20*time.Minute, func() bool {
		for _, peer := range n.Peers {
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
	n.SupervisorHost.Kill()
	n.RunFor(time.Second)
	return n.SignRequest(parent, cluster.BuildRecovery(parent, halves[0], halves[1])), halves
}

func TestHalvesThatStallAfterALateOrderForTheirParentAreRecovered(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 7, 1, cluster.ShortenLists)
	request, halves := n.splitRange()
	n.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool {
		// An arbiter in a handoff ignores a request, so a group repeats it.
		n.SendToRange(request.Config.Prefix.NextKey(), request)
		return slices.ContainsFunc(configs, func(config *ring.Config) bool { return config.Order != nil })
	})
	cluster.CrashPeers(n.ListMembers(halves[0])[:3])
	n.SendOrder(request.Succession)
	n.WaitUntilHealthy(2 * time.Minute)
	n.ServeFor(time.Second)
}

func TestRecoveryOutranksAReservedGeneration(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	reserved := n.SendDecision(n.WaitUntilHealthy(time.Second)[0], func(next *ring.Config) { next.SetReservedGeneration(3) })
	n.RunFor(5 * time.Second)
	cluster.CrashPeers(n.ListMembers(reserved)[:3])
	require.Greater(t, n.WaitUntilHealthy(time.Minute)[0].Generation, reserved.ReservedGeneration())
}

// promiseToVoidOrder lets one half decide a successor just before an order for both arrives, to which
// the other promises.
func (n *testNetwork) promiseToVoidOrder() (movedOn, promised, ordered *ring.Config) {
	request, halves := n.splitRange()
	next := n.SendDecision(halves[0])
	n.RunFor(time.Second)
	plan := cluster.BuildRecovery(halves[0], halves[1], request.Config)
	plan.Config.Prefix, plan.Config.SplitEpochs = request.Config.Prefix, request.Config.SplitEpochs
	n.SendOrder(plan)
	n.RunFor(time.Second)
	require.False(n.T, slices.ContainsFunc(n.ListHealthyGroups(), func(config *ring.Config) bool { return config.Prefix == halves[1].Prefix }))
	return next, halves[1], plan.Config
}

func TestPromiseToAVoidOrderIsReplacedByOneOfTheSameGeneration(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 7, 1, cluster.ShortenLists)
	_, promised, ordered := n.promiseToVoidOrder()
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isRequest := m.(*message.OrderRequest)
		return isRequest
	}
	n.RunFor(20 * time.Second)
	plan := cluster.BuildRecovery(promised)
	plan.Config.Generation, plan.Config.Epoch = ordered.Generation, ordered.Epoch+1
	n.SendOrder(plan)
	n.WaitUntilHealthy(time.Minute)
	n.RequireAllSaved()
}

func TestHalfThatPromisedToAVoidOrderIsRecoveredAlone(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 7, 1, cluster.ShortenLists)
	movedOn, _, _ := n.promiseToVoidOrder()
	n.WaitUntilHealthy(time.Minute)

	// The half that moved on ranks below the void orders, and must still be able to change members.
	n.StopPeers(n.ListMembers(movedOn)[:1])
	n.WaitUntilHealthy(2 * time.Minute)
	n.ServeFor(time.Second)
}
