package coordinator

import (
	"slices"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// A list below a group's size lets it remove the slots that no candidate fills. The supervisor cannot tell peers that have
// left from peers that it does not reach. So such a list also names the candidates of earlier lists, and the
// group shrinks only if those do not answer its own invitations.

const (
	formerCandidatesStateName = "supervisor/former-candidates"
	formerSourcesStateName    = "supervisor/former-sources"
)

func (s *Supervisor) codeFormerCandidates(c *wire.Codec) {
	wire.SliceFunc(c, &s.formerCandidates, ring.MaxCandidates, wire.Ref[ring.Contact])
}

func (s *Supervisor) codeFormerSources(c *wire.Codec) {
	wire.SliceFunc(c, &s.formerSources, ring.MaxCandidates, wire.Uint[admission.Source])
}

// attachSources pairs contacts with sources, which may be nil. A peer without one gets its registered address.
func (s *Supervisor) attachSources(contacts []*ring.Contact, sources []admission.Source) (candidates []admission.Candidate) {
	for index, contact := range contacts {
		candidate := admission.Candidate{Contact: contact}
		if len(sources) == len(contacts) && sources[index] != 0 {
			candidate.Source = sources[index]
		} else {
			candidate.Source = s.findSource(contact.ID, nil)
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

func (s *Supervisor) listFormerCandidates() []admission.Candidate {
	return s.attachSources(s.formerCandidates, s.formerSources)
}

// removeDuplicates keeps the first occurrence of each peer in contacts.
func removeDuplicates(contacts []*ring.Contact) []*ring.Contact {
	isSeen := map[identity.ID]bool{}
	return slices.DeleteFunc(contacts, func(contact *ring.Contact) bool {
		isDuplicate := isSeen[contact.ID]
		isSeen[contact.ID] = true
		return isDuplicate
	})
}

// setFormerCandidates saves the first peer of each address in candidates, up to the size of a full reserve.
func (s *Supervisor) setFormerCandidates(candidates []admission.Candidate) {
	quota := admission.NewQuota(nil)
	candidates = slices.DeleteFunc(candidates, func(candidate admission.Candidate) bool { return !quota.Take(candidate, 1) })
	candidates = candidates[:min(len(candidates), admission.CountReserveCandidates(s.network.GroupSize))]
	s.formerCandidates, s.formerSources = admission.ListContacts(candidates), admission.ListSources(candidates)
	s.writeState(formerCandidatesStateName, wire.Func(s.codeFormerCandidates))
	s.writeState(formerSourcesStateName, wire.Func(s.codeFormerSources))
}

// recordSample puts the peers that were drawn for g, before the former candidates. Of the samples that fill a group,
// those of the first group suffice.
func (s *Supervisor) recordSample(g *group, drawn sample) {
	if len(drawn.contacts) >= s.network.GroupSize && g != s.groups[0] {
		return
	}
	former := s.listFormerCandidates()
	if g.config().Size() < g.sizeAtExtension {
		// The group has shrunk, so no candidate has answered it.
		former = slices.DeleteFunc(former, func(candidate admission.Candidate) bool {
			return g.config().FindSlot(candidate.Contact.ID) < 0 && slices.Contains(g.candidates, candidate.Contact)
		})
	}
	s.setFormerCandidates(slices.Concat(s.attachSources(drawn.contacts, drawn.sources), former))
}

// fetchFormerCandidates adds the candidates in the lists that the members of g hold, which a restored store may lack.
func (s *Supervisor) fetchFormerCandidates(g *group, onDone func()) {
	s.callAllMembers(g.config(), &message.ListRequest{Tag: message.NewTag(g.config().Hash())}, func(replies []message.Message) {
		candidates := s.listFormerCandidates()
		for _, reply := range replies {
			candidates = append(candidates, s.attachSources(s.readHeldCandidates(g.config(), reply), nil)...)
		}
		s.setFormerCandidates(candidates)
		onDone()
	})
}

// readHeldCandidates returns the candidates in reply, which may be nil, if it holds a list that the members of config may use.
func (s *Supervisor) readHeldCandidates(config *ring.Config, reply message.Message) (contacts []*ring.Contact) {
	held, isList := reply.(*message.ListReply)
	if !isList || held.List == nil || !held.List.Prefix.Overlaps(config.Prefix) || held.List.Number < config.ListNumber || held.List.Verify(s.network) != nil {
		return nil
	}
	for _, candidate := range held.List.Candidates {
		contacts = append(contacts, &candidate)
	}
	return contacts
}

// extendReserve appends the former candidates of the addresses that the list of g lacks, if that list lets g shrink.
func (s *Supervisor) extendReserve(g *group) {
	g.sizeAtExtension = 0
	if int(g.list.Size) >= g.config().Size() {
		return
	}
	g.sizeAtExtension = g.config().Size()
	quota := s.newQuota(g)
	for _, listed := range s.attachSources(g.sample, g.sources) {
		quota.Take(listed, ring.MaxGroupSize)
	}
	for _, former := range s.listFormerCandidates() {
		if len(g.candidates) < ring.MaxCandidates && quota.Take(former, 1) {
			g.candidates = append(g.candidates, former.Contact)
		}
	}
}
