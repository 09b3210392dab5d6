package coordinator

import (
	"errors"
	"fmt"
	"math"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

// historyStartStateName holds the lowest list number of the configurations for which the store has every order
// that the supervisor has signed. It is absent if the store was never lost or restored.
const historyStartStateName = "supervisor/history-start"

// pendingHistoryStart is its value until the first list after a restore.
const pendingHistoryStart = math.MaxUint64

var (
	// ErrRivalOrder means that the range may have a successor that the request does not replace.
	ErrRivalOrder  = errors.New("the arbiter has ordered or voted for another recovery of the range")
	errNotReserved = errors.New("no majority of the arbiter has reserved the order")
	errReplaced    = errors.New("another order for the range is in progress")
)

func (s *Supervisor) setHistoryStart(listNumber uint64) {
	s.writeState(historyStartStateName, wire.Func(func(c *wire.Codec) { wire.Uint(c, &listNumber) }))
}

func (s *Supervisor) getHistoryStart() (listNumber uint64) {
	if s.readState(historyStartStateName, wire.Func(func(c *wire.Codec) { wire.Uint(c, &listNumber) })) != nil {
		return pendingHistoryStart
	}
	return listNumber
}

// knowsEveryOrder reports whether the store has every order of the supervisor that replaces config.
func (s *Supervisor) knowsEveryOrder(config *ring.Config) bool {
	return config.ListNumber >= s.getHistoryStart()
}

// reserveOrder asks the members of the arbiter to vote for request and for no rival of it. onDone gets nil once a majority
// has agreed, or if the range has no arbiter. internal/group/reservation.go has their side.
func (s *Supervisor) reserveOrder(request *ring.RecoveryRequest, isStrict bool, onDone func(error)) {
	arbiter := s.findArbiter(request)
	switch {
	case request.Config.Prefix.Length == 0:
		onDone(nil)
		return
	case arbiter == nil:
		onDone(errNotReserved)
		return
	case request.IsRivalOf(arbiter.config().Order):
		onDone(fmt.Errorf("%w: %s", ErrRivalOrder, arbiter.config().Order.Successor))
		return
	}
	config, reservation := arbiter.config(), ring.SignReservation(s.key, request, s.allocateListNumber(), isStrict)
	arbiter.pendingReservation = reservation
	var replyCount, reservedCount, rivalCount int
	finish := func(err error) {
		isReplaced := arbiter.pendingReservation != reservation
		if !isReplaced {
			arbiter.pendingReservation = nil
		}
		switch {
		case isReplaced || s.findArbiter(request) != arbiter:
			err = errReplaced
		case err == nil && arbiter.ref.Generation != config.Generation:
			err = fmt.Errorf("%w: %s has been recovered", errNotReserved, config.Ref)
		case err == nil:
			s.recordReservation(arbiter, &reservedOrder{*request, isStrict, config.Generation})
		}
		onDone(err)
	}
	handleReply := func(reply message.Message, _ error) {
		if reservedCount == config.Majority() {
			return
		}
		if answer, isAnswer := reply.(*message.ReservationReply); isAnswer && answer.IsReserved {
			reservedCount++
		} else if isAnswer && answer.HasRival {
			rivalCount++
		}
		switch replyCount++; {
		case reservedCount == config.Majority():
			finish(nil)
		case replyCount == config.Size() && rivalCount > config.FaultLimit():
			finish(ErrRivalOrder)
		case replyCount == config.Size():
			finish(fmt.Errorf("%w: %d of the %d members of %s", errNotReserved, reservedCount, config.Size(), config.Ref))
		}
	}
	// A later reservation must have a higher serial number, also after a crash.
	s.store.Sync(func() {
		reservationRequest := &message.ReservationRequest{Tag: message.NewTag(config.Hash()), Reservation: reservation}
		for slot := range config.Members {
			s.callMember(config, slot, reservationRequest, handleReply)
		}
	})
}
