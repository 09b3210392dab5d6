package coordinator

import (
	"errors"
	"fmt"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

const (
	// reopeningGenerationStep puts a reopening above every recovery that the supervisor may have missed.
	reopeningGenerationStep = 1 << 16
	maxEra                  = 1<<(64-record.EraShift) - 1
)

// Errors of the operator actions.
var (
	ErrUnknownRange = errors.New("no group has exactly this prefix")
	ErrNotStalled   = errors.New("no majority of the group requests a recovery")
	ErrRangeAlive   = errors.New("a majority of the group answers")
	ErrTooFewPeers  = errors.New("too few peers are registered")
)

// Recover orders the recovery that a majority of the stalled group at prefix requests, in place
// of an arbiter. onDone runs once, with the ordered successor after it has been sent.
func (s *Supervisor) Recover(prefix keyspace.Prefix, onDone func(ring.Ref, error)) {
	fail := func(err error) { onDone(ring.Ref{}, fmt.Errorf("recover %s: %w", prefix, err)) }
	g := s.groups.find(prefix)
	if g == nil {
		s.env.After(0, func() { fail(ErrUnknownRange) })
		return
	}
	s.callAllMembers(g.config(), &message.RecoveryStatusRequest{Prefix: prefix}, func(replies []message.Message) {
		succession, err := s.chooseRecovery(prefix, replies)
		if err != nil {
			fail(err)
			return
		}
		s.writeState(orderStatePrefix+succession.Config.Prefix.String(), succession)
		s.store.Sync(func() { s.sendRecoveryOrder(g.config(), succession, onDone) })
	})
}

// chooseRecovery returns a valid requested recovery that can follow every earlier order of the
// operator. If the requests cannot, the members have missed an order, and it returns that one.
func (s *Supervisor) chooseRecovery(prefix keyspace.Prefix, replies []message.Message) (*ring.Succession, error) {
	var missed *ring.Succession
	for _, reply := range replies {
		status, isStatus := reply.(*message.RecoveryStatus)
		if !isStatus || status.Request == nil || !s.isCurrentRequest(prefix, status.Request) {
			continue
		}
		conflicting, err := s.findConflictingOrder(status.Request)
		if err != nil {
			return nil, err
		}
		if conflicting == nil {
			return &status.Request.Succession, nil
		}
		missed = conflicting
	}
	if missed == nil {
		return nil, ErrNotStalled
	}
	return missed, nil
}

// isCurrentRequest rejects the replay of a request for a configuration that has been replaced.
func (s *Supervisor) isCurrentRequest(prefix keyspace.Prefix, request *ring.RecoveryRequest) bool {
	g := s.groups.find(prefix)
	return g != nil && request.Config.Prefix.Overlaps(prefix) && request.Verify(s.network) == nil && g.config().Compare(request.Newest()) <= 0
}

func (s *Supervisor) findConflictingOrder(request *ring.RecoveryRequest) (*ring.Succession, error) {
	for _, name := range s.store.StateNames(orderStatePrefix) {
		earlier := new(ring.Succession)
		if err := s.readState(name, earlier); err != nil {
			return nil, err
		}
		if !request.CanFollow(earlier.BuildOrder()) {
			return earlier, nil
		}
	}
	return nil, nil
}

func (s *Supervisor) sendRecoveryOrder(stalled *ring.Config, succession *ring.Succession, onDone func(ring.Ref, error)) {
	successor := succession.Config
	s.env.Logger().Warn("operator ordered a recovery", "successor", successor.Ref)
	order := &message.Description{Succession: *succession, Order: ring.SignOperatorOrder(s.key, successor)}
	s.callAllMembers(stalled, order, func(replies []message.Message) {
		if len(replies) == 0 {
			onDone(ring.Ref{}, fmt.Errorf("recover %s: no member acknowledged the order for %s", stalled.Prefix, successor.Ref))
			return
		}
		onDone(successor.Ref, nil)
	})
}

// Reopen gives up the records of a range that has lost its majority, and starts it again in a
// new era with fresh members. prefix is the prefix of a group, or a gap in Status. onDone runs
// once, with the new configuration after it is durable.
func (s *Supervisor) Reopen(prefix keyspace.Prefix, onDone func(ring.Ref, error)) {
	fail := func(err error) { onDone(ring.Ref{}, fmt.Errorf("reopen %s: %w", prefix, err)) }
	lost, err := s.findLostConfig(prefix)
	if err != nil {
		s.env.After(0, func() { fail(err) })
		return
	}
	s.checkMajorityLost(lost, func(err error) {
		if err != nil {
			fail(err)
			return
		}
		s.sampler.drawSample(s.network.GroupSize, func(drawn sample) {
			config, err := s.draftReopening(lost, drawn)
			if err != nil {
				fail(err)
				return
			}
			s.writeState(groupStatePrefix+prefix.String(), config)
			s.store.Sync(func() {
				s.env.Logger().Warn("operator reopened a range", "config", config.Ref, "era", config.Era)
				s.publishConfig(config)
				onDone(config.Ref, nil)
			})
		})
	})
}

// findLostConfig returns the configuration of prefix. For a gap, it returns one without members
// that has the highest era and generation of the ring.
func (s *Supervisor) findLostConfig(prefix keyspace.Prefix) (*ring.Config, error) {
	if s.refill.isActive || s.genesis.isAllowed {
		return nil, fmt.Errorf("%w: the registry is still filling", ErrTooFewPeers)
	}
	if g := s.groups.find(prefix); g != nil {
		return g.config(), nil
	}
	if overlapping, _ := s.groups.findOverlapping(prefix); len(overlapping) > 0 || prefix.Length > ring.MaxDepth {
		return nil, ErrUnknownRange
	}
	lost := &ring.Config{Ref: ring.Ref{Prefix: prefix}}
	for _, g := range s.groups {
		lost.Era, lost.Generation = max(lost.Era, g.config().Era), max(lost.Generation, g.config().Generation)
	}
	return lost, nil
}

func (s *Supervisor) checkMajorityLost(config *ring.Config, onDone func(error)) {
	if config.Size() == 0 {
		onDone(nil)
		return
	}
	s.callAllMembers(config, &message.Ping{}, func(replies []message.Message) {
		if len(replies) >= config.Majority() {
			onDone(fmt.Errorf("%w (%d of %d members), so its records can be recovered", ErrRangeAlive, len(replies), config.Size()))
			return
		}
		onDone(nil)
	})
}

func (s *Supervisor) draftReopening(lost *ring.Config, drawn sample) (*ring.Config, error) {
	if len(drawn.entries) == 0 || lost.Prefix.Length > 0 && len(drawn.entries) < s.network.GroupSize {
		return nil, fmt.Errorf("%w: %d answered, group size is %d", ErrTooFewPeers, len(drawn.entries), s.network.GroupSize)
	}
	if lost.Era >= maxEra {
		return nil, fmt.Errorf("era is %d, limit is %d", lost.Era, maxEra)
	}
	if overlapping, _ := s.groups.findOverlapping(lost.Prefix); len(overlapping) > 0 && overlapping[0].config() != lost {
		return nil, fmt.Errorf("%w: it has moved on to %s", ErrRangeAlive, overlapping[0].config().Ref)
	}
	config := s.draftConfig(lost.Prefix, drawn.entries)
	config.Origin, config.Era = ring.OriginReopening, lost.Era+1
	config.Generation, config.Epoch = lost.Generation+reopeningGenerationStep, lost.Epoch+1
	config.SplitEpochs, config.Order = lost.SplitEpochs, lost.Order
	config.InheritCommitWait(lost)
	return config, nil
}
