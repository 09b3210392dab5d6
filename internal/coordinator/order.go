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

// orderRecovery saves an order for the verified request of g that needs threshold promises, and then
// sends it to the members.
func (s *Supervisor) orderRecovery(g *group, request *ring.RecoveryRequest, threshold int, onDone func(ring.Ref, error)) {
	plan, err := s.chooseRecovery(request)
	if err != nil {
		onDone(ring.Ref{}, err)
		return
	}
	stalled, successor := request.Stalled.Config(), plan.Config
	startedAt := s.env.Now()
	g.recoveryOrderedAt = startedAt
	s.writeState(orderStatePrefix+successor.Prefix.String(), plan)
	s.store.Sync(func() {
		if delay := s.env.Now() - startedAt; delay > s.getOrderTimeout() {
			// The probes, or the operator's knowledge of the missing members, are outdated.
			onDone(ring.Ref{}, fmt.Errorf("%w: saving the order for %s took %s", errSlowDisk, successor.Ref, delay.Round(time.Second)))
			return
		}
		s.env.Logger().Warn("recovery ordered", "successor", successor.Ref, "promise_count", threshold, "group_size", stalled.Size())
		order := &message.Description{Succession: *plan, Order: ring.SignOrder(s.key, successor, threshold-stalled.Majority())}
		s.callAllMembers(stalled, order, func(replies []message.Message) {
			if len(replies) == 0 {
				onDone(ring.Ref{}, fmt.Errorf("no member acknowledged the order for %s", successor.Ref))
				return
			}
			onDone(successor.Ref, nil)
		})
	})
}
