// Package planner decides which successor a member proposes, votes for or asks to be recovered into. It is a pure
// function of a snapshot of the member's evidence, without I/O or time. Package group decides when.
//
// Every member derives the same successor from a proposal's vacant slots, skipped candidates and list. At most f
// members, the fault limit, are replaced in an epoch, so that the continuing ones can form the next quorum. With more
// than f vacant slots and still a quorum in the agreement, the reports are taken to be left over from a partition, and
// nobody is evicted unless the previous epoch already kept everyone.
package planner

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// maxResizeRound is the last agreement round in which a resize precedes a replacement.
const maxResizeRound = 2

// Planner is the evidence of one member at one time. It implements agreement.Values.
type Planner struct {
	// WasPartitioned is set if the member has recently lacked a quorum for over a heartbeat, and many accused members answer again.
	WasPartitioned bool
	Reports
	Network *ring.Network
	// Predecessors are those of Config, if the member knows them.
	Predecessors []*ring.Config
	// IsActive is set once Config has taken over from them.
	IsActive bool

	// Round is the current round of the agreement. HasLock is set if a value is locked in it.
	Round   uint64
	HasLock bool

	// List is the newest candidate list, or nil. Answered holds the indexes of the candidates that are known to run.
	List     *ring.CandidateList
	Answered []uint16
	// LacksCandidates is set if List cannot fill the vacant slots.
	LacksCandidates bool

	// Order and StrictOrder are for the recovery of the range before Config.
	Order, StrictOrder Order
	// OfferedStore is the store that the supervisor has recently offered as the orderer, or zero.
	OfferedStore ring.StoreID
	// OpenSignature is nil until the loader has permitted the loading group to open.
	OpenSignature *identity.Signature
	// IsOpenSignature verifies the one in a proposal, which may be nil.
	IsOpenSignature func(*identity.Signature) bool
	Merge           Merge
}

// Order is what an arbiter would decide for the latest request.
type Order struct {
	// Value is nil without a request.
	Value *ring.Order
	// IsAllowed is set if the member's evidence supports Value.
	IsAllowed bool
}

// BuildProposal returns what the member proposes when no value is locked.
func (p *Planner) BuildProposal() *message.Proposal {
	if transition := p.ChooseTransition(); transition != message.TransitionMembers {
		return &message.Proposal{Transition: transition, OpenSignature: p.OpenSignature}
	}
	proposal := p.BuildMemberProposal()
	if (p.WasPartitioned || proposal.Vacant.Count() > p.Config.FaultLimit()) && !p.hasKeptMembers() {
		// A quorum is in this round, so the reports probably date from a partition that has healed.
		// One epoch without evictions discards them, and no group copies its range while all others do.
		proposal.Vacant = 0
	}
	return proposal
}

// BuildMemberProposal returns the member changes that the reports justify.
func (p *Planner) BuildMemberProposal() *message.Proposal {
	return &message.Proposal{
		ListNumber: p.List.GetNumber(), Vacant: p.ListVacant(), Skipped: p.ListFailedCandidates(p.List), Moves: p.ListMoves(),
	}
}

// hasKeptMembers reports whether this epoch has the members of the previous one.
func (p *Planner) hasKeptMembers() bool {
	return p.Config.Origin == ring.OriginChange && len(p.Predecessors) == 1 &&
		slices.EqualFunc(p.Predecessors[0].Members, p.Config.Members, func(a, b ring.Member) bool { return a.ID == b.ID })
}

// ChooseTransition returns the transition that precedes member changes, or else TransitionMembers.
func (p *Planner) ChooseTransition() message.Transition {
	transitions := []message.Transition{
		message.TransitionStrictOrder, message.TransitionOrder, message.TransitionMerge, message.TransitionOpen,
	}
	// The change of the orderer fails its rounds while many members lack the offer or the reset, and a resize while
	// many lack the order or the sibling's records. Replacements do not wait for them.
	maxVacantCount := 0
	if p.Round <= maxResizeRound {
		transitions = append(transitions, message.TransitionOrderer)
		maxVacantCount = p.Config.Size() / 8
	}
	if p.LacksCandidates || p.ListVacant().Count() <= maxVacantCount {
		transitions = append(transitions, message.TransitionMergeRelease, message.TransitionAbsorb, message.TransitionSplit)
	}
	if index := slices.IndexFunc(transitions, p.allowsTransition); index >= 0 {
		return transitions[index]
	}
	return message.TransitionMembers
}

func (p *Planner) allowsTransition(transition message.Transition) bool {
	switch transition {
	case message.TransitionOrder:
		return p.Order.IsAllowed
	case message.TransitionStrictOrder:
		return p.StrictOrder.IsAllowed
	case message.TransitionOpen:
		return p.OpenSignature != nil
	case message.TransitionOrderer:
		return p.deriveOrdererChange() != nil
	case message.TransitionMergeRelease:
		// From the release until the merge is active, the loss of either half stops both. With many suspects, a recovery
		// could need colluders for its majority. The lower half makes the same test before it says that it serves.
		return (p.HasLock || !p.HasManySuspects()) && p.allowsResize(transition)
	default:
		return p.allowsResize(transition)
	}
}

// DeriveSuccessor returns the configuration that proposal stands for, or nil if the member lacks the inputs. For a
// split it returns the lower half.
func (p *Planner) DeriveSuccessor(proposal *message.Proposal) *ring.Config {
	switch proposal.Transition {
	case message.TransitionMembers:
		return p.deriveMembers(proposal)
	case message.TransitionOrder:
		return p.deriveOrder(p.Order.Value)
	case message.TransitionStrictOrder:
		return p.deriveOrder(p.StrictOrder.Value)
	case message.TransitionOpen:
		return p.deriveOpen(proposal.OpenSignature)
	case message.TransitionOrderer:
		return p.deriveOrdererChange()
	default:
		return p.deriveResize(proposal.Transition)
	}
}

func (p *Planner) deriveMembers(proposal *message.Proposal) *ring.Config {
	isOutside := func(move ring.Move) bool { return int(move.Slot) >= p.Config.Size() }
	hasUnknownSlot := proposal.Vacant&^p.Config.AllSlots() != 0 || slices.ContainsFunc(proposal.Moves, isOutside)
	if proposal.ListNumber != p.List.GetNumber() || hasUnknownSlot {
		return nil
	}
	return DeriveMembers(p.Config, p.List, proposal, p.getMinSuccessorSize())
}

func (p *Planner) deriveOrder(order *ring.Order) *ring.Config {
	if order == nil {
		return nil
	}
	next := draftSuccessor(p.Config)
	next.Order = order
	return next
}

// deriveOpen returns the successor that ends the loading after a reset, or nil.
func (p *Planner) deriveOpen(signature *identity.Signature) *ring.Config {
	if !p.IsOpenSignature(signature) {
		return nil
	}
	next := draftSuccessor(p.Config)
	next.SetLoading(false)
	return next
}

// IsJustified reports whether the signed reports, the list and the other local evidence support every part of proposal.
func (p *Planner) IsJustified(proposal *message.Proposal) bool {
	switch proposal.Transition {
	case message.TransitionOrder, message.TransitionStrictOrder:
		// A recovered group gives an early order before it is active.
		return p.allowsTransition(proposal.Transition)
	case message.TransitionOpen:
		return p.IsActive && p.IsOpenSignature(proposal.OpenSignature)
	case message.TransitionMembers:
		return p.IsActive && p.isReported(proposal) && p.keepsRunningMajority(proposal)
	default:
		return p.IsActive && p.allowsTransition(proposal.Transition)
	}
}

func (p *Planner) isReported(proposal *message.Proposal) bool {
	supported := p.BuildMemberProposal()
	return proposal.Vacant&^supported.Vacant == 0 &&
		isSubset(proposal.Skipped, supported.Skipped) && isSubset(proposal.Moves, supported.Moves)
}

// keepsRunningMajority reports whether a majority of the successor is known to run. Without one, it could neither take
// over nor be recovered. A decision shows only that a quorum runs, and the members that leave may be part of that.
func (p *Planner) keepsRunningMajority(proposal *message.Proposal) bool {
	filled := assignEpochSlots(p.Config, p.List, proposal, p.getMinSuccessorSize())
	leaving := p.Config.ListAbsentFrom(filled.Next) &^ p.Suspects
	return p.Config.Quorum()-leaving.Count()+p.CountAnswered(filled.Chosen) >= filled.Next.Majority()
}

// AssignAllSlots applies proposal without the limit on the changes of one epoch. The result names every candidate that
// the next epochs will need.
func (p *Planner) AssignAllSlots(proposal *message.Proposal) *Assignment {
	filled := assignSlots(p.Config, p.List, proposal, ring.MaxGroupSize)
	filled.shrink(p.getMinSuccessorSize())
	return filled
}

// CountAnswered returns the number of candidates in indexes that are known to run.
func (p *Planner) CountAnswered(indexes []uint16) (count int) {
	for _, index := range p.Answered {
		if slices.Contains(indexes, index) {
			count++
		}
	}
	return count
}

func (p *Planner) getMinSuccessorSize() int { return p.Network.GetMinSuccessorSize(p.Config) }

func isSubset[T comparable](subset, superset []T) bool {
	return !slices.ContainsFunc(subset, func(element T) bool { return !slices.Contains(superset, element) })
}
