package scale

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/link"
)

// supervisorStub is the endpoint at the supervisor's address. It has no registry.
type supervisorStub struct {
	*transport.Endpoint
	env chargingEnv
	mux rpc.Mux
}

// startSupervisor must add the first peer, which has the address in s.network.
func (s *study) startSupervisor() {
	p := s.addPeer(link.Profile{})
	p.host = s.clock.AddHost("supervisor", p.Address)
	stub := &supervisorStub{env: chargingEnv{p.host, p}}
	stub.Endpoint = transport.New(stub.env, s.supervisorKey, s.network.ID, transport.Options{UploadLimit: unlimitedUpload})
	p.host.SetReceiver(stub.Receive)
	stub.SetHandler(stub.mux.Dispatch)
	rpc.Handle(&stub.mux, func(request *rpc.Request, _ *message.WriteLeaseRequest) {
		request.Reply(&message.WriteLeaseReply{IsGranted: true})
	})
	s.supervisor = stub
}
