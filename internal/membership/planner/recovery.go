package planner

import (
	"cmp"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// Predecessor is a configuration that a recovery replaces.
type Predecessor struct {
	*ring.Config
	IsProven bool
	// LatestOrder is the Order of the configuration, or a later one that its agreement has locked.
	LatestOrder *ring.Order
}

// History is what a member knows about the configurations that may follow its stalled one.
type History struct {
	// Predecessors holds the stalled configuration and every one that might serve after it, in ascending order.
	Predecessors []Predecessor
	// Successors holds the known decisions and orders. The plan outranks them even if it leaves them out.
	Successors []*ring.Config
	// VoidOrders are the ordered successors that can never be proven.
	VoidOrders []ring.Hash
}

// BuildRecoveryPlan derives the successor from the reports, so that the survivors converge on one. It returns nil if the
// member must not sign it.
//
// Every later recovery needs a majority of an ordered successor too (spec/ordered_successor.pml). So the plan keeps
// every member that is not vacant, and has a majority for as long as those are one.
func (p *Planner) BuildRecoveryPlan(history History) *ring.Succession {
	next, maySign := p.draftRecovery(history.Predecessors)
	if !maySign || max(len(history.Predecessors), len(history.VoidOrders)) > ring.MaxPredecessors {
		return nil
	}
	plan := &ring.Succession{Config: next}
	next.Origin, next.Predecessors = ring.OriginRecovery, nil
	for _, predecessor := range history.Predecessors {
		plan.Predecessors = append(plan.Predecessors, predecessor.Config)
		next.Predecessors = append(next.Predecessors, predecessor.Hash())
		next.ListNumber = max(next.ListNumber, predecessor.ListNumber)
		next.SetLoading(next.IsLoading() && predecessor.IsLoading())
		if predecessor.Prefix.Covers(next.Prefix) {
			next.Prefix, next.MergePrepared, next.SplitEpochs = predecessor.Prefix, predecessor.MergePrepared, predecessor.SplitEpochs
		}
	}
	for _, superseded := range slices.Concat(plan.Predecessors, history.Successors) {
		next.Generation = max(next.Generation, superseded.ReservedGeneration()+1)
		next.Epoch = max(next.Epoch, superseded.Epoch+1)
	}
	next.SetReservedGeneration(0)
	next.SetVoidOrders(history.VoidOrders)
	if slices.ContainsFunc(plan.Predecessors, func(c *ring.Config) bool { return !next.Prefix.Covers(c.Prefix) }) {
		widenToParent(next)
	}
	holdsFirstKey := func(c *ring.Config) bool { return c.Prefix.Contains(next.Prefix.FirstKey()) }
	holdsLastKey := func(c *ring.Config) bool { return c.Prefix.NextKey() == next.Prefix.NextKey() }
	next.Order = FindSource(history.Predecessors, holdsFirstKey).LatestOrder
	next.InheritOrderer(FindSource(history.Predecessors, holdsLastKey).Config)
	return plan
}

// draftRecovery returns a successor with the members of a recovery, and whether the member may sign it. Every later recovery
// needs a majority of that successor too. So a quorum of it must run, and each signer keeps its slot or has a running replacement.
func (p *Planner) draftRecovery(predecessors []Predecessor) (next *ring.Config, maySign bool) {
	config, proposal, failed := p.Config, p.BuildMemberProposal(), p.ListFailed()
	filled := p.AssignRecoverySlots(proposal, predecessors)
	lacksSigners := filled.Next.Size() < config.Size() && config.Size()-proposal.Vacant.Count() < config.Majority()
	if failed.Count() > config.FaultLimit() && (lacksSigners || filled.Unfilled.Count() > filled.Next.FaultLimit()) {
		// Members that resign serve until they are replaced, and the recovery cannot do without them.
		proposal.Vacant = failed
		filled = p.AssignRecoverySlots(proposal, predecessors)
	}
	keepsSlot := filled.Next.FindSlot(config.Members[p.Slot].ID) >= 0
	isReplaced := p.CountAnswered(filled.findReplacement(p.Slot)) > 0
	runningCount := config.Size() - (proposal.Vacant | p.Suspects).Count() + p.CountAnswered(filled.Chosen)
	return filled.Next, !failed.Has(p.Slot) && (keepsSlot || isReplaced) && runningCount >= filled.Next.Quorum()
}

// AssignRecoverySlots fills all vacant slots of proposal, and shrinks the group if it may and would have no quorum otherwise.
func (p *Planner) AssignRecoverySlots(proposal *message.Proposal, predecessors []Predecessor) *Assignment {
	config := p.Config
	filled := fillVacancies(config, p.List, proposal, ring.MaxGroupSize)
	// A successor that has reached the minimum size may have served already.
	largest := slices.MaxFunc(append(slices.Clip(predecessors), Predecessor{Config: config}), func(a, b Predecessor) int {
		return a.Size() - b.Size()
	})
	minSize := p.Network.GetMinSuccessorSize(largest.Config)
	if p.List != nil && minSize > config.Size() {
		filled.grow(config)
	}
	for _, member := range largest.Members {
		// Without candidates, the slots stay with their members, whether those run or not.
		if filled.Next.Size() < minSize && filled.Next.FindSlot(member.ID) < 0 {
			filled.Next.Members = append(filled.Next.Members, member)
		}
	}
	// A single group need not wait for a list that lets it shrink.
	mayShrink := config.Prefix.Length == 0 || p.List != nil && int(p.List.Size) < config.Size()
	if mayShrink && filled.Unfilled.Count() > config.FaultLimit() {
		survivorCount := config.Size() - proposal.Vacant.Count()
		filled.removeUnfilled(max(minSize, config.MinRecoverySize(survivorCount)))
	}
	return filled
}

// FindSource returns the newest of predecessors, which are in ascending order, for which holdsKey is true. A recovery
// inherits its Order and its Orderer from such a one. An unproven recovery has only copied those, possibly before a lower
// predecessor decided others, so it comes last. Without any, the configuration is empty.
func FindSource(predecessors []Predecessor, holdsKey func(*ring.Config) bool) Predecessor {
	source, copied := Predecessor{}, Predecessor{Config: new(ring.Config)}
	for _, predecessor := range predecessors {
		switch {
		case !holdsKey(predecessor.Config):
		case predecessor.Origin == ring.OriginRecovery && !predecessor.IsProven:
			copied = predecessor
		default:
			source = predecessor
		}
	}
	return cmp.Or(source, copied)
}
