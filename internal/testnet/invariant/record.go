package invariant

import (
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// keyHistory is what clients have done with one key.
type keyHistory struct {
	key keyspace.Key
	// saved holds the saved versions, promised all that were sent, and fenced those of conditional writes.
	saved, promised, fenced versionLog
	// writes holds the calls that have sent a record.
	writes   []*Write
	returned map[record.Version]bool
}

// versionLog holds ascending versions, each with the time from which a quorum must hold it.
type versionLog []loggedVersion

type loggedVersion struct {
	version record.Version
	addedAt time.Duration
}

func (l *versionLog) add(version record.Version, now time.Duration) {
	if version.Compare(l.getLatest()) > 0 {
		*l = append(*l, loggedVersion{version, now})
	}
}

// findBefore returns the latest version that was added before deadline, or the zero version.
func (l *versionLog) findBefore(deadline time.Duration) record.Version {
	for _, logged := range slices.Backward(*l) {
		if logged.addedAt < deadline {
			return logged.version
		}
	}
	return record.Version{}
}

func (l *versionLog) getLatest() record.Version { return l.findBefore(math.MaxInt64) }

func (m *Monitor) findHistory(key keyspace.Key) *keyHistory {
	if m.histories[key] == nil {
		m.histories[key], m.keys = &keyHistory{key: key, returned: map[record.Version]bool{}}, append(m.keys, key)
	}
	return m.histories[key]
}

// RecordSaved notes that a client was told that version of key is saved, and checks the key.
func (m *Monitor) RecordSaved(key keyspace.Key, version record.Version) {
	m.findHistory(key).saved.add(version, m.getTime())
	m.checkKey(key)
}

// BeginRead notes the start of a lookup. The returned function checks the version that it returns.
func (m *Monitor) BeginRead(key keyspace.Key) (checkResult func(record.Version)) {
	h := m.histories[key]
	if h == nil {
		return func(record.Version) {}
	}
	saved := h.saved.getLatest()
	return func(version record.Version) {
		if version.Compare(saved) < 0 {
			m.reportKeyViolation(key, "stale read: key %.8s returned sequence %d after %d was saved", key, version.Sequence, saved.Sequence)
		}
		h.returned[version] = true
		m.checkEffect(h, version)
	}
}

func (m *Monitor) reportKeyViolation(key keyspace.Key, format string, arguments ...any) {
	m.ReportViolation(key.Prefix(ring.MaxDepth), format, arguments...)
}

// checkKey checks that the members hold the saved record of key, and the evidence of every record that was sent.
func (m *Monitor) checkKey(key keyspace.Key) {
	h := m.histories[key]
	m.checkRegister(key, "saved write", h.saved, record.RoleRecord)
	m.checkRegister(key, "promise", h.promised, record.RoleRecord, record.RolePromise, record.RoleFence)
	m.checkRegister(key, "fence", h.fenced, record.RoleRecord, record.RoleFence)
}

// checkRegister checks that no configuration, however old, has a quorum that would vote below the latest version in log,
// with more than f complete votes. A member votes for its highest entry among roles. So it finds a lost write or a possible
// stale read whether or not a client happens to ask those members now. It also checks that each complete vote
// covers the writes from before its configuration, which finds a faulty takeover at a single member.
func (m *Monitor) checkRegister(key keyspace.Key, subject string, log versionLog, roles ...record.Role) {
	latest := log.getLatest()
	for _, config := range m.held {
		if len(log) == 0 || !config.Prefix.Contains(key) {
			continue
		}
		partialCount, incompleteCount, inherited := 0, 0, log.findBefore(config.unknownAt)
		staleCount := CountMembers(config.Config, func(id identity.ID) bool {
			p := m.peersByID[id]
			if p == nil || m.colluders[id] {
				return m.colluders[id]
			}
			if p.holdsVersion(key, roles, latest) {
				return false
			}
			membership, answers := p.node.Groups.SelectMembership(key, config.Ref)
			isStale := answers && membership.Config.Ref == config.Ref
			if isStale && membership.IsPartial {
				partialCount++
			} else if isStale && !m.oldDisks[id] && !p.holdsVersion(key, roles, inherited) {
				incompleteCount++
			}
			return isStale
		})
		if staleCount >= config.Quorum() && staleCount-partialCount > computeFaultLimit(config.Size()) {
			m.reportKeyViolation(key, "%s lost: %d of %d members of %s would vote below sequence %d of key %.8s",
				subject, staleCount, config.Size(), config.Ref, latest.Sequence, key)
			return
		}
		if incompleteCount > 0 {
			m.reportKeyViolation(key, "incomplete takeover: %d members of %s would vote below sequence %d of key %.8s, a %s from before it",
				incompleteCount, config.Ref, inherited.Sequence, key, subject)
			return
		}
	}
}

// holdsVersion reports whether p stores version or a newer one for the name at key, in one of roles.
func (p *peer) holdsVersion(key keyspace.Key, roles []record.Role, version record.Version) bool {
	return slices.ContainsFunc(roles, func(role record.Role) bool {
		entry, _ := p.store.Lookup(role.DeriveKey(key))
		return entry.Version.Compare(version) >= 0
	})
}
