package coordinator

import (
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/netupdate"
	"pollen.example/pollen/internal/rpc"
)

// spreadNetworkUpdates offers the supervisor's network file to random members, because no peer can
// reach a supervisor with a new key or address. It also learns the updates that a restored file lacks.
func (s *Supervisor) spreadNetworkUpdates(mux *rpc.Mux, onUpdate func()) {
	updates := netupdate.New(s.env, s.Transport, mux, s.network, netupdate.Options{SampleContacts: s.router.SampleContacts, OnUpdate: onUpdate})
	s.env.After(0, updates.CheckRandomPeers)
	env.Repeat(s.env, s.network.Timing.Heartbeat/2, updates.CheckRandomPeers)
}
