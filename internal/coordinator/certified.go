package coordinator

import (
	"pollen.example/pollen/internal/certified/addresstoken"
	"pollen.example/pollen/internal/certified/certifier"
	"pollen.example/pollen/internal/certified/timesync"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/rpc"
)

// serveCertifiedReads creates time origins and endorses headers, if the network uses certified reads.
func (s *Supervisor) serveCertifiedReads(mux *rpc.Mux) {
	s.genesis.createOrigin = func() {}
	if s.network.Timing.CertificateLifetime == 0 {
		return
	}
	// The first origin needs the nonces that the first peers send while they register.
	isAdmitted := func(id identity.ID) bool { return s.genesis.isAllowed || s.registry.Find(id) != nil }
	s.genesis.createOrigin = timesync.ServeOrigins(s.env, mux, s.network, isAdmitted)
	addresstoken.ServeTokens(mux, s.network, s.key, isAdmitted)
	certifier.ServeEndorsements(s.env, s.offload, mux, s.network, s.key, s.router.Find)
}
