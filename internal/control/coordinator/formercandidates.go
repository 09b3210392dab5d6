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

const formerCandidatesStateName = "supervisor/former-candidates"

func (s *Supervisor) codeFormerCandidates(c *wire.Codec) {
	wire.SliceFunc(c, &s.formerCandidates, ring.MaxCandidates, wire.Ref[ring.Contact])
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

// setFormerCandidates saves the distinct peers in contacts, up to the size of a full reserve.
func (s *Supervisor) setFormerCandidates(contacts []*ring.Contact) {
	contacts = removeDuplicates(contacts)
	s.formerCandidates = contacts[:min(len(contacts), admission.CountReserveCandidates(s.network.GroupSize))]
	s.writeState(formerCandidatesStateName, wire.Func(s.codeFormerCandidates))
}

// recordSample puts contacts, which were drawn for g, before the former candidates. Of the samples that fill a group,
// those of the first group suffice.
func (s *Supervisor) recordSample(g *group, contacts []*ring.Contact) {
	if len(contacts) >= s.network.GroupSize && g != s.groups[0] {
		return
	}
	former := slices.Clone(s.formerCandidates)
	if g.config().Size() < g.sizeAtExtension {
		// The group has shrunk, so no candidate has answered it.
		former = slices.DeleteFunc(former, func(contact *ring.Contact) bool {
			return g.config().FindSlot(contact.ID) < 0 && slices.Contains(g.candidates, contact)
		})
	}
	s.setFormerCandidates(slices.Concat(contacts, former))
}

// fetchFormerCandidates adds the candidates in the lists that the members of g hold, which a restored store may lack.
func (s *Supervisor) fetchFormerCandidates(g *group, onDone func()) {
	s.callAllMembers(g.config(), &message.ListRequest{Tag: message.NewTag(g.config().Hash())}, func(replies []message.Message) {
		contacts := slices.Clone(s.formerCandidates)
		for _, reply := range replies {
			contacts = append(contacts, s.readHeldCandidates(g.config(), reply)...)
		}
		s.setFormerCandidates(contacts)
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

// extendReserve appends the former candidates that the list of g lacks, if that list lets g shrink.
func (s *Supervisor) extendReserve(g *group) {
	g.sizeAtExtension = 0
	if int(g.list.Size) >= g.config().Size() {
		return
	}
	g.sizeAtExtension = g.config().Size()
	for _, former := range s.formerCandidates {
		if !slices.ContainsFunc(g.candidates, func(listed *ring.Contact) bool { return listed.ID == former.ID }) {
			g.candidates = append(g.candidates, former)
		}
	}
}
