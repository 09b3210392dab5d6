package group

import "pollen.example/pollen/internal/ring"

// ListReadableConfigs returns the configurations in which the local peer may answer reads now.
func (g *Manager) ListReadableConfigs() (configs []*ring.Config) {
	for _, m := range g.memberships {
		if m.answersReads() {
			configs = append(configs, m.config)
		}
	}
	return configs
}
