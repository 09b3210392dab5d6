package coordinator

import (
	"fmt"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

const (
	// reopeningGenerationStep puts a reopening above every recovery that the supervisor may have missed.
	reopeningGenerationStep = 1 << 16
	maxEra                  = 1<<(64-record.EraShift) - 1
)

// Reopen gives up the records of a range that cannot be recovered, and starts it again in a
// new era with fresh members. prefix is the prefix of a group, or a gap in Status. onDone runs
// once, with the new configuration after it is durable.
func (s *Supervisor) Reopen(prefix keyspace.Prefix, onDone func(ring.Ref, error)) {
	fail := func(err error) { onDone(ring.Ref{}, fmt.Errorf("reopen %s: %w", prefix, err)) }
	lost, err := s.findLostConfig(prefix)
	if err != nil {
		s.env.After(0, func() { fail(err) })
		return
	}
	s.checkRangeLost(lost, func(err error) {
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

func (s *Supervisor) checkRangeLost(config *ring.Config, onDone func(error)) {
	if config.Size() == 0 {
		onDone(nil)
		return
	}
	s.pollMembers(config, func(answerCount int, request *ring.RecoveryRequest) {
		switch g := s.groups.find(config.Prefix); {
		case answerCount >= config.Majority():
			onDone(fmt.Errorf("%w: a majority of the group answers (%d of %d members)", ErrRangeAlive, answerCount, config.Size()))
		// Members that sign a request and then withhold their promises must not prevent a reopening.
		case request != nil && g != nil && g.orderedThreshold != config.MinPromises():
			onDone(fmt.Errorf("%w: %d of %d members request a recovery, which is possible from %d promises",
				ErrRangeAlive, request.Reports.Signers.Count(), config.Size(), config.MinPromises()))
		default:
			onDone(nil)
		}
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
