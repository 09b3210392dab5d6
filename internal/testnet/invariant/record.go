package invariant

import (
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// RecordSaved notes that a client was told that version of key is saved, and checks the key.
func (m *Monitor) RecordSaved(key keyspace.Key, version record.Version) {
	previous, exists := m.saved[key]
	if !exists {
		m.savedKeys = append(m.savedKeys, key)
	}
	if version.Compare(previous) > 0 {
		m.saved[key] = version
	}
	m.checkKey(key)
}

// BeginRead notes the start of a lookup. The returned function checks the version that it returns.
func (m *Monitor) BeginRead(key keyspace.Key) (checkResult func(record.Version)) {
	saved := m.saved[key]
	return func(version record.Version) {
		if version.Compare(saved) < 0 {
			m.ReportViolation(key.Prefix(ring.MaxDepth), "stale read: key %.8s returned sequence %d after %d was saved", key, version.Sequence, saved.Sequence)
		}
	}
}

// checkKey checks that no configuration, however old, has a quorum that would vote for a version
// below the saved one, with more than f complete votes. So it finds a lost write or a possible stale read
// whether or not a client happens to ask those members now.
func (m *Monitor) checkKey(key keyspace.Key) {
	saved := m.saved[key]
	for _, config := range m.held {
		if !config.Prefix.Contains(key) {
			continue
		}
		partialCount := 0
		staleCount := CountMembers(config.Config, func(id identity.ID) bool {
			p := m.peersByID[id]
			if p == nil || m.colluders[id] {
				return m.colluders[id]
			}
			membership, answers := p.node.Groups.SelectMembership(key, config.Ref)
			entry, _ := p.store.Lookup(key)
			isStale := answers && membership.Config.Ref == config.Ref && entry.Version.Compare(saved) < 0
			if isStale && membership.IsPartial {
				partialCount++
			}
			return isStale
		})
		if staleCount >= config.Quorum() && staleCount-partialCount > computeFaultLimit(config.Size()) {
			m.ReportViolation(key.Prefix(ring.MaxDepth), "saved write lost: %d of %d members of %s would vote below sequence %d of key %.8s",
				staleCount, config.Size(), config.Ref, saved.Sequence, key)
			return
		}
	}
}
