package coordinator

import (
	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/membership/netupdate"
	"pollen.example/pollen/internal/network/rpc"
)

// spreadNetworkUpdates offers the supervisor's network file to random members and the bootstrap peers, because no peer can
// reach a supervisor with a new key or address. It also learns the updates that a restored file lacks.
func (s *Supervisor) spreadNetworkUpdates(mux *rpc.Mux, onUpdate func()) {
	updates := netupdate.New(s.env, s.Transport, mux, s.network, netupdate.Options{
		SampleContacts: s.router.SampleContacts, Store: s.store,
		OnUpdate: func() {
			s.applyLayout()
			s.applyResets()
			onUpdate()
		},
	})
	s.updates = updates
	s.Transport.SetResetCounter(updates)
	offer := func() {
		updates.CheckRandomPeers()
		// All known members may be gone.
		updates.CheckNextBootstrapPeer()
	}
	s.env.After(0, offer)
	env.Repeat(s.env, s.network.Timing.Heartbeat/2, offer)
}
