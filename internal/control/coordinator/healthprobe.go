package coordinator

import (
	"bytes"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// sampleSizes are the numbers of random members that a probe asks before it asks all. It stops as soon
// as three quarters of a sample report a healthy group. journal/range-health.md gives the reasons.
var sampleSizes = []int{2, 8, 24}

const (
	// maxHealthCalls and maxFullProbes limit the pending calls, and the probes that are asking all members.
	maxHealthCalls = 2048
	maxFullProbes  = 16
	// healthTicksPerHeartbeat spreads the probes of a large ring over a heartbeat.
	healthTicksPerHeartbeat = 40
)

// healthProber is the state that the probes of all groups share.
type healthProber struct {
	// cursor is the index of the group that was considered last.
	cursor                    int
	callCount, fullProbeCount int
}

// healthProbe counts the replies of the members of config.
type healthProbe struct {
	config *ring.Config
	// slots is a random permutation, of which the first queriedCount were queried.
	slots                     []int
	queriedCount, answerCount int
	readerCount, writerCount  int
	// partialCount is the number of members that give only partial votes.
	partialCount                        int
	newerCount, stalledCount, passCount int
}

func (p *healthProbe) addReply(reply *message.VoteProbeReply) {
	increment := func(count *int, condition bool) {
		if condition {
			*count++
		}
	}
	p.answerCount++
	increment(&p.readerCount, reply.CanRead)
	increment(&p.writerCount, reply.CanWrite)
	increment(&p.partialCount, reply.VotesPartially && !reply.CanRead)
	increment(&p.newerCount, reply.HasNewerConfig)
	increment(&p.stalledCount, reply.IsStalled)
	increment(&p.passCount, reply.CanWrite && !reply.HasNewerConfig && !reply.IsStalled && !isMarginLow(p.config, int(reply.SuspectCount)))
}

func (p *healthProbe) isFull() bool { return p.queriedCount == p.config.Size() }

func (p *healthProbe) hasPassed() bool { return 4*p.passCount >= 3*p.queriedCount }

func (p *healthProbe) lacksWriteQuorum() bool { return p.isFull() && p.writerCount < p.config.Quorum() }

// hasReadQuorum follows quorum.Tally: partial votes count beside more than FaultLimit complete ones.
func (p *healthProbe) hasReadQuorum() bool {
	return p.readerCount+p.partialCount >= p.config.Quorum() && p.readerCount > p.config.FaultLimit()
}

// lacksSurvivors reports whether too few members answer for any recovery.
func (p *healthProbe) lacksSurvivors() bool {
	return p.isFull() && p.answerCount < p.config.MinPromises()
}

// hasUnknownSuccessor reports whether an honest member votes in a configuration after that of p.
func (p *healthProbe) hasUnknownSuccessor() bool { return p.newerCount > p.config.FaultLimit() }

// isMarginLow reports whether failedCount is more than half of the failures that config tolerates.
func isMarginLow(config *ring.Config, failedCount int) bool {
	return 2*failedCount > config.Size()-config.Quorum()
}

// startHealthProbes starts the probes that are due, at up to twice the rate of one per group and heartbeat.
func (s *Supervisor) startHealthProbes() {
	budget := 1 + 2*len(s.groups)/healthTicksPerHeartbeat
	for range s.groups {
		if budget == 0 || s.prober.callCount >= maxHealthCalls*3/4 {
			return
		}
		s.prober.cursor = (s.prober.cursor + 1) % len(s.groups)
		if g := s.groups[s.prober.cursor]; !g.health.isProbing && s.env.Now() >= g.health.nextProbeAt && s.isProbed(g) {
			budget--
			g.health.isProbing, g.health.nextProbeAt = true, s.env.Now()+s.network.Timing.Heartbeat
			s.extendProbe(g, &healthProbe{config: g.config(), slots: s.env.Random().Perm(g.config().Size())}, sampleSizes[0])
			s.checkEntry(g)
			s.checkCandidates(g)
			s.summarizeGroup(g)
		}
	}
}

// extendProbe asks further members, until p has asked sampleSize.
func (s *Supervisor) extendProbe(g *group, p *healthProbe, sampleSize int) {
	slots := p.slots[p.queriedCount:min(sampleSize, len(p.slots))]
	pendingCount := len(slots)
	s.prober.callCount += pendingCount
	p.queriedCount += pendingCount
	if p.isFull() {
		s.prober.fullProbeCount++
	}
	request, options := &message.VoteProbe{Ref: p.config.Ref}, rpc.CallOptions{Timeout: probeTimeout}
	for _, slot := range slots {
		contact := s.findContact(p.config, slot)
		rpc.Call(s.Transport, contact, request, options, func(reply *message.VoteProbeReply, err error) {
			s.prober.callCount--
			if err == nil {
				p.addReply(reply)
				s.contactedAt = s.env.Now()
				if bytes.HasPrefix(g.proof.Signature[:], reply.SignaturePrefix[:]) {
					g.countersignedAt = s.env.Now()
				}
				s.refill.noteResponse(p.config.Members[slot].ID, reply, s.env.Now())
				s.peerClocks.addSample(reply.UnixMilliseconds, s.env.Now())
			}
			pendingCount--
			if pendingCount == 0 {
				s.advanceProbe(g, p)
			}
		})
	}
}

func (s *Supervisor) advanceProbe(g *group, p *healthProbe) {
	nextSize := p.config.Size()
	if index := slices.Index(sampleSizes, p.queriedCount) + 1; index < len(sampleSizes) && !g.health.needsFullProbe {
		nextSize = min(nextSize, sampleSizes[index])
	}
	hasCapacity := s.prober.callCount+nextSize <= maxHealthCalls && (nextSize < p.config.Size() || s.prober.fullProbeCount < maxFullProbes)
	switch {
	case p.isFull():
		s.prober.fullProbeCount--
		s.recordHealth(g, p, diagnoseGroup(p, g.health.lastProbe))
		s.pollStalledHandoff(g, p)
	case p.hasPassed() && !g.health.needsFullProbe:
		s.recordHealth(g, p, Diagnosis{Health: HealthOK})
	case hasCapacity:
		s.extendProbe(g, p, nextSize)
	default:
		s.recordHealth(g, p, diagnoseIncompleteProbe(p))
	}
}
