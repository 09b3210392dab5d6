package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// operator orders a recovery when no arbiter can: when every group, or the only one, is stalled, or the arbiter lacks a majority.
// In odd seeds it orders any requested recovery, as a real operator can, and so races with the arbiter.
type operator struct {
	// requests holds the valid recovery requests from the latest poll, by the polled group.
	requests map[keyspace.Prefix]*ring.RecoveryRequest
	orders   []*ring.Succession
}

// reviewStalls acts on the previous poll, or else starts the next.
func (s *supervisor) reviewStalls() {
	routes := s.router.Routes()
	request, areAllStalled := s.requests[pickRandom(s.host.Random(), routes...).Config().Prefix], len(s.requests) >= len(routes)
	clear(s.requests)
	if request != nil && (areAllStalled || s.run.result.Seed%2 == 1 || s.run.lacksMajority(request.Config.Prefix.NextKey())) {
		// A poll now would miss that the recovered group can act as an arbiter again.
		s.orderRecovery(request)
		return
	}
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
