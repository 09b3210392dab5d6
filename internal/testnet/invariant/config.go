package invariant

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// observedConfig is a proven configuration that some peer has held.
type observedConfig struct {
	*ring.Config
	hash             ring.Hash
	isActive, isHeld bool
	// unknownAt is a time at which no peer had held the configuration yet.
	unknownAt time.Duration
	// isKnownActive is set if an honest member held the activation at the last sweep, and wasKnownActive if at any.
	isKnownActive, wasKnownActive bool
	// activeCount is the number of honest members that were active and not frozen at the last sweep.
	activeCount int
	// promisers are the members that were seen to have promised to a recovery.
	promisers ring.Slots
}

// maySaveWrites is true for a recovery from its proof on.
func (c *observedConfig) maySaveWrites() bool { return c.isActive || c.Origin == ring.OriginRecovery }

func (m *Monitor) observePeers() {
	for _, config := range m.held {
		config.isHeld, config.isKnownActive, config.activeCount = false, false, 0
	}
	m.held = m.held[:0]
	for _, p := range m.peers {
		m.observePeer(p)
	}
	m.observedAt = m.getTime()
	for _, config := range m.held {
		m.checkAssumptions(config)
	}
	for _, config := range m.held {
		m.checkSuccession(config)
	}
}

func (m *Monitor) observePeer(p *peer) {
	known := p.configs
	p.configs = make(map[*ring.Config]*observedConfig, len(known))
	for _, status := range p.node.Groups.Statuses() {
		config := known[status.Config]
		if config == nil {
			config = m.internConfig(status.Config)
		}
		p.configs[status.Config] = config
		if !config.isHeld {
			config.isHeld, m.held = true, append(m.held, config)
		}
		if status.Active && !config.isActive {
			config.isActive = true
			m.findings.ConfigCounts[config.Origin]++
		}
		config.isKnownActive = config.isKnownActive || status.Active && !m.colluders[p.node.Transport.Self()]
		config.wasKnownActive = config.wasKnownActive || config.isKnownActive
		if status.State == "active" && !m.colluders[p.node.Transport.Self()] {
			config.activeCount++
		}
		if status.State == "promised" {
			config.promisers = config.promisers.With(status.Slot)
		}
		for _, survivors := range status.Survivors {
			// Fewer than a majority would be a defect.
			if !m.colluders[p.node.Transport.Self()] && survivors.Slots.Count() > survivors.Config.Size()/2 {
				m.checkSurvivors(survivors.Config, survivors.Slots)
			}
		}
	}
}

func (m *Monitor) internConfig(config *ring.Config) *observedConfig {
	hash := config.Hash()
	if m.configs[hash] == nil {
		m.configs[hash] = &observedConfig{Config: config, hash: hash, unknownAt: m.observedAt}
		m.checkConflictingStart(config)
		m.observed = append(m.observed, m.configs[hash])
		for _, predecessor := range config.Predecessors {
			m.successors[predecessor] = append(m.successors[predecessor], m.configs[hash])
		}
	}
	return m.configs[hash]
}

// checkSuccession checks that each predecessor of config has decided one successor, and that of
// two successors that may save writes, through recoveries too, one took over from the other.
func (m *Monitor) checkSuccession(config *observedConfig) {
	for _, predecessor := range config.Predecessors {
		if previous := m.configs[predecessor]; m.requiresFullGroups && previous != nil && previous.Size() == m.groupSize && config.Size() < m.groupSize {
			m.ReportDefect("shrunk group: %s has %d members after a full group of %d", config.Ref, config.Size(), m.groupSize)
		}
		for _, other := range m.successors[predecessor] {
			if other == config {
				continue
			}
			areDecisions := config.Origin != ring.OriginRecovery && other.Origin != ring.OriginRecovery
			areChained := slices.Contains(config.Predecessors, other.hash) || slices.Contains(other.Predecessors, config.hash)
			if areDecisions && config.DecisionHash() != other.DecisionHash() {
				m.recordViolation(config.Prefix, "two successors: %s and %s were decided from one configuration", config.Ref, other.Ref)
			} else if config.maySaveWrites() && other.maySaveWrites() && config.Prefix.Overlaps(other.Prefix) && !areChained {
				m.recordViolation(config.Prefix, "two successors: %s and %s may both save writes after one configuration", config.Ref, other.Ref)
			}
		}
	}
}

// checkAssumptions checks the fault limit of config and, for a recovery, the promises of its predecessors so far.
func (m *Monitor) checkAssumptions(config *observedConfig) {
	for _, hash := range config.Predecessors {
		if predecessor := m.configs[hash]; config.Origin == ring.OriginRecovery && predecessor != nil && !config.isActive {
			m.checkSurvivors(predecessor.Config, predecessor.promisers)
		}
	}
	m.CheckFaultLimit(config.Config)
}

// checkSurvivors reports a broken assumption if a recovery of config has relied on survivors of which at most f are honest.
// Those can all lack a saved write, and their promises leave config a quorum. Only faulty members can explain that.
func (m *Monitor) checkSurvivors(config *ring.Config, survivors ring.Slots) {
	honestCount := CountMembers(config, func(id identity.ID) bool { return survivors.Has(config.FindSlot(id)) && !m.isFaulty(id) })
	if faultyCount := m.countFaulty(config); honestCount <= computeFaultLimit(config.Size()) && faultyCount > ComputeRecoveryFaultLimit(config.Size()) {
		m.excuseWrongAnswers(config.Prefix, "%s was recovered from %d honest members of %d, beside %d faulty ones", config.Ref, honestCount, config.Size(), faultyCount)
	}
}

// CheckFaultLimit reports more faulty members than config tolerates, as a broken assumption, an open bug or a violation.
func (m *Monitor) CheckFaultLimit(config *ring.Config) {
	switch faultyCount := m.countFaulty(config); {
	case faultyCount <= computeFaultLimit(config.Size()):
	case m.areFaultsInjected(config):
		m.ReportBrokenAssumption(config.Prefix, "%s has %d faulty members of %d", config.Ref, faultyCount, config.Size())
	case config.Size() < m.groupSize && m.areOtherPeersCutOff(config):
		m.reportShrunkGroup(config, "in a partition")
	case m.hasDroppedErasedMembers(config):
		m.reportShrunkGroup(config, "by its erased members")
	default:
		m.ReportDefect("weakened group: %s has %d faulty members of %d", config.Ref, faultyCount, config.Size())
	}
}

// areFaultsInjected reports whether config would be beyond its fault limit even if the product had
// given it the size that the faults allow, and no colluders beyond those of its lists.
func (m *Monitor) areFaultsInjected(config *ring.Config) bool {
	oldDiskCount := m.CountOldDisks(config)
	groupSize := cmp.Or(m.shortListSizes[config.ListNumber], m.groupSize)
	return groupSize == 0 || min(m.countFaulty(config), m.colluderLimit+oldDiskCount) > computeFaultLimit(groupSize)
}

// computeFaultLimit does not call ring.Config.FaultLimit, so that a defect there excuses nothing.
func computeFaultLimit(groupSize int) int { return (groupSize - 1) / 3 }

// ComputeRecoveryFaultLimit returns survivors - (f + 1) for a majority of groupSize as survivors.
func ComputeRecoveryFaultLimit(groupSize int) int { return groupSize/2 - (groupSize-1)/3 }

func (m *Monitor) isFaulty(id identity.ID) bool { return m.colluders[id] || m.oldDisks[id] }

func (m *Monitor) countFaulty(config *ring.Config) int { return CountMembers(config, m.isFaulty) }

// CountMembers returns the number of members of config for which matches returns true.
func CountMembers(config *ring.Config, matches func(identity.ID) bool) (memberCount int) {
	for _, member := range config.Members {
		if matches(member.ID) {
			memberCount++
		}
	}
	return memberCount
}

// ListCurrent returns the configurations of the last sweep that honest members still depend on:
// colluders can complete a handoff among themselves and withhold the evidence.
func (m *Monitor) ListCurrent() (configs []*ring.Config) {
	for _, config := range m.held {
		if !slices.ContainsFunc(m.held, func(other *observedConfig) bool { return other.isKnownActive && other.Supersedes(config.Ref) }) {
			configs = append(configs, config.Config)
		}
	}
	return configs
}

// ListConverged returns the configurations in which, at the last sweep, every honest member was
// running, had caught up and accepted writes.
func (m *Monitor) ListConverged() (configs []*ring.Config) {
	for _, config := range m.held {
		if !config.IsLoading() && config.activeCount == CountMembers(config.Config, func(id identity.ID) bool { return !m.colluders[id] }) {
			configs = append(configs, config.Config)
		}
	}
	return configs
}

// FindConfig returns the configuration ref if a peer held it at the last sweep, or else nil.
func (m *Monitor) FindConfig(ref ring.Ref) *ring.Config {
	return m.findHeld(func(config *observedConfig) bool { return config.Ref == ref })
}

// FindTagged is FindConfig for a tag.
func (m *Monitor) FindTagged(tag message.Tag) *ring.Config {
	return m.findHeld(func(config *observedConfig) bool { return message.NewTag(config.hash) == tag })
}

func (m *Monitor) findHeld(matches func(*observedConfig) bool) *ring.Config {
	if index := slices.IndexFunc(m.held, matches); index >= 0 {
		return m.held[index].Config
	}
	return nil
}
