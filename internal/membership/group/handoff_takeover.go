package group

import (
	"slices"
	"sync"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/storage/statesync"
)

// takeover is a member's state in obtaining the records of its range.
type takeover struct {
	// hasTakenOver is set if the member became ready in this process.
	hasTakenOver                                      bool
	cancelTakeover, cancelLateTakeover, cancelCatchUp env.Cancel
	survivors                                         []Survivors
}

// acquireState starts the transfers that the member needs before it may vote.
func (m *membership) acquireState() {
	if !m.state.Has(lifecycle.TookOver) && len(m.config.Predecessors) == 0 {
		m.finishTakeover()
	}
	if m.state.Has(lifecycle.TookOver) {
		m.publish(m.buildReadyClaim())
	}
	m.resumeWrites()
	if m.state.Has(lifecycle.CaughtUp) || m.state.Has(lifecycle.Retired) || m.replacedAt != 0 {
		return
	}
	if !m.state.Has(lifecycle.TookOver) && m.cancelTakeover == nil && m.isComplete() {
		m.startTakeover()
	}
	if !m.state.Has(lifecycle.TookOver) && m.cancelLateTakeover == nil && m.isLate() {
		m.startLateTakeover()
	}
	if m.state.Has(lifecycle.TookOver) && m.cancelCatchUp == nil {
		m.cancelCatchUp = m.mergeSources(statesync.Merge{
			Sources: m.config, BuildScope: m.buildCatchUpScope, Prefix: m.config.Prefix, Threshold: m.config.Quorum(), RefutesKeys: true,
			OnCompared: func(slot int, difference statesync.Difference) {
				if difference.SourceState >= statesync.SourceRunning {
					m.markRunning(slot)
				}
			},
		}, m.finishCatchUp)
	}
}

// buildCatchUpScope accepts frozen sources only once the member is frozen too. So a member that
// lost its freeze with an old disk cannot catch up without learning the decision again.
func (m *membership) buildCatchUpScope() statesync.Scope {
	if len(m.successors) > 0 {
		return buildCopyScope(m.view)
	}
	return statesync.Scope{Source: m.tag}
}

// startTakeover obtains the state of every predecessor. Those of a recovery that have one range also have nearly the same
// members and records, so each merge starts when the one before has its threshold of sources.
func (m *membership) startTakeover() {
	var cancels []env.Cancel
	remainingCount := len(m.predecessors)
	var start func(pending []*view)
	start = func(pending []*view) {
		if len(pending) == 0 {
			return
		}
		startNext := sync.OnceFunc(func() { start(pending[1:]) })
		cancel := m.takeOverFrom(pending[0], startNext, func() {
			remainingCount--
			if remainingCount == 0 {
				m.finishTakeover()
				m.manager.advance()
			}
		})
		cancels = append(cancels, cancel)
		if len(pending) > 1 && pending[0].config.Prefix != pending[1].config.Prefix {
			startNext()
		}
	}
	start(m.predecessors)
	m.cancelTakeover = func() { cancelAll(cancels) }
}

// takeOverFrom stores a checkpoint of predecessor. A recovery has no quorum that could sign one, so
// it merges the state of the members that have promised, and calls onThreshold whenever it has merged enough of them.
func (m *membership) takeOverFrom(predecessor *view, onThreshold, onDone func()) env.Cancel {
	buildScope := func() statesync.Scope { return statesync.Scope{Source: predecessor.tag, Successor: m.tag} }
	if m.config.Origin != ring.OriginRecovery {
		return m.startAfterCopy(predecessor.config.Prefix, predecessor.config, buildScope, func() env.Cancel {
			return m.checkpoints.TakeOver(predecessor.config, m.config, onDone)
		})
	}
	// It waits a while for all members but those that have failed. A plan without candidates keeps some of them.
	threshold, expected := m.order.Threshold(predecessor.config), predecessor.config.AllSlots()&^predecessor.config.ListAbsentFrom(m.config)
	if predecessor.member != nil {
		expected &^= predecessor.member.getReports().ListFailed()
	}
	var compared, survivors ring.Slots
	merge := statesync.Merge{
		Sources: predecessor.config, BuildScope: buildScope, Prefix: m.config.Prefix,
		Threshold: threshold, SpareCount: max(0, expected.Count()-threshold), IsUnlimited: true, IsSimultaneous: true,
		OnMerged: func(merged ring.Slots) {
			survivors = merged
			if merged.Count() >= threshold {
				onThreshold()
			}
		},
		OnCompared: func(slot int, _ statesync.Difference) {
			if !compared.Has(slot) {
				compared = compared.With(slot)
				m.recordTakeoverProgress()
			}
		},
	}
	if merge.Prefix.Covers(predecessor.config.Prefix) {
		merge.Prefix = predecessor.config.Prefix
	}
	return m.mergeSources(merge, func() {
		m.survivors = append(m.survivors, Survivors{predecessor.config, survivors})
		onDone()
	})
}

// listLateMerges returns the merges of ready members that include an honest one, whose state includes that of the predecessors.
//
// A recovery from fewer than a majority leaves few ready members, and one departure could stop all copies for good. It also tolerates
// few faulty members of its predecessor, so most of the survivors that it needs suffice. See spec/threshold.pml.
func (m *membership) listLateMerges() []statesync.Merge {
	merge := statesync.Merge{
		Sources: m.config, BuildScope: func() statesync.Scope { return buildCopyScope(m.view) },
		Prefix: m.config.Prefix, Threshold: m.config.FaultLimit() + 1, Grace: m.timing.Grace,
	}
	merges := []statesync.Merge{merge}
	if m.config.Origin != ring.OriginRecovery || !m.isComplete() {
		return merges
	}
	if stalled := m.predecessors[0].config; m.order.Threshold(stalled) < stalled.Majority() {
		merge.Excluded, merge.Threshold = m.config.ListAbsentFrom(stalled), m.order.Threshold(stalled)/2+1
		merge.SpareCount, merge.IsUnlimited = m.config.Size()-merge.Excluded.Count()-merge.Threshold, true
		merges = append(merges, merge)
	}
	return merges
}

// isLate reports whether enough other members have finished their takeover.
func (m *membership) isLate() bool {
	return m.isActive() || slices.ContainsFunc(m.listLateMerges(), func(merge statesync.Merge) bool {
		return (m.pool.ListPresent(ring.ClaimReady) &^ merge.Excluded).Count() >= merge.Threshold
	})
}

// startLateTakeover ends with the first of listLateMerges. Checkpoints are kept only for a while, and in memory.
// An active configuration has enough ready members even if FaultLimit of them have failed.
func (m *membership) startLateTakeover() {
	m.cancelLateTakeover = m.startAfterCopy(m.config.Prefix, m.config, func() statesync.Scope { return buildCopyScope(m.view) }, func() env.Cancel {
		// A checkpoint costs far less, so it gets time first.
		var cancels []env.Cancel
		cancels = append(cancels, overload.StartTimer(m.env, m.transport, m.timing.Grace, overload.Reply, func() {
			for _, merge := range m.listLateMerges() {
				cancels = append(cancels, m.transfers.Merge(merge, func() {
					m.finishTakeover()
					m.manager.advance()
				}))
			}
		}))
		return func() { cancelAll(cancels) }
	})
}

func cancelAll(cancels []env.Cancel) {
	for _, cancel := range cancels {
		cancel()
	}
}

// finishTakeover makes the member ready. A restarted process may have acknowledged writes in
// this configuration that its disk has lost, so it also catches up, unless a predecessor that
// was current in this process shows that the configuration is new to it.
func (m *membership) finishTakeover() {
	m.state.Add(lifecycle.TookOver)
	m.hasTakenOver = true
	m.log("ready")
	isContinuing := slices.ContainsFunc(m.predecessors, func(v *view) bool {
		return v.member != nil && v.member.state.Has(lifecycle.CaughtUp)
	})
	if m.store.IsNew() || isContinuing {
		m.state.Add(lifecycle.CaughtUp)
	}
	m.stopTransfers()
}

func (m *membership) finishCatchUp() {
	m.state.Add(lifecycle.CaughtUp)
	m.log("caught up")
	m.announceCatchUp()
	m.stopTransfers()
	m.manager.advance()
}

func (m *membership) stopTransfers() {
	m.cancelTakeover.Stop()
	m.cancelLateTakeover.Stop()
	m.cancelCatchUp.Stop()
	m.updateCheckpointOffer()
}
