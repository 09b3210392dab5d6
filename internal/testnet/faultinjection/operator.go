package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// operator orders the recoveries of the last range. In odd seeds it also permits any other requested recovery, as a real
// operator can, and so races with the requests of the members.
type operator struct {
	// requests holds the valid recovery requests from the latest poll, by the polled group.
	requests map[keyspace.Prefix]*ring.RecoveryRequest
	orders   []*ring.Succession
}

// checkStalls acts on the previous poll, and starts the next.
func (s *supervisor) checkStalls() {
	routes := s.router.Routes()
	for _, proof := range routes {
		switch request := s.requests[proof.Config().Prefix]; {
		case request == nil:
		case request.Orderers().IncludesSupervisor():
			s.orderRecovery(request)
		case s.run.result.Seed%2 == 1:
			s.permitRecovery(request)
		}
	}
	clear(s.requests)
	for _, proof := range routes {
		config := proof.Config()
		s.callMembers(config, config.AllSlots(), &message.RecoveryStatusRequest{Prefix: config.Prefix}, func(reply message.Message) {
			status, isStatus := reply.(*message.RecoveryStatus)
			if isStatus && status.Request != nil && status.Request.HasMajority() && status.Request.Verify(s.run.ring) == nil &&
				status.Request.Config.Prefix.Overlaps(config.Prefix) && config.Compare(status.Request.Newest()) <= 0 {
				s.requests[config.Prefix] = status.Request
			}
		})
	}
}

// orderRecovery orders request, or repeats the earlier order that request cannot follow.
func (s *supervisor) orderRecovery(request *ring.RecoveryRequest) {
	index := slices.IndexFunc(s.orders, func(earlier *ring.Succession) bool {
		return !request.CanFollow(earlier.BuildOrder())
	})
	if index < 0 {
		index, s.orders = 0, slices.Insert(s.orders, 0, &request.Succession)
	}
	succession, stalled := s.orders[index], request.Stalled.Config()
	s.host.Logger().Info("operator ordered a recovery", "successor", succession.Config.Ref)
	order := &message.Description{Succession: *succession, Order: ring.SignOrder(s.key, succession.Config, 0)}
	s.callMembers(stalled, stalled.AllSlots(), order, nil)
}

// permitRecovery sends request to its arbiter, with a permit for a majority.
func (s *supervisor) permitRecovery(request *ring.RecoveryRequest) {
	s.host.Logger().Info("operator permitted a recovery", "successor", request.Config.Ref)
	route := s.router.Find(request.Config.Prefix.NextKey())
	if route == nil {
		return
	}
	arbiter := route.Config()
	permitted := &message.OrderRequest{RecoveryRequest: *request, Permit: ring.SignPermit(s.key, request.Config, 0)}
	s.callMembers(arbiter, arbiter.AllSlots(), permitted, nil)
}
