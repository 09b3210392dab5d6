package invariant

import (
	"cmp"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// MarkErased declares that the identity id never returns.
func (m *Monitor) MarkErased(id identity.ID) { m.erased[id] = true }

// hasDroppedErasedMembers reports whether config is small only because a group that the network does not keep full has
// dropped the slots of erased members, in config or in a predecessor. A colluder beyond those of the lists rules that out.
func (m *Monitor) hasDroppedErasedMembers(config *ring.Config) bool {
	if config.Size() >= m.groupSize || m.countFaulty(config) > m.colluderLimit+m.CountOldDisks(config) {
		return false
	}
	return slices.ContainsFunc(config.Predecessors, func(hash ring.Hash) bool {
		previous := m.configs[hash]
		switch {
		case previous == nil || m.requiresFullGroups && previous.Size() == m.groupSize:
			return false
		case previous.Size() <= config.Size():
			// A group that has only taken a colluder too early has not shrunk.
			return m.countFaulty(previous.Config) >= m.countFaulty(config) && m.hasDroppedErasedMembers(previous.Config)
		}
		return previous.Size()-config.Size() <= CountMembers(previous.Config, func(id identity.ID) bool { return m.erased[id] })
	})
}

// reportShrunkGroup excuses the range of config like a broken assumption, but counts as an open bug.
func (m *Monitor) reportShrunkGroup(config *ring.Config, cause string) {
	m.markLost(config.Prefix)
	if !slices.Contains(m.excusedPrefixes, config.Prefix) {
		m.excusedPrefixes = append(m.excusedPrefixes, config.Prefix)
	}
	description := m.describe("%s has shrunk %s, and has %d faulty members of %d", config.Ref, cause, m.countFaulty(config), config.Size())
	m.findings.ShrunkGroup = cmp.Or(m.findings.ShrunkGroup, description)
}
