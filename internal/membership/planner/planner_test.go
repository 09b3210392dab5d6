package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/gossip"
)

// buildPlanner returns slot 0 of an active lower half of 16: its fault limit is 5, its majority 9 and its quorum 11.
// Every candidate has answered.
func buildPlanner() *Planner {
	p := &Planner{
		Reports: Reports{Config: buildGroup(16), Pool: new(gossip.Pool)}, Network: &ring.Network{MinGroupSize: 1},
		IsActive: true, Round: 1, List: buildList(10, 16, 16),
		IsOpenSignature: func(signature *identity.Signature) bool { return signature != nil },
	}
	p.Config.SetOrderer(ring.Orderer{})
	for index := range p.List.Candidates {
		p.Answered = append(p.Answered, uint16(index))
	}
	return p
}

// buildSlots returns the slots from first up to, but without, end.
func buildSlots(first, end int) ring.Slots { return 1<<end - 1<<first }

func (r Reports) addReports(reporters ring.Slots, report ring.Report) {
	for slot := range reporters.All() {
		r.Pool.Add(&ring.Statement{Claim: ring.Claim{Kind: ring.ClaimReport}, Slot: uint8(slot), Report: &report})
	}
}

// failLastMembers lets all other members report the last count.
func (p *Planner) failLastMembers(count int) {
	size := p.Config.Size()
	p.Suspects = buildSlots(size-count, size)
	p.addReports(buildSlots(0, size-count), ring.Report{Suspects: p.Suspects})
}

func TestVacanciesNeedEnoughCountedReports(t *testing.T) {
	last := buildSlots(15, 16)
	for name, test := range map[string]struct {
		reporters, accused, localSuspects, expected ring.Slots
		hasLongLackedQuorum                         bool
	}{
		"majority":                     {reporters: buildSlots(0, 9), accused: last, expected: last},
		"one below a majority":         {reporters: buildSlots(0, 8), accused: last},
		"resignation":                  {reporters: last, accused: last, expected: last},
		"f + 1 without a quorum":       {reporters: buildSlots(0, 6), accused: last, hasLongLackedQuorum: true, expected: last},
		"f without a quorum":           {reporters: buildSlots(0, 5), accused: last, hasLongLackedQuorum: true},
		"reporters that accuse all":    {reporters: buildSlots(7, 16), accused: buildSlots(0, 7)},
		"reporters behind a partition": {reporters: buildSlots(1, 10), accused: last, localSuspects: buildSlots(9, 16)},
		"few suspected reporters":      {reporters: buildSlots(1, 10), accused: last, localSuspects: buildSlots(9, 14), expected: last},
	} {
		reports := buildPlanner().Reports
		reports.Suspects, reports.HasLongLackedQuorum = test.localSuspects, test.hasLongLackedQuorum
		reports.addReports(test.reporters, ring.Report{Suspects: test.accused})
		require.Equal(t, test.expected, reports.ListVacant(), name)
	}
}

func TestCandidatesAreSkippedOnlyByAMajorityWithTheSameList(t *testing.T) {
	p := buildPlanner()
	p.addReports(buildSlots(0, 8), ring.Report{ListNumber: 10, FailedCandidates: []uint16{1, 2, 500}})
	p.addReports(buildSlots(8, 9), ring.Report{ListNumber: 10, FailedCandidates: []uint16{2, 500}})
	p.addReports(buildSlots(9, 16), ring.Report{ListNumber: 9, FailedCandidates: []uint16{1}})
	require.Equal(t, []uint16{2}, p.BuildProposal().Skipped)
}

func TestChoiceOfATransition(t *testing.T) {
	for name, test := range map[string]struct {
		resize                               ring.Resize
		failedCount                          int
		round                                uint64
		lacksCandidates, hasOrder, isLoading bool
		expected                             message.Transition
	}{
		"no order":                        {expected: message.TransitionMembers},
		"split":                           {resize: ring.ResizeSplit, expected: message.TransitionSplit},
		"split before an eighth":          {resize: ring.ResizeSplit, failedCount: 2, expected: message.TransitionSplit},
		"more vacancies before a split":   {resize: ring.ResizeSplit, failedCount: 3, expected: message.TransitionMembers},
		"split if nobody can be replaced": {resize: ring.ResizeSplit, failedCount: 3, lacksCandidates: true, expected: message.TransitionSplit},
		"one vacancy after failed rounds": {resize: ring.ResizeSplit, failedCount: 1, round: 3, expected: message.TransitionMembers},
		"recovery order before a split":   {resize: ring.ResizeSplit, hasOrder: true, expected: message.TransitionOrder},
		"recovery order before vacancies": {failedCount: 5, round: 3, hasOrder: true, expected: message.TransitionOrder},
		"loading group does not split":    {resize: ring.ResizeSplit, isLoading: true, expected: message.TransitionMembers},
	} {
		p := buildPlanner()
		p.List.Resize, p.Round, p.LacksCandidates = test.resize, test.round, test.lacksCandidates
		p.Order = Order{Value: new(ring.Order), IsAllowed: test.hasOrder}
		p.Config.SetLoading(test.isLoading)
		p.failLastMembers(test.failedCount)
		proposal := p.BuildProposal()
		require.Equal(t, test.expected, proposal.Transition, name)
		require.True(t, p.IsJustified(proposal), name)
		require.Equal(t, []ring.Hash{p.Config.Hash()}, p.DeriveSuccessor(proposal).Predecessors, name)
	}
}

func TestReportsOfAPartitionEvictOnlyAfterAnEpochThatKeptAllMembers(t *testing.T) {
	p := buildPlanner()
	p.failLastMembers(6)
	require.Zero(t, p.BuildProposal().Vacant)
	p.Config.Origin, p.Predecessors = ring.OriginChange, []*ring.Config{buildGroup(16)}
	require.Equal(t, p.Suspects, p.BuildProposal().Vacant)
}

func TestFirstEpochAfterAPartitionEvictsNobody(t *testing.T) {
	p := buildPlanner()
	p.failLastMembers(2)
	require.Equal(t, p.Suspects, p.BuildProposal().Vacant)
	p.WasPartitioned = true
	require.Zero(t, p.BuildProposal().Vacant)
}

func TestJustificationOfAProposal(t *testing.T) {
	failed := buildSlots(11, 16)
	for name, test := range map[string]struct {
		proposal message.Proposal
		change   func(*Planner)
		expected bool
	}{
		"reported vacancies":     {proposal: message.Proposal{Vacant: failed}, expected: true},
		"some of them":           {proposal: message.Proposal{Vacant: buildSlots(15, 16)}, expected: true},
		"unreported vacancy":     {proposal: message.Proposal{Vacant: buildSlots(10, 16)}},
		"unreported candidate":   {proposal: message.Proposal{Skipped: []uint16{32}}},
		"unreported move":        {proposal: message.Proposal{Moves: []ring.Move{{Slot: 1}}}},
		"split without an order": {proposal: message.Proposal{Transition: message.TransitionSplit}},
		"open without a loader":  {proposal: message.Proposal{Transition: message.TransitionOpen}},
		"order without evidence": {proposal: message.Proposal{Transition: message.TransitionOrder}},
		"before the activation":  {proposal: message.Proposal{Vacant: failed}, change: func(p *Planner) { p.IsActive = false }},
		"early order": {
			proposal: message.Proposal{Transition: message.TransitionOrder},
			change:   func(p *Planner) { p.IsActive, p.Order.IsAllowed = false, true }, expected: true,
		},
		"silent candidates in place of running members": {
			proposal: message.Proposal{Vacant: failed}, change: func(p *Planner) { p.Suspects, p.Answered = 0, nil },
		},
	} {
		p := buildPlanner()
		p.failLastMembers(5)
		if test.change != nil {
			test.change(p)
		}
		require.Equal(t, test.expected, p.IsJustified(&test.proposal), name)
	}
}

func TestProposalWithUnknownInputsHasNoSuccessor(t *testing.T) {
	for name, proposal := range map[string]*message.Proposal{
		"another list":            {ListNumber: 11},
		"vacancy beyond the size": {ListNumber: 10, Vacant: buildSlots(16, 17)},
		"move beyond the size":    {ListNumber: 10, Moves: []ring.Move{{Slot: 16}}},
		"order without a request": {Transition: message.TransitionOrder},
		"merge without a release": {Transition: message.TransitionMerge},
	} {
		require.Nil(t, buildPlanner().DeriveSuccessor(proposal), name)
	}
}
