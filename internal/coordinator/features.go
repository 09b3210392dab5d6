package coordinator

import (
	"time"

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

// chooseCertificateLifetime returns the lifetime for the next list of config, or zero if too many members cannot certify.
func (s *Supervisor) chooseCertificateLifetime(config *ring.Config) time.Duration {
	if !s.countSupport(config, capabilities.Certify).IsEnough(config, config.CertificateLifetime() != 0) {
		return 0
	}
	return s.network.Timing.CertificateLifetime
}

// hasLostFeature reports whether the list of g, which is not nil, turns on a feature that too many
// members now lack. Only that causes an early list, so members cannot obtain one sample after another
// by changing what they advertise.
func (s *Supervisor) hasLostFeature(g *group) bool {
	return g.list.CertificateLifetime != 0 && !s.getSummary(g).canCertify && s.chooseCertificateLifetime(g.config()) == 0
}
