package coordinator

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// A list is renewed before its schedule when few of its peers still run, and a new sample has enough more of them. The
// supervisor counts both itself. Colluders are too few to make a long list short, and a short one names nearly all peers.

const (
	// sparesPerMissingPeer is the number of running candidates beyond the group size for which a short list may lack one
	// peer. Each list ends terms, so it costs an epoch and several copies.
	sparesPerMissingPeer = 4
	// maxFullListChecks limits the checks that are probing a whole list.
	maxFullListChecks = 16
)

// listUsage is what the supervisor knows about the peers in the current list of a group.
type listUsage struct {
	// number is zero for the list of another supervisor.
	number uint64
	// sample holds the distinct peers of the list, in random order. It is nil while the list is unknown.
	sample []*ring.Contact
	// sources holds the address of each. It is nil without public peers, and for the list of another supervisor.
	sources []admission.Source
	// spareCount is the number of spares at the end of sample.
	spareCount int
	// silent holds those that have not answered the latest check. It is nil unless that check has probed all of them.
	silent map[identity.ID]bool
	// hasQuorum is set if a quorum of the members has answered that check.
	hasQuorum bool
	// cursor is the index in sample of the next peer to probe.
	cursor     int
	isChecking bool
	// discardedAt is when a new sample last had too few further peers to be signed.
	discardedAt time.Duration
	// isShrinkPostponed is set if a recovery has waited for a list with more peers.
	isShrinkPostponed bool
}

// getMinRunningCount returns the number of running peers below which the list of g is short.
func (s *Supervisor) getMinRunningCount(g *group) int {
	return max(2*s.network.GroupSize, len(g.sample)/2)
}

func (s *Supervisor) hasFullSample(g *group) bool {
	return len(g.sample) >= admission.CountListSamples(s.network.GroupSize)
}

// countCandidates returns how many peers of the list of g still run, and how many of those in counts it lacks.
func (s *Supervisor) countCandidates(g *group, counts admission.PeerCounts) (runningCount, missingCount int) {
	missingCount = counts.EligibleCount
	for _, contact := range g.sample {
		isRegistered, isEligible := !g.silent[contact.ID], !g.silent[contact.ID]
		if !s.network.IsSharded() {
			isRegistered, isEligible = s.registry.GetStanding(contact.ID, s.env.Now())
		}
		if isRegistered && !g.silent[contact.ID] {
			runningCount++
		}
		if isEligible {
			missingCount--
		}
	}
	return runningCount, max(0, missingCount)
}

// isWorthRenewing reports whether a list of availableCount peers should replace that of g, of which runningCount run.
func (s *Supervisor) isWorthRenewing(g *group, runningCount, availableCount int) bool {
	spareCount := max(0, runningCount-s.network.GroupSize)
	return runningCount < s.getMinRunningCount(g) && sparesPerMissingPeer*(availableCount-runningCount) > spareCount
}

// isListOversized reports whether the list of g asks for more slots than peerCount peers can fill.
func (s *Supervisor) isListOversized(g *group, peerCount int) bool {
	return peerCount < min(len(g.sample), s.network.GroupSize)
}

// needsRenewal reports whether the list of g has too few running peers, and a new one will probably be better.
func (s *Supervisor) needsRenewal(g *group, countPeers func() admission.RegistryCounts) bool {
	heartbeat, now := s.network.Timing.Heartbeat, s.env.Now()
	// Counting each list of a large ring in each tick would take too long. Its checks select the ones to count.
	if g.sample == nil || s.hasFullSample(g) && g.silent == nil || env.IsRecent(g.discardedAt, now, heartbeat) {
		return false
	}
	counts := countPeers().PeerCounts
	runningCount, missingCount := s.countCandidates(g, counts)
	isNew := now-g.builtAt <= heartbeat
	switch {
	case s.awaitsListUse(g) && (isNew || runningCount >= g.config().Size()):
		return false
	case s.isListOversized(g, counts.PeerCount):
		return true
	default:
		return (!isNew || len(g.sample) < s.network.GroupSize) && s.isWorthRenewing(g, runningCount, runningCount+missingCount)
	}
}

// confirmsRenewal reports whether the new sample drawn bears out needsRenewal.
func (s *Supervisor) confirmsRenewal(g *group, drawn sample) bool {
	runningCount, _ := s.countCandidates(g, admission.PeerCounts{})
	// A further address can take the place of a spare, so that the number of peers stays the same.
	addsSlots := g.spareCount > 0 && min(drawn.countRegularPeers(), s.network.GroupSize) > max(len(g.sample)-g.spareCount, g.config().Size())
	return addsSlots || s.isListOversized(g, len(drawn.contacts)) || s.isWorthRenewing(g, runningCount, len(drawn.contacts))
}

// checkCandidates probes a few peers of the list of g, and more while their answers suggest that it is short. The
// registry keeps a crashed peer for a whole lease, and lacks the peers of other shards.
func (s *Supervisor) checkCandidates(g *group) {
	isReachable := g.health.lastProbe != nil && !g.health.lastProbe.lacksSurvivors() && g.health.diagnosis.Health != HealthUnknown
	if g.isChecking || g.isBuilding || !isReachable || !s.maySignList(g) {
		return
	}
	if g.sample == nil {
		s.fetchRemoteSample(g)
		return
	}
	if !s.hasFullSample(g) && !s.network.IsSharded() {
		if _, missingCount := s.countCandidates(g, s.countPeers().PeerCounts); missingCount == 0 {
			g.silent = nil
			return
		}
	}
	g.isChecking = true
	s.probeCandidates(g, sampleSizes)
}

// probeCandidates probes as many peers as the first of probeCounts, and continues with the others.
func (s *Supervisor) probeCandidates(g *group, probeCounts []int) {
	usage, minRunningCount := g.listUsage, s.getMinRunningCount(g)
	if len(probeCounts) == 0 || len(usage.sample) <= max(minRunningCount, probeCounts[0]) {
		s.probeAllCandidates(g)
		return
	}
	probed := make([]*ring.Contact, probeCounts[0])
	for index := range probed {
		probed[index], usage.cursor = usage.sample[usage.cursor], (usage.cursor+1)%len(usage.sample)
	}
	s.findSilentPeers(probed, func(silent map[identity.ID]bool) {
		if usage == g.listUsage && (len(probed)-len(silent))*len(usage.sample) <= minRunningCount*len(probed) {
			s.probeCandidates(g, probeCounts[1:])
		} else {
			usage.silent, usage.isChecking = nil, false
		}
	})
}

// probeAllCandidates ends a check. Silence counts only if a majority of the members answers at the same time, because
// a supervisor that is cut off would replace a good list by a sample of its own side.
func (s *Supervisor) probeAllCandidates(g *group) {
	usage, config := g.listUsage, g.config()
	if s.fullListCheckCount >= maxFullListChecks {
		usage.isChecking = false
		return
	}
	s.fullListCheckCount++
	probed := slices.Clone(usage.sample)
	for slot := range config.Members {
		probed = append(probed, new(config.Contact(slot)))
	}
	s.findSilentPeers(probed, func(silent map[identity.ID]bool) {
		s.fullListCheckCount--
		answering := slices.DeleteFunc(slices.Clone(config.Members), func(member ring.Member) bool { return silent[member.ID] })
		if len(answering) < config.Majority() {
			clear(silent)
		}
		usage.silent, usage.hasQuorum, usage.isChecking = silent, len(answering) >= config.Quorum(), false
	})
}

// findSilentPeers passes those of contacts that do not answer, or want no slot, to onDone. It leaves the registry unchanged.
func (s *Supervisor) findSilentPeers(contacts []*ring.Contact, onDone func(silent map[identity.ID]bool)) {
	silent, isProbed, pendingCount := map[identity.ID]bool{}, map[identity.ID]bool{}, 0
	for _, contact := range contacts {
		if isProbed[contact.ID] {
			continue
		}
		if entry := s.registry.Find(contact.ID); entry != nil {
			contact = entry.Contact
		}
		isProbed[contact.ID] = true
		pendingCount++
		s.deliveries.add(func(finish func()) {
			rpc.Call(s.Transport, *contact, &message.VoteProbe{}, rpc.CallOptions{Timeout: probeTimeout}, func(reply *message.VoteProbeReply, err error) {
				finish()
				if err != nil || reply.IsResigning {
					silent[contact.ID] = true
				}
				pendingCount--
				if pendingCount == 0 {
					onDone(silent)
				}
			})
		})
	}
	if pendingCount == 0 {
		onDone(silent)
	}
}

// fetchRemoteSample asks one member of g for its list, which another supervisor has signed.
func (s *Supervisor) fetchRemoteSample(g *group) {
	usage, config := g.listUsage, g.config()
	usage.isChecking = true
	request := &message.ListRequest{Tag: message.NewTag(config.Hash())}
	s.callMember(config, s.env.Random().IntN(config.Size()), request, func(reply message.Message, _ error) {
		usage.isChecking = false
		usage.sample = removeDuplicates(s.readHeldCandidates(config, reply))
	})
}
