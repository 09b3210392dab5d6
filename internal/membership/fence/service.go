package fence

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/rpc"
)

// Options are the dependencies of a Service.
type Options struct {
	Env       env.Env
	Transport rpc.Transport
	Network   *ring.Network
	Timing    *timing.Intervals
	// ID is that of the local peer.
	ID           identity.ID
	ListSuspects func(*ring.Config) ring.Slots
	// CheckSupervisor, if set, compares network files with a supervisor whose key may have been replaced.
	CheckSupervisor func(ring.Contact)
}

// Service obtains the Leases of a peer from the supervisors, and grants leases to other members.
type Service struct {
	options Options
	leases  *Leases
	// requestedAt is the time of the latest request to a supervisor.
	requestedAt time.Duration
	// isUnanswered is set from such a request until any supervisor replies.
	isUnanswered bool
}

// NewService returns a Service without a lease, which answers requests on mux.
func NewService(options Options, mux *rpc.Mux) *Service {
	s := &Service{options: options, leases: New(options.Env, options.Network.Timing.GetWriteLease(), options.Timing.Pause)}
	rpc.Handle(mux, s.handleRequest)
	return s
}

// IsFenced reports whether some key of prefix has no lease.
func (s *Service) IsFenced(prefix keyspace.Prefix) bool { return !s.leases.Covers(prefix, 0) }

// StartRequest must precede a request to the supervisor. The result takes the reply.
func (s *Service) StartRequest() (acceptReply func(*message.WriteLeaseReply)) {
	request := s.leases.StartRequest()
	return func(reply *message.WriteLeaseReply) {
		s.isUnanswered = false
		if s.isUsableGrant(reply) {
			s.leases.Add(request, keyspace.Prefix{})
		}
	}
}

// isUsableGrant leaves the fetch of an unknown reset to the transport, whose messages carry the number of resets.
func (s *Service) isUsableGrant(reply *message.WriteLeaseReply) bool {
	return reply.IsGranted && s.options.Network.Resets.Contains(reply.LastReset)
}

// RequestFromSupervisor calls the supervisor with index, and the next one in case that is down.
func (s *Service) RequestFromSupervisor(index int) {
	if !env.TryStartInterval(s.options.Env, &s.requestedAt, s.options.Timing.Debounce) {
		return
	}
	network, acceptReply := s.options.Network, s.StartRequest()
	for offset := range min(2, network.CountSupervisors()) {
		s.requestLease(network.GetSupervisor(index+offset), keyspace.Prefix{}, acceptReply)
	}
	// A request for an old key gets no reply, and so would hide a reset.
	if s.isUnanswered && s.options.CheckSupervisor != nil {
		s.options.CheckSupervisor(network.GetSupervisor(index))
	}
	s.isUnanswered = true
}

// requestLease sends one datagram. It waits for the reply longer than the failure detector would, so that slow links alone
// do not end a lease.
func (s *Service) requestLease(to ring.Contact, prefix keyspace.Prefix, onReply func(*message.WriteLeaseReply)) env.Cancel {
	request, options := &message.WriteLeaseRequest{Prefix: prefix}, rpc.CallOptions{Timeout: s.options.Timing.Pause, Once: true}
	return rpc.Call(s.options.Transport, to, request, options, func(reply *message.WriteLeaseReply, err error) {
		if err == nil {
			onReply(reply)
		}
	})
}

func (s *Service) handleRequest(request *rpc.Request, m *message.WriteLeaseRequest) {
	request.Reply(&message.WriteLeaseReply{IsGranted: !s.IsFenced(m.Prefix), LastReset: s.options.Network.Resets.GetLastNumber()})
}
