package coordinator

import (
	"pollen.example/pollen/internal/capabilities"
	"pollen.example/pollen/internal/ring"
)

// countSupport counts the registered members of config by whether they have capability.
func (s *Supervisor) countSupport(config *ring.Config, capability capabilities.Set) (support capabilities.Support) {
	for _, member := range config.Members {
		switch entry := s.registry.Find(member.ID); {
		case entry == nil:
		case entry.GetBuild().Capabilities&capability != 0:
			support.CapableCount++
		default:
			support.IncapableCount++
		}
	}
	return support
}
