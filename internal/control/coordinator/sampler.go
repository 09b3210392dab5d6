package coordinator

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	challengeTimeout = 3 * time.Second
	maxSampleRounds  = 8
	// surplusDivisor sets the extra draws of a round, so that one round usually covers its failures.
	surplusDivisor = 16
)

// sampler draws entries from the registry, and keeps those that answer at their registered address.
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

// sample is the result of one draw.
type sample struct {
	// contacts answered their challenge. They are in the order drawn, whatever their latency.
	contacts []*ring.Contact
	// drawnCount and answerCount include the surplus.
	drawnCount, answerCount int
}

// hasFailed reports whether most challenges have failed, after a large round with roundSize of them.
func (s sample) hasFailed(roundSize int) bool {
	return roundSize > 2*ring.MaxGroupSize && 2*s.answerCount < s.drawnCount
}

func newSampler(e env.Env, t rpc.Transport, registry *admission.Registry) *sampler {
	return &sampler{
		env: e, transport: t, registry: registry,
		queue: newTaskQueue(e), waiters: map[*admission.Entry][]func(bool){}, tokens: map[identity.ID]challengeToken{},
	}
}

// drawLocally is Supervisor.drawSample for a registry that holds all peers.
func (s *sampler) drawLocally(count int, purpose message.SamplePurpose, onDone func(sample)) {
	draw := s.registry.NewDraw(s.env.Random())
	var entries []*admission.Entry
	var result sample
	var runRound func(round int)
	runRound = func(round int) {
		batch := draw.Take(count-len(entries)+count/surplusDivisor, s.env.Now())
		s.challengeAll(batch, purpose, func(answered []*admission.Entry) {
			entries = append(entries, answered...)
			result.drawnCount, result.answerCount = result.drawnCount+len(batch), len(entries)
			if len(entries) < count && len(batch) > 0 && round < maxSampleRounds && !result.hasFailed(len(batch)) {
				runRound(round + 1)
				return
			}
			result.contacts = admission.ListContacts(entries[:min(count, len(entries))])
			onDone(result)
		})
	}
	runRound(1)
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
