package coordinator

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// A new or copied store may lack a reset, and the only peers that run may be the members which that reset has replaced. Their
// silence about it proves nothing. So the supervisor grants no write lease until its list of resets is confirmed: by another
// supervisor that grants them, by a loader, whose list the root key has just signed, or by the group of every range, each
// while it still holds leases. One group does not suffice: it renews its own leases in a partition that hides the reset of
// another range from it. See spec/fence.pml.

// maxConfirmationRequests limits the groups whose members are being asked for their leases. That is at most
// half of baseTaskRate in each tick.
const maxConfirmationRequests = 32

// resetConfirmation is the state of a supervisor whose list of resets is not confirmed.
type resetConfirmation struct {
	pendingRequestCount int
}

// rangeConfirmation is the part of resetConfirmation that concerns one group.
type rangeConfirmation struct {
	isConfirmed, isPending bool
	requestedAt            time.Duration
}

// loadConfirmation continues an earlier wait for a confirmation, or begins one if isNewStore. Only a root key can sign a reset.
func (s *Supervisor) loadConfirmation(isNewStore bool) {
	if isNewStore && s.network.RootKey != (identity.ID{}) {
		s.store.SetState(unconfirmedStateName, []byte{stateFormatVersion})
	}
	if s.store.State(unconfirmedStateName) != nil {
		s.confirmation = new(resetConfirmation)
	}
}

func (s *Supervisor) confirmResets() {
	if s.confirmation != nil {
		s.confirmation = nil
		s.store.SetState(unconfirmedStateName, nil)
	}
}

// checkConfirmation relies on the fence: a reset that has opened a range has left its old group no lease. The loader of one
// that still waits repeats its request during the relearning.
func (s *Supervisor) checkConfirmation() {
	switch {
	case s.confirmation == nil:
	case s.reachesInformedSupervisor():
		s.confirmResets()
	default:
		for _, index := range s.env.Random().Perm(len(s.groups)) {
			s.requestConfirmation(s.groups[index])
		}
	}
}

// requestConfirmation confirms the range of g if more than FaultLimit members hold a lease for it, and know no further reset.
func (s *Supervisor) requestConfirmation(g *group) {
	c, state, config := s.confirmation, &g.confirmation, g.config()
	hasNoWriter := s.isProbed(g) && (g.health.lastProbe == nil || g.health.lastProbe.writerCount == 0)
	if state.isConfirmed || state.isPending || hasNoWriter || c.pendingRequestCount == maxConfirmationRequests ||
		!env.TryStartInterval(s.env, &state.requestedAt, s.network.Timing.Heartbeat/2) {
		return
	}
	state.isPending = true
	c.pendingRequestCount++
	holderCount := 0
	finish := sync.OnceFunc(func() {
		c.pendingRequestCount--
		state.isPending, state.isConfirmed = false, holderCount > config.FaultLimit()
		if s.areAllRangesConfirmed() {
			s.confirmResets()
		}
	})
	s.filterMembers(config, &message.WriteLeaseRequest{Prefix: config.Prefix}, func(reply message.Message) bool {
		lease, isLease := reply.(*message.WriteLeaseReply)
		isHolder := isLease && lease.IsGranted && s.network.Resets.Contains(lease.LastReset)
		if isHolder {
			holderCount++
		}
		if holderCount > config.FaultLimit() {
			finish()
		}
		return isHolder
	}, func(ring.Slots) { finish() })
}

func (s *Supervisor) areAllRangesConfirmed() bool {
	return !slices.ContainsFunc(s.groups, func(g *group) bool { return !g.confirmation.isConfirmed }) &&
		len(s.groups.listGaps(keyspace.Prefix{})) == 0
}

// diagnoseUnconfirmed adds to the diagnosis of a read-only range that the supervisor grants no lease.
func (s *Supervisor) diagnoseUnconfirmed(diagnosis Diagnosis, prefix keyspace.Prefix) Diagnosis {
	if diagnosis.Health == HealthReadOnly && s.confirmation != nil {
		diagnosis.Cause += " The restored supervisor grants no write lease, since its network file may lack a reset."
		diagnosis.NextStep = fmt.Sprintf("Wait 10 minutes from its start. If the range refuses writes then, start all peers, "+
			"and run with the newest network file: pollen ring reset '%s'", prefix)
	}
	return diagnosis
}
