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
	// sparePeersPerAddress are challenged beyond an address's quota, because some may have left.
	sparePeersPerAddress = 3
	// minDrawnWeightShare ends a sample that cannot be full. The last addresses would take many further rounds.
	minDrawnWeightShare = 0.9
	// maxPendingSamples limits the requests of other supervisors that wait for challenges.
	maxPendingSamples = 4096
)

// sample is the result of one draw.
type sample struct {
	// contacts answered their challenge. They are in the order drawn, whatever their latency.
	contacts []*ring.Contact
	// sources holds their addresses. It is nil without public peers.
	sources []admission.Source
	// spareCount is the number of spares at the end of contacts.
	spareCount int
	// substitutes are the last of those spares.
	substitutes []admission.Substitute
	// peerCount is the number of peers that have answered, before any limit on addresses.
	peerCount int
	// drawnCount and answerCount include the surplus. With public peers they are weights, so that the
	// silent identities of one address count once.
	drawnCount, answerCount int
}

// countRegularPeers returns the number of contacts before the spares.
func (s sample) countRegularPeers() int { return len(s.contacts) - s.spareCount }

// hasFailed reports whether most challenges have failed, after a large round with roundSize of them.
func (s sample) hasFailed(roundSize int) bool {
	return roundSize > 2*ring.MaxGroupSize && 2*s.answerCount < s.drawnCount
}

// drawSample is drawForGroup for a new group.
func (s *Supervisor) drawSample(count int, purpose message.SamplePurpose, onDone func(sample)) {
	s.drawForGroup(nil, count, purpose, onDone)
}

// drawForGroup calls onDone, never before it returns, with count distinct peers of all shards that have answered a challenge.
// They are fewer if no more answer or fit the quota of g, or most of a large round do not answer, and none if a supplier fails.
func (s *Supervisor) drawForGroup(g *group, count int, purpose message.SamplePurpose, onDone func(sample)) {
	s.refreshLocalCounts()
	plan := s.planSupply(purpose)
	if !plan.isSufficient {
		s.env.After(0, func() { onDone(sample{}) })
		return
	}
	draw := &shardDraw{Supervisor: s, group: g, plan: plan, count: count, purpose: purpose, onDone: onDone}
	if s.hasPublicPeers() {
		draw.maxPeersPerAddress = s.countRequiredSlots(g)
		if g != nil {
			draw.maxPeersPerAddress = s.newQuota(g).CountUsablePeers(plan.counts.Weight) + sparePeersPerAddress
			if s.network.IsSharded() {
				draw.memberIDs = g.listMembersWithoutSource()
			}
		}
	}
	draw.startRound()
}

// shardDraw is a sample from one or more registries. Arrivals have no memory, so each round continues the race of the last.
type shardDraw struct {
	*Supervisor
	group   *group
	plan    supply
	count   int
	purpose message.SamplePurpose
	// maxPeersPerAddress and memberIDs are those of each request.
	maxPeersPerAddress int
	memberIDs          []identity.ID
	onDone             func(sample)
	roundCount         int
	// drawn holds the distinct peers that have answered, and drawnWeight the number of their addresses.
	drawn       []admission.Candidate
	drawnWeight int
	result      sample
}

func (d *shardDraw) startRound() {
	d.roundCount++
	horizon := math.Inf(1)
	availableCount := d.plan.counts.LeaseCount
	if d.maxPeersPerAddress > 0 {
		availableCount = int(d.plan.counts.Weight)
	}
	if availableCount > 2*d.count {
		// The later rounds make up for the peers that arrive again, or do not answer.
		missingCount := d.count - d.drawnWeight + d.count/surplusDivisor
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
			request := &message.SampleRequest{
				ID: d.env.Random().Uint64(), Layout: d.plan.layout, Purpose: d.purpose, Shards: shards, Horizon: horizon,
				MaxPeersPerAddress: uint16(d.maxPeersPerAddress), MemberIDs: d.memberIDs,
			}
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

// timedCandidate is a peer with its time in the race.
type timedCandidate struct {
	admission.Candidate
	time float64
}

func (d *shardDraw) finishRound(replies []*message.SampleReply) {
	var peers []timedCandidate
	var sources []admission.Source
	horizon, drawnCount := math.Inf(1), 0
	for _, reply := range replies {
		if reply.IsRefused {
			// The sample would lack whole shards.
			d.onDone(sample{})
			return
		}
		if d.group != nil {
			d.group.completeMemberSources(d.memberIDs, reply.MemberSources)
		}
		for index, peer := range reply.Peers {
			candidate := admission.Candidate{Contact: peer.Contact}
			if index < len(reply.Sources) {
				candidate.Source = reply.Sources[index]
			}
			peers, sources = append(peers, timedCandidate{candidate, peer.Time}), append(sources, candidate.Source)
		}
		horizon, drawnCount = min(horizon, reply.Horizon), drawnCount+int(reply.DrawnCount)
	}
	d.result.drawnCount, d.result.answerCount = d.result.drawnCount+drawnCount, d.result.answerCount+admission.CountWeight(sources)
	d.addPeers(peers, horizon)
	isComplete := d.drawnWeight >= d.count || d.maxPeersPerAddress > 0 && float64(d.drawnWeight) >= minDrawnWeightShare*d.plan.counts.Weight
	if isComplete || math.IsInf(horizon, 1) || d.roundCount == maxSampleRounds || d.result.hasFailed(drawnCount) {
		d.finishDraw()
	} else {
		d.startRound()
	}
}

// addPeers appends the new ones of peers that arrive before horizon, in their order.
func (d *shardDraw) addPeers(peers []timedCandidate, horizon float64) {
	slices.SortFunc(peers, func(a, b timedCandidate) int { return cmp.Compare(a.time, b.time) })
	isDrawn := map[identity.ID]bool{}
	for _, candidate := range d.drawn {
		isDrawn[candidate.Contact.ID] = true
	}
	for _, peer := range peers {
		if peer.time < horizon && !isDrawn[peer.Contact.ID] {
			isDrawn[peer.Contact.ID], d.drawn = true, append(d.drawn, peer.Candidate)
		}
	}
	d.drawnWeight = admission.CountWeight(admission.ListSources(d.drawn))
}

func (d *shardDraw) finishDraw() {
	d.result.peerCount = len(d.drawn)
	if d.maxPeersPerAddress == 0 {
		d.result.contacts = admission.ListContacts(d.drawn[:min(len(d.drawn), d.count)])
		d.onDone(d.result)
		return
	}
	d.applyQuota(d.group, d.drawn, d.count, func(selected, spares []admission.Candidate, substitutes []admission.Substitute) {
		switch {
		case d.group != nil:
			for _, substitute := range substitutes {
				spares = append(spares, substitute.Candidate)
			}
			selected, d.result.spareCount, d.result.substitutes = append(selected, spares...), len(spares), substitutes
		case d.purpose == message.SampleForReset:
			// The new group must be as large as the one that it replaces.
			selected = append(selected, spares[:min(len(spares), max(0, d.countRequiredSlots(nil)-len(selected)))]...)
		}
		d.result.contacts, d.result.sources = admission.ListContacts(selected), admission.ListSources(selected)
		d.onDone(d.result)
	})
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
	for _, id := range request.MemberIDs {
		reply.MemberSources = append(reply.MemberSources, s.findSource(id, nil))
	}
	arrivals := s.registry.DrawArrivals(request.Shards, request.Horizon, s.env.Random(), s.env.Now())
	isLimited := request.MaxPeersPerAddress > 0
	if isLimited {
		arrivals = admission.LimitArrivals(arrivals, int(request.MaxPeersPerAddress))
	}
	if len(arrivals) > ring.MaxCandidates {
		arrivals, reply.Horizon = arrivals[:ring.MaxCandidates], arrivals[ring.MaxCandidates].Time
	}
	entries, times := make([]*admission.Entry, len(arrivals)), make(map[*admission.Entry]float64, len(arrivals))
	for index, arrival := range arrivals {
		entries[index], times[arrival.Entry] = arrival.Entry, arrival.Time
	}
	reply.DrawnCount = uint16(len(entries))
	if isLimited {
		reply.DrawnCount = uint16(admission.CountWeight(listSources(entries)))
	}
	s.sampler.challengeAll(entries, request.Purpose, func(answered []*admission.Entry) {
		for _, entry := range answered {
			reply.Peers = append(reply.Peers, message.SampledPeer{Contact: entry.Contact, Time: times[entry]})
		}
		if isLimited {
			reply.Sources = listSources(answered)
		}
		onDone(reply)
	})
}

func listSources(entries []*admission.Entry) (sources []admission.Source) {
	for _, entry := range entries {
		sources = append(sources, entry.GetSource())
	}
	return sources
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
