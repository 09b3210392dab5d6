package coordinator

import (
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// permitRetryInterval separates two rounds of requests to the members of an arbiter.
const permitRetryInterval = time.Second

var (
	// ErrConflictingOrder means that the range may have a successor that the request does not replace.
	ErrConflictingOrder = errors.New("the arbiter has ordered another recovery of the range")
	// ErrArbiterUnavailable means that the next group, which orders the recoveries of the range, has not done so.
	ErrArbiterUnavailable = errors.New("the arbiter has not ordered the recovery")
)

// findArbiter returns the group that holds the key after prefix, or nil.
func (s *Supervisor) findArbiter(prefix keyspace.Prefix) *group {
	if next, _ := s.groups.findOverlapping(prefix.NextKey().Prefix(ring.MaxDepth)); prefix.Length > 0 && len(next) > 0 {
		return next[0]
	}
	return nil
}

// fetchPermittedOrder sends request, which has a permit, to the members of the arbiter until one of them replies with
// an order, or until deadline.
func (s *Supervisor) fetchPermittedOrder(request *message.OrderRequest, deadline time.Duration, onDone func(*ring.OrderProof, error)) {
	arbiter := s.findArbiter(request.Config.Prefix)
	if arbiter == nil {
		onDone(nil, fmt.Errorf("%w: the next range is unknown", ErrArbiterUnavailable))
		return
	}
	config := arbiter.config()
	s.callAllMembers(config, request, func(replies []message.Message) {
		if order, err := s.selectPermittedOrder(request, replies); order != nil || err != nil {
			onDone(order, err)
		} else if s.env.Now() < deadline {
			s.env.After(permitRetryInterval, func() { s.fetchPermittedOrder(request, deadline, onDone) })
		} else {
			onDone(nil, fmt.Errorf("%w: %d of the %d members of range '%s' answer, and it needs %d that vote; repair that range first",
				ErrArbiterUnavailable, len(replies), config.Size(), config.Prefix, config.Quorum()))
		}
	})
}

// selectPermittedOrder returns the valid order in replies that carries out the permit of request, or an error if one
// excludes request. Without either, both results are nil.
func (s *Supervisor) selectPermittedOrder(request *message.OrderRequest, replies []message.Message) (*ring.OrderProof, error) {
	var err error
	for _, reply := range replies {
		orderReply, isOrderReply := reply.(*message.OrderReply)
		if !isOrderReply || orderReply.Order.GetArbiterOrder() == nil {
			continue
		}
		switch proof, order := orderReply.Order, orderReply.Order.GetArbiterOrder(); {
		case request.ConflictsWith(order):
			if err == nil && proof.VerifyArbiter(s.network, request.Config.Prefix) == nil {
				err = fmt.Errorf("%w: %s; restart the members of that one", ErrConflictingOrder, order.Successor)
			}
		case order.Satisfies(request.Permit) && proof.Verify(s.network, &request.Succession) == nil:
			return proof, nil
		}
	}
	return nil, err
}

// fetchSecondOrder sends request, which has a permit, to the second supervisor of a handoff between two.
func (s *Supervisor) fetchSecondOrder(request *message.OrderRequest, onDone func(*ring.OrderProof, error)) {
	second, _ := s.findSupervisor(request.Orderers().ListStores()[1])
	rpc.Call(s.Transport, second, request, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.OrderReply, err error) {
		if err == nil && reply.Order == nil {
			err = fmt.Errorf("%w: it has another order or store", ErrNoOrderer)
		}
		if err != nil {
			onDone(nil, fmt.Errorf("ask the supervisor at %s, which the range names too: %w", second.Address, err))
			return
		}
		onDone(reply.Order, nil)
	})
}

// handlePermit orders the plan of request, which the first supervisor of a handoff has stored, if it can follow every plan here.
func (s *Supervisor) handlePermit(call *rpc.Request, request *message.OrderRequest) {
	orderers := request.Orderers()
	plan, err := s.chooseRecovery(&request.RecoveryRequest)
	isSecond := isSupervisorHandoff(orderers) && orderers.ListStores()[1] == s.storeID
	if err != nil || plan != &request.Succession || !isSecond || request.Permit == nil {
		call.Reply(&message.OrderReply{})
		return
	}
	s.writeState(orderStatePrefix+plan.Config.Prefix.String(), plan)
	s.store.Sync(func() {
		call.Reply(&message.OrderReply{Order: s.signOrder(plan.Config, int(request.Permit.ThresholdOffset))})
	})
}
