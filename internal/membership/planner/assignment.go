package planner

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// draftSuccessor returns the next epoch of current with the same members.
func draftSuccessor(current *ring.Config) *ring.Config {
	next := *current
	next.Epoch++
	next.Origin = ring.OriginChange
	next.Predecessors = []ring.Hash{current.Hash()}
	next.Members = slices.Clone(current.Members)
	next.SetVoidOrders(nil)
	return &next
}

// DeriveMembers returns the successor of current that a TransitionMembers proposal stands for.
// It replaces so few members that the continuing ones can form the next quorum, and keeps minSize slots.
func DeriveMembers(current *ring.Config, list *ring.CandidateList, proposal *message.Proposal, minSize int) *ring.Config {
	a := assignEpochSlots(current, list, proposal, minSize)
	a.selectRelays()
	return a.Next
}

func assignEpochSlots(current *ring.Config, list *ring.CandidateList, proposal *message.Proposal, minSize int) *Assignment {
	replacementLimit := max(1, current.FaultLimit())
	a := assignSlots(current, list, proposal, replacementLimit)
	a.shrink(max(minSize, current.Size()-replacementLimit))
	return a
}

// Assignment fills slots from a candidate list. It is a pure function of its inputs, so every
// member derives the same configuration from a proposal.
type Assignment struct {
	Next *ring.Config
	// Chosen holds the list indexes of the candidates that got a slot.
	Chosen []uint16
	// Unfilled holds the vacant slots for which the list has no candidate, and replaced those that got one.
	Unfilled, replaced ring.Slots

	current *ring.Config
	list    *ring.CandidateList
	// excluded holds the candidates that are skipped or chosen.
	excluded map[identity.ID]bool
	// regularPeers is set by isSpare.
	regularPeers map[identity.ID]bool
}

// selectRelays completes the relays of the successor, whose members are final.
func (a *Assignment) selectRelays() {
	var candidates []ring.Contact
	if a.list != nil {
		candidates = a.list.Candidates
	}
	a.Next.SetOutsideRelays(candidates)
}

// assignSlots applies proposal to current, replacing at most replacementLimit members and removing no slot.
// list is the list that the proposal names, or nil.
func assignSlots(current *ring.Config, list *ring.CandidateList, proposal *message.Proposal, replacementLimit int) *Assignment {
	a := fillVacancies(current, list, proposal, replacementLimit)
	if list != nil {
		// Growth comes first, or a rotation could take its only candidate. An added slot is no replacement.
		a.grow(current)
		addedCount := a.Next.Size() - current.Size()
		a.rotate(current.Size(), proposal.Vacant, countEndingTerms(current, list), replacementLimit+addedCount)
	}
	return a
}

// fillVacancies is assignSlots without ending a term or changing the size.
func fillVacancies(current *ring.Config, list *ring.CandidateList, proposal *message.Proposal, replacementLimit int) *Assignment {
	a := &Assignment{Next: draftSuccessor(current), current: current, list: list, excluded: make(map[identity.ID]bool, len(proposal.Skipped))}
	for _, move := range proposal.Moves {
		a.Next.Members[move.Slot] = ring.NewMember(current.Members[move.Slot].ID, move.Endpoint)
	}
	if list == nil {
		a.Unfilled = proposal.Vacant
		return a
	}
	for _, index := range proposal.Skipped {
		if int(index) < len(list.Candidates) {
			a.excluded[list.Candidates[index].ID] = true
		}
	}
	endingTermCount := countEndingTerms(current, list)
	if endingTermCount > 0 {
		a.Next.ListNumber, a.Next.ReserveCursor, a.Next.ReplacementCount = list.Number, 0, 0
	}
	a.replaceVacant(proposal.Vacant, endingTermCount, replacementLimit)
	return a
}

// countEndingTerms returns the number of terms that list ends, which is zero unless it is new to current. The list of a
// predecessor ends none: both halves of a split would take the same candidates.
func countEndingTerms(current *ring.Config, list *ring.CandidateList) int {
	if list.Number <= current.ListNumber || list.Prefix != current.Prefix {
		return 0
	}
	termCount := max(1, current.Size()/ring.ListsPerTerm)
	if list.Resize == ring.ResizePrepare {
		return 2 * termCount
	}
	return termCount
}

func (a *Assignment) replaceVacant(vacant ring.Slots, endingTermCount, replacementLimit int) {
	for slot := range vacant.All() {
		if len(a.Chosen) >= replacementLimit {
			return
		}
		member, found := a.takeSubstitute(slot)
		if !found {
			member, found = a.takeReplacement(slot, endingTermCount)
		}
		if !found {
			member, found = a.takeSpare()
		}
		if found {
			a.Next.Members[slot], a.replaced = member, a.replaced.With(slot)
			a.Next.ReplacementCount++
		} else {
			a.Unfilled = a.Unfilled.With(slot)
		}
	}
}

// findReplacement returns the part of Chosen that has filled the vacant slot, which may be empty.
func (a *Assignment) findReplacement(slot int) []uint16 {
	if rank := slices.Index(slices.Collect(a.replaced.All()), slot); rank >= 0 {
		return a.Chosen[rank : rank+1]
	}
	return nil
}

// rotate ends the term of the slots at the rotation cursor, among the first size, until Chosen has maxChosenCount candidates.
// A term belongs to its slot, so a replacement inherits what is left of it.
func (a *Assignment) rotate(size int, vacant ring.Slots, termCount, maxChosenCount int) {
	for range termCount {
		slot := int(a.Next.RotationCursor) % size
		if !vacant.Has(slot) {
			if len(a.Chosen) >= maxChosenCount {
				return
			}
			member, found := a.takeCandidate(slot)
			if found {
				a.Next.Members[slot] = member
			}
		}
		a.Next.RotationCursor = uint8((slot + 1) % size)
	}
}

// grow adds slots up to the size in the list. A group at most doubles per epoch.
func (a *Assignment) grow(current *ring.Config) {
	for a.Next.Size() < min(int(a.list.Size), 2*current.Size()) {
		member, found := a.takeCandidate(a.Next.Size())
		if !found {
			break
		}
		a.Next.Members = append(a.Next.Members, member)
	}
}

// shrink removes slots that nobody can fill, down to the size in the list or minSize.
func (a *Assignment) shrink(minSize int) {
	if a.list != nil && a.Unfilled != 0 {
		a.removeUnfilled(max(minSize, int(a.list.Size), a.countKnownPeers()))
	}
}

// countKnownPeers returns the number of peers that the supervisor has sampled, or that hold a filled slot. It exceeds the size
// of a short list that comes from another side of a partition.
func (a *Assignment) countKnownPeers() int {
	known := a.collectSlotCandidates()
	for slot := range (a.Next.AllSlots() &^ a.Unfilled).All() {
		known[a.Next.Members[slot].ID] = true
	}
	return len(known)
}

func (a *Assignment) collectSlotCandidates() map[identity.ID]bool {
	ids := make(map[identity.ID]bool, a.list.ReserveStart())
	for _, candidate := range a.list.Candidates[:a.list.ReserveStart()] {
		ids[candidate.ID] = true
	}
	return ids
}

// isSpare reports whether the candidate at index may only fill a vacancy that no other can. If the slots share candidates, they
// have the whole sample. The other peers of the reserve are then beyond the quota of their address, or from earlier lists.
func (a *Assignment) isSpare(index int) bool {
	if index < a.list.ReserveStart() {
		return false
	}
	if a.regularPeers == nil {
		a.regularPeers = a.collectSlotCandidates()
	}
	return len(a.regularPeers) < a.list.ReserveStart() && !a.regularPeers[a.list.Candidates[index].ID]
}

// removeUnfilled deletes unfilled slots, the last first, until the group has minSize.
func (a *Assignment) removeUnfilled(minSize int) {
	for _, slot := range slices.Backward(slices.Collect(a.Unfilled.All())) {
		if a.Next.Size() > minSize {
			a.Next.Members = slices.Delete(a.Next.Members, slot, slot+1)
			a.Unfilled = a.Unfilled.Without(slot)
		}
	}
}

// TakeSpareCandidates returns the list indexes of up to count further candidates of the reserve.
func (a *Assignment) TakeSpareCandidates(count int) []uint16 {
	chosenCount := len(a.Chosen)
	for range count {
		if _, found := a.takeFromReserve(); !found {
			a.takeSpare()
		}
	}
	return a.Chosen[chosenCount:]
}

// takeCandidate returns the first available candidate of slot, or else of the reserve.
func (a *Assignment) takeCandidate(slot int) (ring.Member, bool) {
	member, found := a.takeFromSlot(slot)
	if found {
		return member, true
	}
	return a.takeFromReserve()
}

func (a *Assignment) takeFromSlot(slot int) (ring.Member, bool) {
	end := min((slot+1)*ring.CandidatesPerSlot, a.list.ReserveStart())
	for index := slot * ring.CandidatesPerSlot; index < end; index++ {
		member, taken := a.take(index)
		if taken {
			return member, true
		}
	}
	return ring.Member{}, false
}

func (a *Assignment) takeFromReserve() (ring.Member, bool) {
	reserveStart := a.list.ReserveStart()
	reserveSize := len(a.list.Candidates) - reserveStart
	for offset := range reserveSize {
		cursor := (int(a.Next.ReserveCursor) + offset) % reserveSize
		member, taken := a.take(reserveStart + cursor)
		if taken {
			a.Next.ReserveCursor = uint16(cursor + 1)
			return member, true
		}
	}
	return ring.Member{}, false
}

// takeSubstitute returns the substitute for the member in slot. It precedes the other candidates, which the other vacancies need.
func (a *Assignment) takeSubstitute(slot int) (ring.Member, bool) {
	for _, substitution := range a.list.Substitutions {
		if substitution.MemberID == a.Next.Members[slot].ID {
			return a.takeAny(int(substitution.CandidateIndex))
		}
	}
	return ring.Member{}, false
}

// takeSpare returns the first available candidate of the reserve, spares included and substitutes excluded.
func (a *Assignment) takeSpare() (ring.Member, bool) {
	for index := a.list.ReserveStart(); index < len(a.list.Candidates); index++ {
		if slices.ContainsFunc(a.list.Substitutions, func(s ring.Substitution) bool { return int(s.CandidateIndex) == index }) {
			continue
		}
		if member, taken := a.takeAny(index); taken {
			return member, true
		}
	}
	return ring.Member{}, false
}

func (a *Assignment) take(index int) (ring.Member, bool) {
	if a.isSpare(index) {
		return ring.Member{}, false
	}
	return a.takeAny(index)
}

func (a *Assignment) takeAny(index int) (ring.Member, bool) {
	candidate := a.list.Candidates[index]
	if a.excluded[candidate.ID] || a.current.FindSlot(candidate.ID) >= 0 {
		return ring.Member{}, false
	}
	a.excluded[candidate.ID] = true
	a.Chosen = append(a.Chosen, uint16(index))
	return candidate.ToMember(), true
}
