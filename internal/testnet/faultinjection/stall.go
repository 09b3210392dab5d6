package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/invariant"
)

// stallGroup blocks a group for about as long as it takes to order a recovery, which then races with
// the group's own progress. Other faults are seldom that long.
func (r *run) stallGroup() bool {
	configs := r.monitor.ListCurrent()
	if len(configs) == 0 || r.colluderSlots > invariant.ComputeRecoveryFaultLimit(r.groupSize) {
		return false
	}
	config, duration := pickRandom(r.random, configs...), maxFaultLength*3/4+r.drawDuration(maxFaultLength)
	if config.Majority() < config.Quorum() && r.random.IntN(2) == 0 {
		for _, m := range r.pickHonestMembers(config, config.FaultLimit()+1) {
			m.peer.Host.Pause()
			m.peer.Host.Logger().Info("paused")
			r.repairAfter(duration, m.peer.Host.Resume)
		}
	} else {
		steps := pickRandom(r.random, stepPrecommit, stepReady, stepRetire)
		r.addFilterFor(duration, &filter{receivers: allEndpoints, matches: func(m message.Message) bool {
			return steps.matches(m) && r.isInRange(m.(*message.Update).Tag, config)
		}})
	}
	if r.random.IntN(2) == 0 {
		steps := pickRandom(r.random, stepOrder, stepPromise)
		r.addFilterFor(duration, &filter{matches: steps.matches, receivers: allEndpoints, delay: r.drawDuration(duration / 2)})
	}
	if r.random.IntN(2) == 0 {
		// The recovered group then serves with partial votes.
		r.addFilterFor(duration+2*heartbeat, &filter{matches: stepTransfer.matches, receivers: endpointSet(r.random.Uint64() | r.random.Uint64())})
	}
	return true
}

// isInRange reports whether tag names config or one of its successors other than a recovery.
func (r *run) isInRange(tag message.Tag, config *ring.Config) bool {
	other := r.monitor.FindTagged(tag)
	return other != nil && other.Generation == config.Generation && other.Prefix.Overlaps(config.Prefix)
}

// pickHonestMembers returns up to maxCount random running honest members of config.
func (r *run) pickHonestMembers(config *ring.Config, maxCount int) []*machine {
	members := slices.DeleteFunc(r.listRunning(), func(m *machine) bool { return m.isColluder || config.FindSlot(m.id) < 0 })
	r.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:min(maxCount, len(members))]
}
