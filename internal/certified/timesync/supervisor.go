package timesync

import (
	"time"

	"pollen.example/pollen/internal/admission"
	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// getOriginInterval returns the time between two origins, which is also the age from which
// certificates use one. Every peer has asked the supervisor by then.
func getOriginInterval(network *ring.Network) time.Duration { return network.Timing.Lease / 2 }

// ServeOrigins creates the supervisor's origins and reports them to peers. It stores the nonces of the
// peers that isAdmitted accepts. The returned function creates an additional origin, for a new ring.
func ServeOrigins(e env.Env, mux *rpc.Mux, network *ring.Network, isAdmitted func(identity.ID) bool) (createOrigin func()) {
	ledger := timebound.NewLedger(admission.MaxEntries, getOriginInterval(network), e.Random().Uint64())
	rpc.Handle(mux, func(request *rpc.Request, m *message.OriginRequest) {
		reply := new(message.OriginReply)
		if isAdmitted(request.From) {
			reply.ExpectedPrevious = ledger.AddNonce(request.From, m.Nonce, m.Previous, e.Now())
		}
		reply.Reports = ledger.BuildReports(request.From, e.Now())
		request.Reply(reply)
	})
	createOrigin = func() { ledger.CreateOrigin(e.Now()) }
	env.Repeat(e, getOriginInterval(network), createOrigin)
	return createOrigin
}
