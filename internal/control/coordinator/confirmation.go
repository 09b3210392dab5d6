package coordinator

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// A new or copied store may lack a reset, and the only peers that run may be the members which that reset has replaced. Their
// silence about it proves nothing. So the supervisor grants no write lease until its list of resets is confirmed: by another
// supervisor that grants them, by a group that still holds leases, or by a loader, whose list the root key has
// just signed. See spec/fence.pml.

// resetConfirmation is the state of a supervisor whose list of resets is not confirmed.
type resetConfirmation struct {
	requestedAt time.Duration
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
	c := s.confirmation
	switch {
	case c == nil:
	case s.reachesInformedSupervisor():
		s.confirmResets()
	default:
		writable := slices.DeleteFunc(slices.Clone(s.groups), func(g *group) bool {
			return g.health.lastProbe == nil || g.health.lastProbe.writerCount == 0
		})
		if len(writable) > 0 && env.TryStartInterval(s.env, &c.requestedAt, s.network.Timing.Heartbeat/2) {
			s.requestConfirmation(writable[s.env.Random().IntN(len(writable))].config())
		}
	}
}

// requestConfirmation confirms the resets if more than FaultLimit members of config hold a lease, and know no further reset.
func (s *Supervisor) requestConfirmation(config *ring.Config) {
	s.filterMembers(config, &message.WriteLeaseRequest{Prefix: config.Prefix}, func(reply message.Message) bool {
		lease, isLease := reply.(*message.WriteLeaseReply)
		return isLease && lease.IsGranted && s.network.Resets.Contains(lease.LastReset)
	}, func(holders ring.Slots) {
		if holders.Count() > config.FaultLimit() {
			s.confirmResets()
		}
	})
}

// diagnoseUnconfirmed adds to the diagnosis of a read-only range that the supervisor grants no lease.
func (s *Supervisor) diagnoseUnconfirmed(diagnosis Diagnosis, prefix keyspace.Prefix) Diagnosis {
	if diagnosis.Health == HealthReadOnly && s.confirmation != nil {
		diagnosis.Cause += " The restored supervisor grants no write lease, since its network file may lack a reset."
		diagnosis.NextStep = fmt.Sprintf("Wait 10 minutes from its start. If no range accepts writes then, start all peers, "+
			"and run with the newest network file: pollen ring reset '%s'", prefix)
	}
	return diagnosis
}
