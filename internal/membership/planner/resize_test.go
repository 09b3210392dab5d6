package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// buildHalves returns a member of each half of the first quarter, with a list that orders the merge.
func buildHalves() (lower, upper *Planner) {
	lower, upper = buildPlanner(), buildPlanner()
	for half, p := range []*Planner{lower, upper} {
		p.Config.Prefix = keyspace.Prefix{}.Extend(uint64(half), 3)
		p.List.Prefix, p.List.Resize = p.Config.Prefix, ring.ResizeMerge
	}
	lower.Merge = Merge{Sibling: upper.Config, HoldsSiblingCopy: true}
	upper.Merge = Merge{Sibling: lower.Config, IsSiblingServing: true}
	return lower, upper
}

func (p *Planner) decideSuccessor(t *testing.T, expected message.Transition) *ring.Config {
	t.Helper()
	proposal := p.BuildProposal()
	require.Equal(t, expected, proposal.Transition)
	p.Config = p.DeriveSuccessor(proposal)
	return p.Config
}

func TestMergeReservesTheHigherGenerationAndThenTakesThreeDecisions(t *testing.T) {
	lower, upper := buildHalves()
	lower.Config.Generation = 3
	upper.Merge.Sibling = lower.decideSuccessor(t, message.TransitionAbsorb)
	reserved := upper.decideSuccessor(t, message.TransitionAbsorb)
	require.EqualValues(t, 3, reserved.ReservedGeneration())
	lower.Merge.Release = upper.decideSuccessor(t, message.TransitionMergeRelease)
	require.Nil(t, lower.DeriveSuccessor(lower.BuildProposal()), "the release is not confirmed")

	lower.Merge.IsReleaseConfirmed = true
	predecessors := []ring.Hash{lower.Config.Hash(), reserved.Hash()}
	merged := lower.decideSuccessor(t, message.TransitionMerge)
	require.Equal(t, ring.Ref{Prefix: keyspace.Prefix{Length: 2}, Generation: 3, Epoch: 4}, merged.Ref)
	require.Equal(t, predecessors, merged.Predecessors)
}

func TestLowerHalfCommitsToAMergeOnlyWithACopy(t *testing.T) {
	lower, _ := buildHalves()
	lower.Merge.HoldsSiblingCopy = false
	require.Equal(t, message.TransitionMembers, lower.ChooseTransition())
}

func TestConditionsOfAMergeRelease(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*Planner)
		expected bool
	}{
		"all hold":                   {func(*Planner) {}, true},
		"sibling has not committed":  {func(p *Planner) { p.Merge.Sibling.MergePrepared = false }, false},
		"sibling does not serve":     {func(p *Planner) { p.Merge.IsSiblingServing = false }, false},
		"sibling is too small":       {func(p *Planner) { p.Network.MinGroupSize, p.Merge.Sibling.Members = 16, nil }, false},
		"open order for the sibling": {func(p *Planner) { p.Config.Order = &ring.Order{Newest: p.Merge.Sibling.Ref} }, false},
		"many suspects":              {func(p *Planner) { p.Suspects = buildSlots(1, 4) }, false},
		"own recovery plan":          {func(p *Planner) { p.Merge.HasRecoveryPlan = true }, false},
		"both, and a lock":           {func(p *Planner) { p.Suspects, p.Merge.HasRecoveryPlan, p.HasLock = buildSlots(1, 4), true, true }, true},
		"own order and a lock":       {func(p *Planner) { p.Merge.HasRecoveryOrder, p.HasLock = true, true }, false},
	} {
		_, upper := buildHalves()
		upper.Merge.Sibling.MergePrepared = true
		test.change(upper)
		require.Equal(t, test.expected, upper.ChooseTransition() == message.TransitionMergeRelease, name)
	}
}
