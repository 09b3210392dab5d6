package group

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
)

// GetSyncService returns the service that compares the peer's index with those of others.
func (g *Manager) GetSyncService() *statesync.Service { return g.transfers }

// ListReadableConfigs returns the configurations in which the local peer may answer reads now.
func (g *Manager) ListReadableConfigs() (configs []*ring.Config) {
	for _, m := range g.memberships {
		if m.answersReads() {
			configs = append(configs, m.config)
		}
	}
	return configs
}

// SetReadProbe sets the function that makes a certified read of key, and calls onAnswer if it succeeds within timeout.
func (g *Manager) SetReadProbe(probe func(key keyspace.Key, timeout time.Duration, onAnswer func())) {
	g.probeRead = probe
}

// checkCertifiedReads reports whether the range has recently answered a certified read, and repeats that read.
func (m *membership) checkCertifiedReads() bool {
	if probe := m.manager.probeRead; probe != nil && m.tryStartInterval(&m.readProbedAt, callTimeout/2) {
		probe(m.config.Prefix.FirstKey(), callTimeout/2, func() { m.readAnsweredAt = m.env.Now() })
	}
	return env.IsRecent(m.readAnsweredAt, m.env.Now(), 2*callTimeout)
}

// OmitUnacknowledged returns stored, a snapshot of the store, without the versions that are newer than at the
// freeze in config, except for the keys of joint acknowledgements. After a restart, it omits nothing.
func (g *Manager) OmitUnacknowledged(config *ring.Config, stored store.Index) store.Index {
	var restored []store.Entry
	for _, m := range g.memberships {
		if m.config != config || m.state != stateFrozen || m.joint == nil {
			continue
		}
		for entry := range stored.Diff(m.frozenIndex, config.Prefix) {
			if frozen, _ := m.frozenIndex.Lookup(entry.Key); entry.Version.Compare(frozen.Version) > 0 && !m.joint.Keys[entry.Key] {
				restored = append(restored, store.Entry{Key: entry.Key, Version: frozen.Version})
			}
		}
	}
	return stored.With(restored...)
}

// SetCheckpointObserver passes each checkpoint that the peer has stored for successor to observer.
func (g *Manager) SetCheckpointObserver(observer func(successor *ring.Config, index store.Index)) {
	g.checkpoints.SetObserver(observer)
}

// haveOldCertificatesExpired reports whether the open membership may vote on a successor, which can
// lower the commit wait to the current lifetime.
func (m *membership) haveOldCertificatesExpired() bool {
	if !m.config.HasInheritedCommitWait() {
		return true
	}
	m.openedAt = cmp.Or(m.openedAt, m.env.Now())
	remaining := m.openedAt + m.config.CommitWait() - m.env.Now()
	if remaining > 0 {
		m.scheduleTick(remaining)
	}
	return remaining <= 0
}
