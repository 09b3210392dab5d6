package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

var errSlowDisk = errors.New("the supervisor's disk is too slow")

// findStalledGroup returns the group that request comes from. It returns nil for the replay of a
// request whose configurations have been replaced.
func (s *Supervisor) findStalledGroup(request *ring.RecoveryRequest) *group {
	overlapping, _ := s.groups.findOverlapping(request.Stalled.Config().Prefix)
	if len(overlapping) == 0 || slices.ContainsFunc(overlapping, func(g *group) bool { return g.config().Compare(request.Newest()) > 0 }) {
		return nil
	}
	return overlapping[0]
}

// chooseRecovery returns the plan of request if it can follow every earlier order of the supervisor.
// Otherwise the members have missed an order, and it returns that one.
func (s *Supervisor) chooseRecovery(request *ring.RecoveryRequest) (*ring.Succession, error) {
	for _, name := range s.store.StateNames(orderStatePrefix) {
		if prefix, err := keyspace.ParsePrefix(strings.TrimPrefix(name, orderStatePrefix)); err == nil && !prefix.Overlaps(request.Config.Prefix) {
			continue
		}
		earlier := new(ring.Succession)
		if err := s.readState(name, earlier); err != nil {
			return nil, err
		}
		if !request.CanFollow(earlier.BuildOrder()) && !request.HasPassed(earlier) {
			return earlier, nil
		}
	}
	return &request.Succession, nil
}

// orderRecovery orders the verified request of g, with threshold promises, after the arbiter has reserved that order.
// isTolerated selects the errors of the reservation that do not prevent the order.
func (s *Supervisor) orderRecovery(g *group, request *ring.RecoveryRequest, threshold int, isTolerated func(error) bool, onDone func(ring.Ref, error)) {
	stalled := request.Stalled.Config()
	switch plan, err := s.chooseRecovery(request); {
	case err != nil:
		onDone(ring.Ref{}, err)
	case plan != &request.Succession:
		s.sendOrder(g, stalled, plan, threshold, onDone)
	default:
		g.recoveryOrderedAt = s.env.Now()
		s.reserveOrder(request, threshold >= stalled.StrictMajority() && threshold > stalled.Majority(), func(err error) {
			if err == nil || isTolerated(err) {
				// Another order may have been saved meanwhile.
				plan, err = s.chooseRecovery(request)
			}
			if err != nil {
				onDone(ring.Ref{}, err)
				return
			}
			s.sendOrder(g, stalled, plan, threshold, onDone)
		})
	}
}

// computeThresholdOffset returns the offset of an order that needs threshold promises of stalled. If the operator has
// accepted the fewest, that holds for each predecessor in plan, also a larger one.
func computeThresholdOffset(stalled *ring.Config, plan *ring.Succession, threshold int) int {
	offset := threshold - stalled.Majority()
	if offset < 0 && threshold == stalled.MinPromises() {
		for _, predecessor := range plan.Predecessors {
			offset = min(offset, predecessor.MinPromises()-predecessor.Majority())
		}
	}
	return offset
}

// sendOrder saves the order for plan, and then sends it to the members of stalled.
func (s *Supervisor) sendOrder(g *group, stalled *ring.Config, plan *ring.Succession, threshold int, onDone func(ring.Ref, error)) {
	successor := plan.Config
	startedAt := s.env.Now()
	g.recoveryOrderedAt = startedAt
	s.writeState(orderStatePrefix+successor.Prefix.String(), plan)
	s.writeState(orderSigningStatePrefix+successor.Prefix.String(), &orderSigning{s.key.ID(), successor.Hash(), uint32(threshold)})
	s.store.Sync(func() {
		if delay := s.env.Now() - startedAt; delay > s.getOrderTimeout() {
			// The probes, or the operator's knowledge of the missing members, are outdated.
			onDone(ring.Ref{}, fmt.Errorf("%w: saving the order for %s took %s", errSlowDisk, successor.Ref, delay.Round(time.Second)))
			return
		}
		s.env.Logger().Warn("recovery ordered", "successor", successor.Ref, "promise_count", threshold, "group_size", stalled.Size())
		order := &message.Description{Succession: *plan, Order: ring.SignOrder(s.key, successor, computeThresholdOffset(stalled, plan, threshold))}
		s.callAllMembers(stalled, order, func(replies []message.Message) {
			if len(replies) == 0 {
				onDone(ring.Ref{}, fmt.Errorf("no member acknowledged the order for %s", successor.Ref))
				return
			}
			onDone(successor.Ref, nil)
		})
	})
}
