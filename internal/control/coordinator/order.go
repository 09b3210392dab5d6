package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// The supervisor stores the latest plan of each prefix to which it has consented, and consents only to a plan that can
// follow those. It is the only state that a recovery depends on, and the store's ID stands for it; see orderer.go.

var errSlowDisk = errors.New("the supervisor's disk is too slow")

// sentOrder is the latest order that the supervisor has sent for a prefix, without its signature.
type sentOrder struct {
	successorHash ring.Hash
	offset        int8
}

// Code implements wire.Value.
func (o *sentOrder) Code(c *wire.Codec) {
	o.successorHash.Code(c)
	ring.CodeThresholdOffset(c, &o.offset)
}

// findStalledGroup returns the group that request comes from. It returns nil for the replay of a
// request whose configurations have been replaced.
func (s *Supervisor) findStalledGroup(request *ring.RecoveryRequest) *group {
	overlapping, _ := s.groups.findOverlapping(request.Stalled.Config().Prefix)
	if len(overlapping) == 0 || slices.ContainsFunc(overlapping, func(g *group) bool { return g.config().Compare(request.Newest()) > 0 }) {
		return nil
	}
	return overlapping[0]
}

// chooseRecovery returns the plan of request if it can follow every stored plan. Otherwise the members have missed an
// order, and it returns that one.
func (s *Supervisor) chooseRecovery(request *ring.RecoveryRequest) (*ring.Succession, error) {
	for _, name := range s.store.StateNames(orderStatePrefix) {
		if prefix, err := keyspace.ParsePrefix(strings.TrimPrefix(name, orderStatePrefix)); err == nil && !prefix.Overlaps(request.Config.Prefix) {
			continue
		}
		earlier := new(ring.Succession)
		if err := s.readState(name, earlier); err != nil {
			return nil, err
		}
		if request.ConflictsWith(earlier.BuildOrder()) && !request.HasPassed(earlier) {
			return earlier, nil
		}
	}
	return &request.Succession, nil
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

// orderRecovery gets the verified request of g ordered, with threshold promises, and sends the order to its members.
// The supervisor signs that order itself, unless the plan names a second orderer.
func (s *Supervisor) orderRecovery(g *group, request *ring.RecoveryRequest, threshold int, onDone func(ring.Ref, error)) {
	g.recoveryOrderedAt = s.env.Now()
	stalled := request.Stalled.Config()
	s.authorizeRecovery(request, func(plan *ring.Succession, err error) {
		if err != nil {
			onDone(ring.Ref{}, err)
			return
		}
		offset := computeThresholdOffset(stalled, plan, threshold)
		sendOrder := func(order *ring.OrderProof, err error) {
			if err != nil {
				onDone(ring.Ref{}, err)
				return
			}
			s.sendOrder(stalled, plan, order, onDone)
		}
		permitted := &message.OrderRequest{RecoveryRequest: *request, Permit: ring.SignPermit(s.key, plan.Config, offset)}
		switch {
		case plan.Orderers().IncludesArbiter():
			s.fetchPermittedOrder(permitted, s.env.Now()+2*s.getOrderTimeout(), sendOrder)
		case isSupervisorHandoff(plan.Orderers()):
			permitted.Succession = *plan
			s.fetchSecondOrder(permitted, sendOrder)
		default:
			sendOrder(s.signOrder(plan.Config, offset), nil)
		}
	})
}

// authorizeRecovery passes the plan to order for request to onDone. If that needs the supervisor's consent, it is
// durable.
func (s *Supervisor) authorizeRecovery(request *ring.RecoveryRequest, onDone func(*ring.Succession, error)) {
	plan, err := &request.Succession, error(nil)
	if plan.Orderers().IncludesSupervisor() {
		plan, err = s.chooseRecovery(request)
	}
	if err == nil {
		err = s.checkPlan(request, plan)
	}
	if err != nil || !plan.Orderers().IncludesSupervisor() {
		onDone(plan, err)
		return
	}
	startedAt := s.env.Now()
	s.writeState(orderStatePrefix+plan.Config.Prefix.String(), plan)
	s.store.Sync(func() {
		if delay := s.env.Now() - startedAt; delay > s.getOrderTimeout() {
			// The probes, or the operator's knowledge of the missing members, are outdated.
			err = fmt.Errorf("%w: saving the order for %s took %s", errSlowDisk, plan.Config.Ref, delay.Round(time.Second))
		}
		onDone(plan, err)
	})
}

// checkPlan returns nil if the supervisor may order or permit plan for request. Its caller acts for the operator if a
// predecessor names nobody.
func (s *Supervisor) checkPlan(request *ring.RecoveryRequest, plan *ring.Succession) error {
	orderers, arbiter := plan.Orderers(), s.findArbiter(plan.Config.Prefix)
	switch err := s.checkOrderers(orderers); {
	case errors.Is(err, ErrOtherSupervisor):
		return fmt.Errorf("%w; run the command there", err)
	case errors.Is(err, ErrNoOrderer):
		return fmt.Errorf("%w; restart its missing members, or use \"pollen ring reset\"", err)
	case orderers.IncludesArbiter() && plan != &request.Succession:
		return fmt.Errorf("%w: it has a permit for %s", ErrConflictingOrder, plan.Config.Ref)
	case orderers.HasUnnamed && arbiter != nil && request.ConflictsWith(arbiter.config().Order):
		return fmt.Errorf("%w: %s; restart the members of that one", ErrConflictingOrder, arbiter.config().Order.Successor)
	default:
		return nil
	}
}

// sendOrder sends order to the members of stalled.
func (s *Supervisor) sendOrder(stalled *ring.Config, plan *ring.Succession, order *ring.OrderProof, onDone func(ring.Ref, error)) {
	successor := plan.Config.Ref
	s.env.Logger().Warn("recovery ordered", "successor", successor, "promise_count", order.Threshold(stalled), "group_size", stalled.Size())
	s.callAllMembers(stalled, &message.Description{Succession: *plan, Order: order}, func(replies []message.Message) {
		if len(replies) == 0 {
			onDone(ring.Ref{}, fmt.Errorf("no member acknowledged the order for %s", successor))
			return
		}
		onDone(successor, nil)
	})
}

// signOrder returns the order for successor, whose plan is durable, and remembers it for repetitions.
func (s *Supervisor) signOrder(successor *ring.Config, offset int) *ring.OrderProof {
	s.writeState(sentOrderStatePrefix+successor.Prefix.String(), &sentOrder{successor.Hash(), int8(offset)})
	return ring.SignOrder(s.key, successor, offset)
}

// signSentOrder returns the order for successor under the present key if the supervisor has sent one, and else nil.
func (s *Supervisor) signSentOrder(successor *ring.Config) *ring.OrderProof {
	var sent sentOrder
	if s.readState(sentOrderStatePrefix+successor.Prefix.String(), &sent) != nil || sent.successorHash != successor.Hash() {
		return nil
	}
	return ring.SignOrder(s.key, successor, int(sent.offset))
}
