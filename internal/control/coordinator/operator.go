package coordinator

import (
	"cmp"
	"errors"
	"fmt"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// Errors of the operator actions.
var (
	ErrUnknownRange = errors.New("no group has exactly this prefix")
	ErrNotStalled   = errors.New("too few members of the group request a recovery")
	ErrPromiseCount = errors.New("invalid number of promises")
	ErrTooFewPeers  = errors.New("too few peers are registered")
)

// awaitsListHint explains why a group that has no list from this process may not request a recovery.
const awaitsListHint = "a recovery may need a new candidate list, which the supervisor signs once the registry has refilled"

// Recover gets the recovery that the stalled group at prefix requests ordered by its orderer, without the checks for a
// partition. It needs promiseCount promises, or a majority if that is zero. onDone runs once, with
// the ordered successor after it has been sent.
func (s *Supervisor) Recover(prefix keyspace.Prefix, promiseCount int, onDone func(ring.Ref, error)) {
	fail := func(err error) { onDone(ring.Ref{}, fmt.Errorf("recover %s: %w", prefix, err)) }
	g := s.groups.find(prefix)
	if g == nil {
		s.env.After(0, func() { fail(ErrUnknownRange) })
		return
	}
	config := g.config()
	s.pollMembers(config, func(request *ring.RecoveryRequest) {
		stalled := getStalledConfig(config, request)
		threshold := cmp.Or(promiseCount, stalled.Majority())
		lacksSigners := request == nil || request.Reports.Signers.Count() < min(threshold, stalled.Majority())
		switch {
		case threshold < stalled.MinPromises() || threshold > stalled.Quorum():
			fail(fmt.Errorf("%w: %d, expected %d to %d for a group of %d", ErrPromiseCount, threshold, stalled.MinPromises(), stalled.Quorum(), stalled.Size()))
		case request == nil:
			err := ErrNotStalled
			if g.list == nil {
				err = fmt.Errorf("%w; %s", err, awaitsListHint)
			}
			fail(err)
		case lacksSigners:
			signerCount := request.Reports.Signers.Count()
			fail(fmt.Errorf("%w: %d have signed, and the order would need %d promises; if the other members are gone, read the risk in docs/operations.md and pass --promises %d",
				ErrNotStalled, signerCount, threshold, signerCount))
		default:
			s.orderRecovery(g, request, threshold, func(successor ring.Ref, err error) {
				if err != nil {
					err = fmt.Errorf("recover %s: %w", prefix, err)
				}
				onDone(successor, err)
			})
		}
	})
}

// getStalledConfig returns the configuration whose promises the operator counts: the one that signed request, or else current.
// In a stalled handoff or recovery, that is a predecessor of current, and can have another size.
func getStalledConfig(current *ring.Config, request *ring.RecoveryRequest) *ring.Config {
	if request == nil {
		return current
	}
	return request.Stalled.Config()
}

// pollMembers passes to onDone the best valid recovery request of the members of config, or nil.
func (s *Supervisor) pollMembers(config *ring.Config, onDone func(*ring.RecoveryRequest)) {
	s.callAllMembers(config, &message.RecoveryStatusRequest{Prefix: config.Prefix}, func(replies []message.Message) {
		var best *ring.RecoveryRequest
		for _, reply := range replies {
			status, isStatus := reply.(*message.RecoveryStatus)
			if !isStatus || status.Request == nil || !status.Request.Config.Prefix.Overlaps(config.Prefix) {
				continue
			}
			if request := status.Request; (best == nil || request.Compare(best) > 0) && s.findStalledGroup(request) != nil && request.Verify(s.network) == nil {
				best = request
			}
		}
		onDone(best)
	})
}
