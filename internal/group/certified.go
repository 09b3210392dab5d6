package group

import (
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
