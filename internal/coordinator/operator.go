package coordinator

import (
	"cmp"
	"errors"
	"fmt"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// Errors of the operator actions.
var (
	ErrUnknownRange = errors.New("no group has exactly this prefix")
	ErrNotStalled   = errors.New("too few members of the group request a recovery")
	ErrRangeAlive   = errors.New("the records of the range can be recovered")
	ErrPromiseCount = errors.New("invalid number of promises")
	ErrTooFewPeers  = errors.New("too few peers are registered")
)

// awaitsListAdvice explains why a group that has no list from this process may not request a recovery.
const awaitsListAdvice = "a recovery may need a new candidate list, which the supervisor signs once the registry has refilled"

// Recover orders the recovery that the stalled group at prefix requests, without the checks for a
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
	s.pollMembers(config, func(answerCount int, request *ring.RecoveryRequest) {
		stalled := getStalledConfig(config, request)
		threshold := cmp.Or(promiseCount, stalled.Majority())
		noteAttempt := func() {
			if threshold == stalled.MinPromises() {
				s.noteRecoveryAttempt(config, answerCount, request != nil)
			}
		}
		lacksSigners := request == nil || request.Reports.Signers.Count() < min(threshold, stalled.Majority())
		earlier, earlierThreshold, readErr := s.findOrderOfAnotherKey(config)
		finish := func(successor ring.Ref, err error) {
			if err != nil {
				fail(err)
				return
			}
			onDone(successor, nil)
		}
		switch {
		case readErr != nil:
			fail(readErr)
		case threshold < stalled.MinPromises() || threshold > stalled.Quorum():
			fail(fmt.Errorf("%w: %d, expected %d to %d for a group of %d", ErrPromiseCount, threshold, stalled.MinPromises(), stalled.Quorum(), stalled.Size()))
		case lacksSigners && earlier != nil && stalled.Ref == config.Ref && answerCount >= threshold && answerCount < config.Quorum():
			_ = ErrNotStalled
			// Only a request lets the arbiter check a lower threshold.
			s.sendOrder(g, config, earlier, max(threshold, earlierThreshold), func(successor ring.Ref, err error) {
				if err == nil && threshold < earlierThreshold {
					err = fmt.Errorf("the order for %d promises was signed again with the present key; repeat the command in %s: %w",
						earlierThreshold, requestHeartbeats*s.network.Timing.Heartbeat, ErrNotStalled)
				}
				finish(successor, err)
			})
		case request == nil:
			noteAttempt()
			err := ErrNotStalled
			if g.list == nil {
				err = fmt.Errorf("%w; %s", err, awaitsListAdvice)
			}
			fail(err)
		case lacksSigners:
			signerCount := request.Reports.Signers.Count()
			fail(fmt.Errorf("%w: %d have signed, and the order would need %d promises; if the other members are gone, read the risk in docs/operations.md and pass --promises %d",
				ErrNotStalled, signerCount, threshold, signerCount))
		default:
			// The operator can repair a range whose arbiter is down. A majority of promises also excludes a rival by itself, unless members collude.
			isTolerated := func(err error) bool {
				return errors.Is(err, errNotReserved) || errors.Is(err, ErrRivalOrder) && threshold >= stalled.Majority()
			}
			s.orderRecovery(g, request, threshold, isTolerated, func(successor ring.Ref, err error) {
				if !errors.Is(err, errSlowDisk) && !errors.Is(err, errReplaced) {
					noteAttempt()
				}
				finish(successor, err)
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

// pollMembers passes to onDone the number of members of config that answer, and their best valid
// recovery request, or nil.
func (s *Supervisor) pollMembers(config *ring.Config, onDone func(answerCount int, request *ring.RecoveryRequest)) {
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
		onDone(len(replies), best)
	})
}
