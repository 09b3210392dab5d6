package admission

import (
	"math"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// Weights only order a sample. Once it has used up the small addresses, all further peers would come from the large
// ones, and so would each list's next members. So a public address gets one slot of a group, and a subnet
// MaxSubnetWeight. Only a group that has more slots than that can fill gets more peers of each. Further peers are spares, which
// get only a vacant slot that nobody else can fill, or substitutes, which get only that of one member.

// Candidate is a peer with the address that has made it eligible.
type Candidate struct {
	Contact *ring.Contact
	// Source is zero if it is unknown or not public. Such a peer counts as an address of its own.
	Source Source
}

// CountWeight returns the number of addresses among sources, with at most MaxSubnetWeight for each subnet.
func CountWeight(sources []Source) (weight int) {
	counts := sourceCounts{}
	for _, source := range sources {
		if counts.isBelow(source, 1) {
			counts.add(source)
			weight++
		}
	}
	return weight
}

// sourceCounts holds the number of peers of each address and subnet.
type sourceCounts map[Source]int

func (c sourceCounts) add(source Source) {
	if source != 0 {
		c[source]++
	}
	if subnet := source.getSubnet(); subnet != 0 {
		c[subnet]++
	}
}

func (c sourceCounts) isBelow(source Source, peersPerAddress int) bool {
	return c[source] < peersPerAddress && c[source.getSubnet()] < peersPerAddress*MaxSubnetWeight
}

// Quota limits the peers of each address in one candidate list.
type Quota struct {
	members       []Candidate
	memberSources map[identity.ID]Source
	isListed      map[identity.ID]bool
	// held counts the members, listed the peers in the list, and seated both.
	held, listed, seated sourceCounts
}

// NewQuota returns the quota of an empty list for a group of members. A member counts against its address whether it
// answers or not, or it would fall silent to make room for the next peer of that address.
func NewQuota(members []Candidate) *Quota {
	q := &Quota{members, map[identity.ID]Source{}, map[identity.ID]bool{}, sourceCounts{}, sourceCounts{}, sourceCounts{}}
	for _, member := range members {
		q.memberSources[member.Contact.ID] = member.Source
		q.held.add(member.Source)
		q.seated.add(member.Source)
	}
	return q
}

// Take counts candidate as listed if it is new and its address has room for it under peersPerAddress. It reports whether it did.
func (q *Quota) Take(candidate Candidate, peersPerAddress int) bool {
	source, isMember := q.memberSources[candidate.Contact.ID]
	counts := q.listed
	if !isMember {
		source, counts = candidate.Source, q.seated
	}
	if q.isListed[candidate.Contact.ID] || !counts.isBelow(source, peersPerAddress) {
		return false
	}
	q.isListed[candidate.Contact.ID] = true
	q.listed.add(source)
	if !isMember {
		q.seated.add(source)
	}
	return true
}

// ListHiddenMembers returns the members that drawn lacks, although it has another peer of their address.
func (q *Quota) ListHiddenMembers(drawn []Candidate) []Candidate {
	isDrawn, hasSource := map[identity.ID]bool{}, map[Source]bool{}
	for _, candidate := range drawn {
		isDrawn[candidate.Contact.ID], hasSource[candidate.Source] = true, candidate.Source != 0
	}
	return slices.DeleteFunc(slices.Clone(q.members), func(member Candidate) bool { return isDrawn[member.Contact.ID] || !hasSource[member.Source] })
}

// Select returns up to maxCount peers for a list, in the order of drawn. runningMembers are the running ones of
// ListHiddenMembers, which stand for their addresses. More peers of each address are taken only to reach slotCount.
func (q *Quota) Select(drawn, runningMembers []Candidate, slotCount, maxCount int) (selected []Candidate) {
	membersBySource := map[Source][]Candidate{}
	for _, member := range runningMembers {
		membersBySource[member.Source] = append(membersBySource[member.Source], member)
	}
	maxPeersPerAddress := q.computeMaxPeersPerAddress(drawn, slotCount)
	for peersPerAddress := 1; peersPerAddress <= maxPeersPerAddress && len(selected) < slotCount; peersPerAddress++ {
		limit := maxCount
		if peersPerAddress > 1 {
			limit = min(maxCount, slotCount)
			if 2*peersPerAddress == slotCount {
				// An address would hold half of the slots. With a further one, the others keep a majority.
				limit = min(maxCount, slotCount+1)
			}
		}
		for _, candidate := range drawn {
			for _, peer := range append(slices.Clip(membersBySource[candidate.Source]), candidate) {
				if len(selected) < limit && q.Take(peer, peersPerAddress) {
					selected = append(selected, peer)
				}
			}
		}
	}
	return selected
}

// SelectSpares returns the further peers of drawn for a list that has listedCount, those of the addresses with the fewest first.
// An address may have an equal share of two peers for each slot. Its running members are listed even beyond that.
func (q *Quota) SelectSpares(drawn, runningMembers []Candidate, slotCount, listedCount int) (spares []Candidate) {
	maxCount := ring.CandidatesPerSlot*slotCount - listedCount
	if maxCount <= 0 {
		return nil
	}
	for _, peer := range slices.Concat(runningMembers, drawn) {
		if _, isMember := q.memberSources[peer.Contact.ID]; isMember && q.Take(peer, slotCount) {
			spares = append(spares, peer)
		}
	}
	return append(spares, q.takeEvenly(drawn, q.computeShare(drawn, ring.CandidatesPerSlot*slotCount), maxCount-len(spares))...)
}

// takeEvenly takes up to maxCount of drawn within maxPeersPerAddress, those of the addresses with the fewest first.
func (q *Quota) takeEvenly(drawn []Candidate, maxPeersPerAddress, maxCount int) (taken []Candidate) {
	for peersPerAddress := 1; peersPerAddress <= maxPeersPerAddress; peersPerAddress++ {
		for _, peer := range drawn {
			if len(taken) < maxCount && q.Take(peer, peersPerAddress) {
				taken = append(taken, peer)
			}
		}
	}
	return taken
}

// CountUsablePeers returns the most peers of one address that a list can name, if the registry has weight addresses.
func (q *Quota) CountUsablePeers(weight float64) int {
	maxCount := int(math.Ceil(float64(ring.CandidatesPerSlot*len(q.members)) / max(1, weight)))
	if maxCount > 1 {
		maxCount = max(maxCount, computeFaultLimit(len(q.members)))
	}
	for _, member := range q.members {
		maxCount = max(maxCount, q.held[member.Source])
	}
	return maxCount
}

// computeMaxPeersPerAddress returns an equal share of slotCount, and one more to replace a failed member. That is within
// the fault limit from 7 slots on.
func (q *Quota) computeMaxPeersPerAddress(drawn []Candidate, slotCount int) int {
	return max(1, min(q.computeShare(drawn, slotCount), computeFaultLimit(slotCount)-1)) + 1
}

// computeShare divides peerCount among the addresses. Those of the members count too, so a partition does not raise it.
func (q *Quota) computeShare(drawn []Candidate, peerCount int) int {
	weight := max(1, CountWeight(ListSources(slices.Concat(q.members, drawn))))
	return (peerCount + weight - 1) / weight
}

func computeFaultLimit(slotCount int) int {
	return (&ring.Config{Members: make([]ring.Member, slotCount)}).FaultLimit()
}

// ListSources returns the Source of each of candidates.
func ListSources(candidates []Candidate) []Source {
	sources := make([]Source, len(candidates))
	for index, candidate := range candidates {
		sources[index] = candidate.Source
	}
	return sources
}

// ListContacts returns the Contact of each of candidates.
func ListContacts(candidates []Candidate) []*ring.Contact {
	contacts := make([]*ring.Contact, len(candidates))
	for index, candidate := range candidates {
		contacts[index] = candidate.Contact
	}
	return contacts
}
