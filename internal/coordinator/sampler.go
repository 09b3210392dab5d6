package coordinator

import (
	"errors"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/admission"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// challengeTimeout is the deadline of each of the at most two calls of a challenge.
	challengeTimeout = 3 * time.Second
	maxSampleRounds  = 8
	// surplusDivisor sets the extra draws of a round, so that one round usually covers its failures.
	surplusDivisor = 16
)

var errOtherAddress = errors.New("peer is no longer at its registered address")

// sampler draws entries from the registry, and keeps those that answer at their registered address.
type sampler struct {
	env       env.Env
	transport rpc.Transport
	registry  *admission.Registry
	queue     *taskQueue
	// waiters holds the callbacks of the challenges in progress.
	waiters                      map[*admission.Entry][]func(isAnswered bool)
	challengeCount, failureCount uint64
}

// sample is the result of one draw.
type sample struct {
	// entries answered their challenge. They are in the order drawn, whatever their latency.
	entries []*admission.Entry
	// drawnCount and answerCount include the surplus.
	drawnCount, answerCount int
}

func newSampler(e env.Env, t rpc.Transport, registry *admission.Registry) *sampler {
	return &sampler{
		env: e, transport: t, registry: registry,
		queue: newTaskQueue(e), waiters: map[*admission.Entry][]func(bool){},
	}
}

// drawSample calls onDone, never before it returns, with count distinct entries, or with fewer
// if the registry has no more that answer.
func (s *sampler) drawSample(count int, onDone func(sample)) {
	draw := s.registry.NewDraw(s.env.Random())
	var result sample
	var runRound func(round int)
	runRound = func(round int) {
		batch := draw.Take(count-len(result.entries)+count/surplusDivisor, s.env.Now())
		s.challengeAll(batch, func(answered []*admission.Entry) {
			result.entries = append(result.entries, answered...)
			result.drawnCount, result.answerCount = result.drawnCount+len(batch), len(result.entries)
			if len(result.entries) < count && len(batch) > 0 && round < maxSampleRounds {
				runRound(round + 1)
				return
			}
			result.entries = result.entries[:min(count, len(result.entries))]
			onDone(result)
		})
	}
	runRound(1)
}

func (s *sampler) challengeAll(entries []*admission.Entry, onDone func(answered []*admission.Entry)) {
	hasAnswered, pendingCount := make([]bool, len(entries)), 1
	finishOne := func() {
		if pendingCount--; pendingCount > 0 {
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
		if hasAnswered[index] = entry.HasFreshAnswer(s.env.Now()); !hasAnswered[index] {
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
	if s.waiters[entry] = append(s.waiters[entry], onDone); len(s.waiters[entry]) > 1 {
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
	if s.challengeCount++; err != nil {
		s.failureCount++
	}
	waiters := s.waiters[entry]
	delete(s.waiters, entry)
	for _, onDone := range waiters {
		onDone(err == nil)
	}
}

// probeEntry checks that the peer can be reached through its contact, and that it receives at
// its registered address. An answer through a relay alone would let a peer keep the weight of
// an address that it has left.
func (s *sampler) probeEntry(entry *admission.Entry, onDone func(error)) {
	options := rpc.CallOptions{Timeout: challengeTimeout}
	ping := func(address netip.AddrPort) {
		contact := ring.Contact{ID: entry.Contact.ID, Address: address}
		rpc.Call(s.transport, contact, &message.Ping{}, options, func(_ *message.Pong, err error) {
			// The transport follows a peer that has moved, so the reply may come from elsewhere.
			if current := s.transport.GetLink(contact.ID).Address; err == nil && current.IsValid() && !admission.IsSameAddress(current.Addr(), address.Addr()) {
				err = errOtherAddress
			}
			onDone(err)
		})
	}
	if entry.IsDirect() {
		ping(entry.Contact.Address)
		return
	}
	rpc.Call(s.transport, *entry.Contact, &message.Challenge{}, options, func(reply *message.ChallengeReply, err error) {
		switch {
		case err != nil:
			onDone(err)
		case !admission.IsSameAddress(reply.Address.Addr(), entry.Source.Addr()):
			onDone(errOtherAddress)
		default:
			ping(reply.Address)
		}
	})
}
