package coordinator

import (
	"slices"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// A member counts against the address from which it was sampled for as long as it holds its slot. The registry cannot
// tell that address, because the member may have moved or ended its registration.

// maxUsableLists bounds listing.usableLists for a group that uses none of them.
const maxUsableLists = 8

// hasPublicPeers reports whether samples need a quota, which limits only the peers on public addresses. The hosts in the network file
// stand for the peers of other shards, but their names may resolve to private addresses here.
func (s *Supervisor) hasPublicPeers() bool {
	return s.registry.HasPublicAddress() || s.network.HasPublicHost()
}

// rememberSources adds the current list of g to usableLists.
func (g *group) rememberSources() {
	if g.sources != nil {
		g.usableLists = slices.Insert(g.usableLists[:min(len(g.usableLists), maxUsableLists-1)], 0, g.listUsage)
	}
}

// forgetOlderSources removes the lists before the one that the configuration of g has used.
func (g *group) forgetOlderSources() {
	g.usableLists = slices.DeleteFunc(g.usableLists, func(usage *listUsage) bool { return usage.number < g.config().ListNumber })
}

// findSource returns the address for which one of origins has listed id, or else its registered one, or zero.
func (s *Supervisor) findSource(id identity.ID, origins table) admission.Source {
	for _, origin := range origins {
		if source := origin.memberSources[id]; source != 0 {
			return source
		}
		for _, usage := range origin.usableLists {
			if index := slices.IndexFunc(usage.sample, func(listed *ring.Contact) bool { return listed.ID == id }); index >= 0 {
				return usage.sources[index]
			}
		}
	}
	if entry := s.registry.Find(id); entry != nil {
		return entry.GetSource()
	}
	return 0
}

// findMemberSources returns the addresses of the members of config, which follows the configurations of origins. It
// returns nil without public peers.
func (s *Supervisor) findMemberSources(config *ring.Config, origins table) map[identity.ID]admission.Source {
	if !s.hasPublicPeers() {
		return nil
	}
	sources := make(map[identity.ID]admission.Source, config.Size())
	for _, member := range config.Members {
		sources[member.ID] = s.findSource(member.ID, origins)
	}
	return sources
}

// storedSource is the address of one member.
type storedSource struct {
	id     identity.ID
	source admission.Source
}

// Code implements wire.Value.
func (s *storedSource) Code(c *wire.Codec) {
	s.id.Code(c)
	wire.Uint(c, &s.source)
}

func codeStoredSources(sources *[]storedSource) wire.Value {
	return wire.Func(func(c *wire.Codec) { wire.Slice(c, sources, ring.MaxGroupSize) })
}

// saveMemberSources stores the addresses of the members of g. Otherwise one could hide its members from a restarted
// supervisor, and get as many again.
func (s *Supervisor) saveMemberSources(g *group) {
	var sources []storedSource
	for _, member := range g.config().Members {
		if source := g.memberSources[member.ID]; source != 0 {
			sources = append(sources, storedSource{member.ID, source})
		}
	}
	if name := sourcesStatePrefix + g.prefix().String(); len(sources) > 0 {
		s.writeState(name, codeStoredSources(&sources))
	} else if s.store.State(name) != nil {
		s.store.SetState(name, nil)
	}
}

func (s *Supervisor) restoreMemberSources(g *group) error {
	var sources []storedSource
	err := s.readState(sourcesStatePrefix+g.prefix().String(), codeStoredSources(&sources))
	for _, stored := range sources {
		if g.memberSources == nil {
			g.memberSources = map[identity.ID]admission.Source{}
		}
		g.memberSources[stored.id] = stored.source
	}
	return err
}

// listMembersWithoutSource returns the members of g whose address is unknown. After a takeover, those of other shards are.
func (g *group) listMembersWithoutSource() (ids []identity.ID) {
	for _, member := range g.config().Members {
		if g.memberSources[member.ID] == 0 {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// completeMemberSources sets the unknown addresses of those of ids that are still members of g to sources, which a supplier has sent.
func (g *group) completeMemberSources(ids []identity.ID, sources []admission.Source) {
	for index, source := range sources[:min(len(sources), len(ids))] {
		if known, isMember := g.memberSources[ids[index]]; isMember && known == 0 {
			g.memberSources[ids[index]] = source
		}
	}
}

// newQuota returns the quota for a list of g, or for a new group if g is nil.
func (s *Supervisor) newQuota(g *group) *admission.Quota {
	if g == nil {
		return admission.NewQuota(nil)
	}
	g.memberSources = s.findMemberSources(g.config(), table{g})
	var members []admission.Candidate
	for slot, member := range g.config().Members {
		members = append(members, admission.Candidate{Contact: new(s.findContact(g.config(), slot)), Source: g.memberSources[member.ID]})
	}
	return admission.NewQuota(members)
}

// countRequiredSlots returns the size of g. For a new group, g is nil, and the size is the largest that the ring has or starts with.
func (s *Supervisor) countRequiredSlots(g *group) int {
	if g != nil {
		return g.config().Size()
	}
	slotCount := s.network.GenesisPeers
	for _, known := range s.listKnownConfigs(keyspace.Prefix{}) {
		slotCount = max(slotCount, known.Size())
	}
	return min(slotCount, s.network.GroupSize)
}

// applyQuota passes up to maxCount of drawn, within the limits of each address for the group g, and its spares and substitutes to onDone.
func (s *Supervisor) applyQuota(g *group, drawn []admission.Candidate, maxCount int, onDone func(selected, spares []admission.Candidate, substitutes []admission.Substitute)) {
	hidden := s.newQuota(g).ListHiddenMembers(drawn)
	s.findSilentPeers(admission.ListContacts(hidden), func(silent map[identity.ID]bool) {
		// The group may have changed meanwhile.
		running := slices.DeleteFunc(hidden, func(member admission.Candidate) bool {
			return silent[member.Contact.ID] || g.config().FindSlot(member.Contact.ID) < 0
		})
		quota, slotCount := s.newQuota(g), s.countRequiredSlots(g)
		selected := quota.Select(drawn, running, slotCount, maxCount)
		if len(selected) == 0 {
			onDone(nil, nil, nil)
			return
		}
		spares := quota.SelectSpares(drawn, running, slotCount, len(selected))
		onDone(selected, spares, quota.SelectSubstitutes(drawn))
	})
}
