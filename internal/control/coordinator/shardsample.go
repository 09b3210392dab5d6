package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	maxSampleRounds = 8
	// surplusDivisor sets the extra draws of a round, so that one round usually covers its failures.
	surplusDivisor = 16
	// sampleTimeout covers the queue of a supplier's challenges, and their timeout.
	sampleTimeout = 12 * time.Second
	// maxPendingSamples limits the requests of other supervisors that wait for challenges.
	maxPendingSamples = 4096
)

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

// drawSample calls onDone, never before it returns, with count distinct peers of all shards that have answered a challenge.
// They are fewer if no more answer or most of a large round do not, and none if a supplier fails.
func (s *Supervisor) drawSample(count int, purpose message.SamplePurpose, onDone func(sample)) {
	s.refreshLocalCounts()
	plan := s.planSupply(purpose)
	if !plan.isSufficient {
		s.env.After(0, func() { onDone(sample{}) })
		return
	}
	(&shardDraw{Supervisor: s, plan: plan, count: count, purpose: purpose, onDone: onDone}).startRound()
}

// shardDraw is a sample from one or more registries. Arrivals have no memory, so each round continues the race of the last.
type shardDraw struct {
	*Supervisor
	plan       supply
	count      int
	purpose    message.SamplePurpose
	onDone     func(sample)
	roundCount int
	result     sample
}

func (d *shardDraw) startRound() {
	d.roundCount++
	horizon := math.Inf(1)
	if d.plan.counts.LeaseCount > 2*d.count {
		// The later rounds make up for the peers that arrive again, or do not answer.
		missingCount := d.count - len(d.result.contacts) + d.count/surplusDivisor
		horizon = float64(missingCount<<max(0, d.roundCount-2)) / d.plan.counts.Weight
	}
	var replies []*message.SampleReply
	pendingCount := 1
	finishOne := func(reply *message.SampleReply) {
		replies = append(replies, reply)
		pendingCount--
		if pendingCount == 0 {
			d.finishRound(replies)
		}
	}
	for index, shards := range d.plan.shards {
		if len(shards) > 0 {
			pendingCount++
			request := &message.SampleRequest{ID: d.env.Random().Uint64(), Layout: d.plan.layout, Purpose: d.purpose, Shards: shards, Horizon: horizon}
			d.requestSample(d.network.GetSupervisor(index), request, finishOne)
		}
	}
	d.env.After(0, func() { finishOne(&message.SampleReply{Horizon: horizon}) })
}

func (s *Supervisor) requestSample(supplier ring.Contact, request *message.SampleRequest, onReply func(*message.SampleReply)) {
	if supplier.ID == s.key.ID() {
		s.supplySample(request, onReply)
		return
	}
	rpc.Call(s.Transport, supplier, request, rpc.CallOptions{Timeout: sampleTimeout}, func(reply *message.SampleReply, err error) {
		if err != nil {
			reply = &message.SampleReply{IsRefused: true}
		}
		onReply(reply)
	})
}

func (d *shardDraw) finishRound(replies []*message.SampleReply) {
	var peers []message.SampledPeer
	horizon, drawnCount := math.Inf(1), 0
	for _, reply := range replies {
		if reply.IsRefused {
			// The sample would lack whole shards.
			d.onDone(sample{})
			return
		}
		peers, horizon, drawnCount = append(peers, reply.Peers...), min(horizon, reply.Horizon), drawnCount+int(reply.DrawnCount)
	}
	d.result.drawnCount, d.result.answerCount = d.result.drawnCount+drawnCount, d.result.answerCount+len(peers)
	slices.SortFunc(peers, func(a, b message.SampledPeer) int { return cmp.Compare(a.Time, b.Time) })
	isDrawn := map[identity.ID]bool{}
	for _, contact := range d.result.contacts {
		isDrawn[contact.ID] = true
	}
	for _, peer := range peers {
		if peer.Time < horizon && !isDrawn[peer.Contact.ID] && len(d.result.contacts) < d.count {
			isDrawn[peer.Contact.ID], d.result.contacts = true, append(d.result.contacts, peer.Contact)
		}
	}
	isOver := len(d.result.contacts) == d.count || math.IsInf(horizon, 1) || d.roundCount == maxSampleRounds || d.result.hasFailed(drawnCount)
	if isOver {
		d.onDone(d.result)
	} else {
		d.startRound()
	}
}

func (s *Supervisor) handleSampleRequest(request *rpc.Request, m *message.SampleRequest) {
	if !s.network.IsSupervisor(request.From) || s.pendingSamples[m.ID] || len(s.pendingSamples) >= maxPendingSamples {
		return
	}
	s.pendingSamples[m.ID] = true
	s.supplySample(m, func(reply *message.SampleReply) {
		delete(s.pendingSamples, m.ID)
		request.Reply(reply)
	})
}

// supplySample calls onDone, never before it returns, with the local part of a sample.
func (s *Supervisor) supplySample(request *message.SampleRequest, onDone func(*message.SampleReply)) {
	if request.Layout != s.layout || !s.prepareSample(request.Purpose) {
		s.env.After(0, func() { onDone(&message.SampleReply{IsRefused: true}) })
		return
	}
	reply := &message.SampleReply{Horizon: request.Horizon}
	arrivals := s.registry.DrawArrivals(request.Shards, request.Horizon, s.env.Random(), s.env.Now())
	if len(arrivals) > ring.MaxCandidates {
		arrivals, reply.Horizon = arrivals[:ring.MaxCandidates], arrivals[ring.MaxCandidates].Time
	}
	entries, times := make([]*admission.Entry, len(arrivals)), make(map[*admission.Entry]float64, len(arrivals))
	for index, arrival := range arrivals {
		entries[index], times[arrival.Entry] = arrival.Entry, arrival.Time
	}
	reply.DrawnCount = uint16(len(entries))
	s.sampler.challengeAll(entries, request.Purpose, func(answered []*admission.Entry) {
		for _, entry := range answered {
			reply.Peers = append(reply.Peers, message.SampledPeer{Contact: entry.Contact, Time: times[entry]})
		}
		onDone(reply)
	})
}

// prepareSample reports whether the local registry is complete enough for purpose.
func (s *Supervisor) prepareSample(purpose message.SamplePurpose) bool {
	switch purpose {
	case message.SampleForGenesis:
		if len(s.groups) == 0 {
			s.registry.EndProbation()
		}
		return true
	case message.SampleForReset:
		return s.prepareResetSample()
	default:
		return !s.lacksPeers()
	}
}
