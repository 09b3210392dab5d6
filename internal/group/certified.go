package group

import (
	"cmp"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/statesync"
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
