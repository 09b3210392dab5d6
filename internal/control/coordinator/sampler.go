package coordinator

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

const challengeTimeout = 3 * time.Second

// sampler finds the drawn entries that answer at their registered address.
type sampler struct {
	env       env.Env
	transport rpc.Transport
	registry  *admission.Registry
	queue     *taskQueue
	// waiters holds the callbacks of the challenges in progress.
	waiters                      map[*admission.Entry][]func(isAnswered bool)
	tokens                       map[identity.ID]challengeToken
	challengeCount, failureCount uint64
}

func newSampler(e env.Env, t rpc.Transport, registry *admission.Registry) *sampler {
	return &sampler{
		env: e, transport: t, registry: registry,
		queue: newTaskQueue(e), waiters: map[*admission.Entry][]func(bool){}, tokens: map[identity.ID]challengeToken{},
	}
}

// challengeAll reuses recent answers, except for a reset, before which many peers may just have failed.
func (s *sampler) challengeAll(entries []*admission.Entry, purpose message.SamplePurpose, onDone func(answered []*admission.Entry)) {
	hasAnswered, pendingCount := make([]bool, len(entries)), 1
	finishOne := func() {
		pendingCount--
		if pendingCount > 0 {
			return
		}
		var answered []*admission.Entry
		for index, entry := range entries {
			if hasAnswered[index] {
				answered = append(answered, entry)
			}
		}
		onDone(answered)
	}
	for index, entry := range entries {
		hasAnswered[index] = purpose != message.SampleForReset && entry.HasFreshAnswer(s.env.Now())
		if !hasAnswered[index] {
			pendingCount++
			s.challenge(entry, func(isAnswered bool) {
				hasAnswered[index] = isAnswered
				finishOne()
			})
		}
	}
	s.env.After(0, finishOne)
}

func (s *sampler) challenge(entry *admission.Entry, onDone func(isAnswered bool)) {
	s.waiters[entry] = append(s.waiters[entry], onDone)
	if len(s.waiters[entry]) > 1 {
		return
	}
	s.queue.add(func(finish func()) {
		s.probeEntry(entry, func(err error) {
			finish()
			s.completeChallenge(entry, err)
		})
	})
}

func (s *sampler) completeChallenge(entry *admission.Entry, err error) {
	// Local overload says nothing about the peer.
	if !errors.Is(err, rpc.ErrOverloaded) {
		s.registry.RecordChallenge(entry, err == nil, s.env.Now())
	}
	s.challengeCount++
	if err != nil {
		s.failureCount++
	}
	waiters := s.waiters[entry]
	delete(s.waiters, entry)
	for _, onDone := range waiters {
		onDone(err == nil)
	}
}
