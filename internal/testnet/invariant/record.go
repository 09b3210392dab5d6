package invariant

import (
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

type savedVersion struct {
	version record.Version
	savedAt time.Duration
}

// findSaved returns the latest version of key that was saved before deadline, or the zero version.
func (m *Monitor) findSaved(key keyspace.Key, deadline time.Duration) record.Version {
	for _, saved := range slices.Backward(m.saved[key]) {
		if saved.savedAt < deadline {
			return saved.version
		}
	}
	return record.Version{}
}

func (m *Monitor) findLatestSaved(key keyspace.Key) record.Version {
	return m.findSaved(key, math.MaxInt64)
}

// RecordSaved notes that a client was told that version of key is saved, and checks the key.
func (m *Monitor) RecordSaved(key keyspace.Key, version record.Version) {
	if m.saved[key] == nil {
		m.savedKeys = append(m.savedKeys, key)
	}
	if version.Compare(m.findLatestSaved(key)) > 0 {
		m.saved[key] = append(m.saved[key], savedVersion{version, m.getTime()})
	}
	m.checkKey(key)
}

// BeginRead notes the start of a lookup. The returned function checks the version that it returns.
func (m *Monitor) BeginRead(key keyspace.Key) (checkResult func(record.Version)) {
	saved := m.findLatestSaved(key)
	return func(version record.Version) {
		if version.Compare(saved) < 0 {
			m.ReportViolation(key.Prefix(ring.MaxDepth), "stale read: key %.8s returned sequence %d after %d was saved", key, version.Sequence, saved.Sequence)
		}
	}
}

// checkKey checks that no configuration, however old, has a quorum that would vote for a version
// below the saved one, with more than f complete votes. So it finds a lost write or a possible stale read
// whether or not a client happens to ask those members now. It also checks that each complete vote
// covers the writes from before its configuration, which finds a faulty takeover at a single member.
func (m *Monitor) checkKey(key keyspace.Key) {
	saved := m.findLatestSaved(key)
	for _, config := range m.held {
		if !config.Prefix.Contains(key) {
			continue
		}
		partialCount, incompleteCount, inherited := 0, 0, m.findSaved(key, config.unknownAt)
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
			} else if isStale && !m.oldDisks[id] && entry.Version.Compare(inherited) < 0 {
				incompleteCount++
			}
			return isStale
		})
		if staleCount >= config.Quorum() && staleCount-partialCount > computeFaultLimit(config.Size()) {
			m.ReportViolation(key.Prefix(ring.MaxDepth), "saved write lost: %d of %d members of %s would vote below sequence %d of key %.8s",
				staleCount, config.Size(), config.Ref, saved.Sequence, key)
			return
		}
		if incompleteCount > 0 {
			m.ReportViolation(key.Prefix(ring.MaxDepth), "incomplete takeover: %d members of %s would vote below sequence %d of key %.8s, which was saved before it",
				incompleteCount, config.Ref, inherited.Sequence, key)
			return
		}
	}
}
