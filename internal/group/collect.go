package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// A member sends each statement to a few monitors, the collectors. Each collector forwards the
// statements in batches to its shard of the recipients. Statements are signed, so a collector can
// only withhold them: its shard then polls other collectors, and the signers broadcast what has had
// no effect.
const (
	maxShardCount = 8
	// minShardSize and minCollectingSize keep collectors to the groups in which they save datagrams.
	minShardSize      = 3
	minCollectingSize = 10
	// A member whose vote has no quorum after firstPollDelay asks pollWidth other collectors.
	firstPollDelay = 450 * time.Millisecond
	pollInterval   = 350 * time.Millisecond
	pollWidth      = 2
	maxPollCount   = 4
	// pullDelay suspends the pulls from random members, which would fetch the same statements.
	pullDelay = 600 * time.Millisecond
)

func hasCollectors(config *ring.Config) bool {
	return config.Size() >= minCollectingSize && config.Monitors() != 0
}

// isCollected reports whether statement travels through the collectors of config. Those of a
// recovery or of a failing agreement do not.
func isCollected(config *ring.Config, statement *ring.Statement) bool {
	if !hasCollectors(config) {
		return false
	}
	switch statement.Kind {
	case ring.ClaimReport:
		return statement.Report.Stall == nil
	case ring.ClaimRound, ring.ClaimPrevote, ring.ClaimPrecommit:
		return statement.Round == 1
	default:
		return statement.Kind == ring.ClaimReady || statement.Kind == ring.ClaimRetire
	}
}

// listCollectors returns, for each shard, the slot that collects the statements of kind. The
// choice rotates with the epoch and the kind, and the next monitor replaces a suspect.
func listCollectors(config *ring.Config, kind ring.ClaimKind, suspects ring.Slots) []int {
	monitors := slices.Collect(config.Monitors().All())
	collectors := make([]int, min(maxShardCount, config.Size()/minShardSize))
	for shard := range collectors {
		first := int(config.Epoch%ring.MaxMonitors) + int(kind) + shard*len(monitors)/len(collectors)
		for offset := range monitors {
			if collectors[shard] = monitors[(first+offset)%len(monitors)]; !suspects.Has(collectors[shard]) {
				break
			}
		}
	}
	return collectors
}

// listOtherCollectors returns the collectors of kind without the member itself.
func (m *membership) listOtherCollectors(kind ring.ClaimKind) (collectors ring.Slots) {
	for _, slot := range listCollectors(m.config, kind, m.detector.ListSuspects(m.config)) {
		collectors = collectors.With(slot)
	}
	return collectors.Without(m.slot)
}

// sendToCollectors sends update, which holds the member's own statement, to the collectors.
func (m *membership) sendToCollectors(update *message.Update) {
	kind := update.Statements[0].Kind
	for slot := range m.listOtherCollectors(kind).All() {
		m.transport.Send(m.config.Contact(slot), update)
	}
	if kind == ring.ClaimReport {
		// The other members review the report, probe and report in turn.
		m.awaitSupport(update, m.timing.probe+m.timing.tick/2, m.timing.tick/4, 0)
	} else {
		m.delayPulls()
		m.awaitSupport(update, firstPollDelay, pollInterval, 0)
	}
}

// awaitSupport polls collectors while the member's statement in update lacks support. After
// maxPollCount polls it sends update to all recipients.
func (m *membership) awaitSupport(update *message.Update, delay, interval time.Duration, pollCount int) {
	own := update.Statements[0]
	m.env.After(m.load.scaleTimeout(delay), func() {
		switch {
		case m.dropped || m.pool.Get(own.Kind, m.slot) != own || !m.lacksSupport(own):
		case pollCount == maxPollCount:
			m.sendToMembers(m.listRecipients(own.Kind), update)
		default:
			m.pollCollectors(own.Kind)
			m.awaitSupport(update, interval, interval, pollCount+1)
		}
	})
}

// pollCollectors pulls the statements of kind from pollWidth random collectors. A member that is
// late in an agreement also asks for the later votes.
func (m *membership) pollCollectors(kind ring.ClaimKind) {
	kinds := []ring.ClaimKind{kind}
	for later := kind + 1; kind != ring.ClaimReport && later <= ring.ClaimPrecommit; later++ {
		kinds = append(kinds, later)
	}
	collectors := m.listOtherCollectors(kind)
	for range min(pollWidth, collectors.Count()) {
		slot := m.pickSlot(collectors)
		collectors = collectors.Without(slot)
		m.pullFrom(m.config.Contact(slot), m.view, kinds)
	}
}

// delayPulls applies pullDelay to the memberships on both sides of a handoff.
func (m *membership) delayPulls() {
	for _, other := range m.memberships {
		if other.config.Prefix.Overlaps(m.config.Prefix) {
			other.pulledAt = m.env.Now() + m.load.scaleTimeout(pullDelay)
		}
	}
}

// lacksSupport reports whether the member still waits for others to sign what it has signed.
func (m *membership) lacksSupport(own *ring.Statement) bool {
	switch {
	case own.Kind == ring.ClaimRetire:
		return !m.isReplaced()
	case len(m.successors) > 0:
		return false
	case own.Kind == ring.ClaimReport:
		return own.Report.Suspects&^m.listVacantSlots() != 0 || !isSubset(own.Report.FailedCandidates, m.listFailedCandidates(m.findList()))
	case own.Kind == ring.ClaimReady && m.isActive():
		return false
	default:
		return m.pool.ListSigners(own.Claim).Count() < m.config.Quorum()
	}
}

// collect forwards statement, which is new in the pool, if the member is a collector. Votes leave
// together once they are enough to act on, and those beyond a quorum are left out. Reports leave
// after a delay.
func (m *membership) collect(statement *ring.Statement) {
	kind := statement.Kind
	if !m.config.Monitors().Has(m.slot) || !isCollected(m.config, statement) {
		return
	}
	wasEmpty := m.pool.Unforwarded[kind] == 0
	m.pool.Unforwarded[kind] = m.pool.Unforwarded[kind].With(int(statement.Slot))
	signers := m.pool.ListSigners(statement.Claim)
	hasForwardedQuorum := (signers &^ m.pool.Unforwarded[kind]).Count() >= m.config.Quorum()
	switch {
	case kind == ring.ClaimReport:
		if wasEmpty {
			m.env.After(2*m.timing.debounce, func() { m.forward(kind, m.pool.Unforwarded[kind]) })
		}
	case hasForwardedQuorum:
	case signers.Count() >= m.config.Quorum(), kind == ring.ClaimRound && signers.Count() == m.config.FaultLimit()+1:
		m.forward(kind, signers&m.pool.Unforwarded[kind])
	}
}

// forward sends the statements of kind from signers to the shards that the member collects for.
func (m *membership) forward(kind ring.ClaimKind, signers ring.Slots) {
	recipients := m.listRecipients(kind)
	if m.dropped || len(recipients) == 0 {
		return
	}
	m.pool.Unforwarded[kind] &^= signers
	collectors := listCollectors(m.config, kind, m.detector.ListSuspects(m.config))
	if !slices.Contains(collectors, m.slot) {
		return
	}
	var statements []*ring.Statement
	for slot := range signers.All() {
		statements = append(statements, m.pool.Get(kind, slot))
	}
	updates := message.PackStatements(m.tag, statements)
	for config, slot := range m.listOtherMembers(recipients) {
		// A collector has received the statements itself.
		isCollector := config == m.config && slices.Contains(collectors, slot)
		if collectors[slot%len(collectors)] == m.slot && !isCollector {
			for _, update := range updates {
				m.transport.Send(config.Contact(slot), update)
			}
		}
	}
}
