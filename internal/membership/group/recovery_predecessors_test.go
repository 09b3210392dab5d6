package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
)

// buildView returns a successor of predecessors. It is proven unless it is a recovery.
func buildView(prefix keyspace.Prefix, origin ring.Origin, predecessors ...*view) *view {
	config := &ring.Config{Ref: ring.Ref{Prefix: prefix}, Origin: origin, Members: make([]ring.Member, 1)}
	for _, predecessor := range predecessors {
		config.Predecessors = append(config.Predecessors, predecessor.hash)
		config.Generation = max(config.Generation, predecessor.config.Generation)
		config.Epoch = max(config.Epoch, predecessor.config.Epoch+1)
	}
	v := &view{config: config, predecessors: predecessors, proof: new(ring.Proof)}
	if origin == ring.OriginRecovery {
		config.Generation, v.proof = config.Generation+1, nil
	}
	v.hash = config.Hash()
	return v
}

func TestPredecessorsOfARecovery(t *testing.T) {
	lower := keyspace.Prefix{Length: 1}
	previous := buildView(lower, ring.OriginGenesis)
	own := buildView(lower, ring.OriginChange, previous)
	own.config.MergePrepared = true
	decided := buildView(lower, ring.OriginChange, own)
	order, lateOrder := buildView(lower, ring.OriginRecovery, own), buildView(lower, ring.OriginRecovery, previous, own)
	provenOrder := *order
	provenOrder.proof = new(ring.Proof)
	upper := buildView(lower.Sibling(), ring.OriginGenesis)
	release := buildView(lower.Sibling(), ring.OriginMergeRelease, upper)
	merge := buildView(lower.Parent(), ring.OriginMerge, own, upper)
	for name, test := range map[string]struct {
		set                               successorSet
		state                             lifecycle.State
		isReleaseOutdated, isMergeDropped bool
		expected                          []*view
	}{
		"nothing follows":                    {expected: []*view{own}},
		"decided successor":                  {set: successorSet{successors: []*view{decided}}, expected: []*view{own, decided}},
		"own merge release":                  {set: successorSet{successors: []*view{buildView(lower, ring.OriginMergeRelease, own)}}, expected: []*view{own}},
		"earlier order":                      {set: successorSet{ordered: order}, expected: []*view{own, order}},
		"void order":                         {set: successorSet{ordered: order, voidOrders: []ring.Hash{order.hash}}, expected: []*view{own}},
		"order for a handoff that has ended": {set: successorSet{ordered: lateOrder}, expected: []*view{own, lateOrder}},
		"decision that a proven recovery omits": {
			set: successorSet{successors: []*view{decided}, promised: &provenOrder}, expected: []*view{own, &provenOrder},
		},
		"that after the retirement": {
			set: successorSet{successors: []*view{decided}, promised: &provenOrder}, state: lifecycle.Retired,
			expected: []*view{own, decided, &provenOrder},
		},
		"released upper half":       {set: successorSet{mergeRelease: release}, expected: []*view{upper, own}},
		"that after its recovery":   {set: successorSet{mergeRelease: release}, isReleaseOutdated: true, expected: []*view{own}},
		"that beside another epoch": {set: successorSet{mergeRelease: release, successors: []*view{decided}}, expected: []*view{own, decided}},
		"decided merge":             {set: successorSet{successors: []*view{merge}}, expected: []*view{upper, own, merge}},
		"dropped merge":             {set: successorSet{successors: []*view{merge}}, isMergeDropped: true, expected: []*view{own}},
	} {
		s := test.set
		s.own, s.ownState = own, &test.state
		s.isCurrent = func(*view) bool { return !test.isReleaseOutdated }
		s.isDropped = func(ring.Ref) bool { return test.isMergeDropped }
		require.Equal(t, listConfigs(test.expected), listConfigs(s.listRecoveryPredecessors()), name)
	}
}
