package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/netupdate"
	"pollen.example/pollen/internal/network/rpc"
)

// serveResets takes the supervisor's part in resets.
func (s *supervisor) serveResets(mux *rpc.Mux) {
	updates := netupdate.New(s.host, s.transport, mux, s.network, netupdate.Options{
		SampleContacts: s.router.SampleContacts,
		OnUpdate: func() {
			for _, proof := range s.router.Routes() {
				if config := proof.Config(); s.network.Resets.IsReplaced(config.Ref) && !config.IsLoading() {
					s.sealed = append(s.sealed, proof)
				}
			}
			s.router.DropRevokedRoutes()
		},
	})
	s.transport.SetResetCounter(updates)
	rpc.Handle(mux, s.handleResetRequest)
}

func (s *supervisor) handleResetRequest(request *rpc.Request, m *message.ResetRequest) {
	reply := new(message.ResetReply)
	switch {
	case m.Step == message.ResetCheckReady, m.Step == message.ResetCheckSuccessors, m.Step == message.ResetProbeGroup:
	case !s.network.Resets.IsLoader(request.From, m.Prefix):
		reply.Refusal = "the sender is not the loader"
	case m.Step == message.ResetListSealed:
		reply.Proofs = s.listSealed(m.Prefix)
	case m.Step == message.ResetProbe && m.Draft != nil:
		reset.Probe(s.host, s.transport, s.network.Timing, m.Draft, m.Source, func(result message.ResetProbeResult) {
			request.Reply(&message.ResetReply{Probe: result})
		})
		return
	case m.Step == message.ResetSample || m.Step == message.ResetSampleWitnesses:
		reply.Draft = s.draftFirstConfig(m.Prefix)
		if reply.Draft == nil {
			reply.Refusal = "too few peers run"
		}
	default:
		reply.Proofs = []*ring.Proof{s.startGroup(m.Draft)}
	}
	request.Reply(reply)
}

// listSealed returns the latest replaced configurations that overlap prefix.
func (s *supervisor) listSealed(prefix keyspace.Prefix) []*ring.Proof {
	proofs := slices.DeleteFunc(slices.Clone(s.sealed), func(proof *ring.Proof) bool { return !proof.Config().Prefix.Overlaps(prefix) })
	return proofs[max(0, len(proofs)-message.MaxResetProofs):]
}

// draftFirstConfig returns nil if too few peers run.
func (s *supervisor) draftFirstConfig(prefix keyspace.Prefix) *ring.Config {
	config := s.draftConfig(prefix)
	if config == nil {
		return nil
	}
	config.Origin, config.Generation = ring.OriginReset, s.network.Resets.FindLatest(prefix).GetFirstGeneration()
	config.SetLoading(true)
	for _, proof := range s.listSealed(prefix) {
		known := proof.Config()
		config.Epoch = max(config.Epoch, known.Epoch+1)
		if extraCount := int(known.Prefix.Length) - int(prefix.Length); extraCount >= 0 {
			config.SplitEpochs = known.SplitEpochs[:max(0, len(known.SplitEpochs)-extraCount)]
		}
	}
	return config
}

func (s *supervisor) grantLease() *message.WriteLeaseReply {
	return &message.WriteLeaseReply{IsGranted: true, LastReset: s.network.Resets.GetLastNumber()}
}
