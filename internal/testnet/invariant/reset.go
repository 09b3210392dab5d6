package invariant

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// checkConflictingStart checks that one reset starts only one group for each key. config has not been observed before.
func (m *Monitor) checkConflictingStart(config *ring.Config) {
	for _, other := range m.observed {
		if config.Origin == ring.OriginReset && other.Origin == ring.OriginReset &&
			config.Generation == other.Generation && config.Prefix.Overlaps(other.Prefix) {
			m.ReportDefect("two successors: one reset has started %s and %s", config.Ref, other.Ref)
		}
	}
}

// ListSealed returns the configurations that resets have replaced, and whose records no later group serves yet.
func (m *Monitor) ListSealed(resets *ring.ResetList) []*ring.Config {
	return slices.DeleteFunc(m.ListUnserved(resets), (*ring.Config).IsLoading)
}

// ListUnserved is ListSealed with the loading groups of abandoned resets.
func (m *Monitor) ListUnserved(resets *ring.ResetList) (configs []*ring.Config) {
	for _, config := range m.observed {
		if !resets.IsReplaced(config.Ref) {
			continue
		}
		var served []keyspace.Prefix
		for _, other := range m.observed {
			if other.wasKnownActive && !other.IsLoading() && other.Supersedes(config.Ref) {
				served = append(served, other.Prefix)
			}
		}
		if !config.Prefix.IsCoveredBy(served) {
			configs = append(configs, config.Config)
		}
	}
	return configs
}

// HasHonestMember reports whether an honest peer held a configuration that satisfies matches at the last sweep.
func (m *Monitor) HasHonestMember(matches func(*ring.Config) bool) bool {
	for _, p := range m.peers {
		for config := range p.configs {
			if !m.colluders[p.node.Transport.Self()] && matches(config) {
				return true
			}
		}
	}
	return false
}

// CountOldDisks returns the number of members of config for which MarkOldDisk was called.
func (m *Monitor) CountOldDisks(config *ring.Config) int {
	return CountMembers(config, func(id identity.ID) bool { return m.oldDisks[id] })
}

// MayHaveSavedWrites reports whether config has been active, or is a proven recovery.
func (m *Monitor) MayHaveSavedWrites(config *ring.Config) bool {
	observed := m.configs[config.Hash()]
	return observed != nil && observed.maySaveWrites() && !config.IsLoading()
}
