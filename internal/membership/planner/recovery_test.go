package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

func buildHistory(configs ...*ring.Config) (history History) {
	for _, config := range configs {
		history.Predecessors = append(history.Predecessors, Predecessor{Config: config, IsProven: true, LatestOrder: config.Order})
	}
	return history
}

func TestMemberSignsARecoveryOnlyIfAQuorumOfItRuns(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(*Planner)
		expectedSize int
	}{
		"all candidates run":      {func(*Planner) {}, 16},
		"two candidates run":      {func(p *Planner) { p.Answered = []uint16{32, 33} }, 16},
		"one candidate runs":      {func(p *Planner) { p.Answered = []uint16{32} }, 0},
		"no list":                 {func(p *Planner) { p.List = nil }, 0},
		"no list, only group":     {func(p *Planner) { p.List, p.Config.Prefix = nil, keyspace.Prefix{} }, 10},
		"that at the minimum":     {func(p *Planner) { p.List, p.Config.Prefix, p.Network.MinGroupSize = nil, keyspace.Prefix{}, 16 }, 0},
		"member itself is failed": {func(p *Planner) { p.Slot = 15 }, 0},
	} {
		p := buildPlanner()
		p.failLastMembers(7)
		test.change(p)
		plan := p.BuildRecoveryPlan(buildHistory(p.Config))
		require.Equal(t, test.expectedSize == 0, plan == nil, name)
		if plan != nil {
			require.Equal(t, test.expectedSize, plan.Config.Size(), name)
			require.Equal(t, p.Config.Members[:9], plan.Config.Members[:9], name)
		}
	}
}

func TestRecoveryOutranksTheSuccessorsThatItLeavesOut(t *testing.T) {
	p := buildPlanner()
	p.failLastMembers(6)
	omitted := draftSuccessor(p.Config)
	omitted.SetReservedGeneration(4)
	history := buildHistory(p.Config)
	history.Successors = []*ring.Config{omitted}
	next := p.BuildRecoveryPlan(history).Config
	require.Equal(t, ring.Ref{Prefix: p.Config.Prefix, Generation: 5, Epoch: omitted.Epoch + 1}, next.Ref)
	require.Equal(t, []ring.Hash{p.Config.Hash()}, next.Predecessors)

	history.Predecessors = slices.Repeat(history.Predecessors, ring.MaxPredecessors+1)
	require.Nil(t, p.BuildRecoveryPlan(history))
}

func TestRecoveryOfBothHalvesTakesTheOrderOfTheLowerAndTheOrdererOfTheUpper(t *testing.T) {
	lower, upper := buildHalves()
	lower.failLastMembers(6)
	lower.Config.Order, upper.Config.Order = &ring.Order{SuccessorHash: ring.Hash{1}}, &ring.Order{SuccessorHash: ring.Hash{2}}
	upper.Config.SetOrderer(ring.Orderer{ResetNumber: 7})
	next := lower.BuildRecoveryPlan(buildHistory(lower.Config, upper.Config)).Config
	orderer, _ := next.Orderer()
	require.Equal(t, lower.Config.Prefix.Parent(), next.Prefix)
	require.Equal(t, lower.Config.Order, next.Order)
	require.EqualValues(t, 7, orderer.ResetNumber)
}

func TestUnprovenRecoveryIsTheLastChoiceOfASource(t *testing.T) {
	recovered := buildGroup(4)
	recovered.Origin = ring.OriginRecovery
	decided, proven, unproven := Predecessor{Config: buildGroup(4)}, Predecessor{Config: recovered, IsProven: true}, Predecessor{Config: recovered}
	holdsKey := func(*ring.Config) bool { return true }
	require.Equal(t, proven, FindSource([]Predecessor{decided, proven}, holdsKey))
	require.Equal(t, decided, FindSource([]Predecessor{decided, unproven}, holdsKey))
	require.Equal(t, unproven, FindSource([]Predecessor{unproven}, holdsKey))
}
