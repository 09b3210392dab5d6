package group

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// maxSyncDelay bounds what a slow disk, or a pause of the process during a Sync, adds to the timeouts.
	maxSyncDelay = store.CommitTimeout / 2
	// roundSyncCount is the number of consecutive Syncs that a round of the agreement may take.
	roundSyncCount = 3
)

// diskMonitor notices that the store has stopped making changes durable. Such a peer answers probes
// but acknowledges no write, so it resigns from its groups: it accuses itself in its reports.
type diskMonitor struct {
	store *store.Store
	// waitTime counts the check intervals that the pending Sync has taken, so a suspend adds nothing.
	waitTime             time.Duration
	isSyncing, hasFailed bool
	// syncDelay is the time for which the latest statement waited for the disk, at most maxSyncDelay.
	syncDelay time.Duration
}

// check runs once per interval.
func (d *diskMonitor) check(interval time.Duration) {
	if d.isSyncing {
		d.waitTime += interval
		d.hasFailed = d.store.Err() != nil || d.waitTime >= store.CommitTimeout
		return
	}
	d.isSyncing = true
	d.store.Sync(func() { *d = diskMonitor{store: d.store, syncDelay: d.syncDelay} })
}

func (g *Manager) checkDisk() {
	g.env.After(g.timing.Tick, g.checkDisk)
	hadFailed := g.disk.hasFailed
	g.disk.check(g.timing.Tick)
	if g.disk.hasFailed && !hadFailed {
		g.env.Logger().Warn("the disk completes no write: giving up all slots until it does", "error", g.store.Err())
		g.scheduleTicks()
	}
	for _, m := range g.memberships {
		// The first statement of a transition can wait for longer than the timeout of a stall.
		if m.isBusy() && !g.disk.hasFailed && g.disk.waitTime > 0 {
			m.recordSyncDelay(max(g.disk.waitTime, g.disk.syncDelay))
		}
	}
}

// recordSyncDelay keeps the time for which a Sync has waited for the disk. It tells the other members of a long
// one, or else those with fast disks would take the wait for a stall, and of the first short one after it.
// That one goes to every group of the peer, since any of them may have a report.
func (m *membership) recordSyncDelay(delay time.Duration) {
	wasSlow := m.manager.disk.syncDelay > m.timing.Overdue
	m.manager.disk.syncDelay = min(delay, maxSyncDelay)
	var configs []*ring.Config
	if delay > m.timing.Overdue {
		configs = append(configs, m.config)
	} else if wasSlow {
		configs = m.manager.listConfigs()
	}
	m.sendToMembers(configs, &message.SlowDisk{DelayMillis: uint16(m.manager.disk.syncDelay.Milliseconds())})
}

// getSyncDelay returns the time for which each step waits for the local disk, or for those that every quorum needs.
func (m *membership) getSyncDelay() time.Duration {
	return max(m.manager.disk.syncDelay, min(m.detector.GetQuorumSyncDelay(m.config), maxSyncDelay))
}

// IsResigning reports whether the peer must hold no slot, because its disk has failed or it withdraws.
func (g *Manager) IsResigning() bool { return g.disk.hasFailed || g.isWithdrawing }

// SetWithdrawing makes a healthy peer resign from its groups. It serves them until they have replaced it.
func (g *Manager) SetWithdrawing(isWithdrawing bool) {
	if g.isWithdrawing != isWithdrawing {
		g.isWithdrawing = isWithdrawing
		g.scheduleTicks()
	}
}

// addResignation makes a resigning member accuse itself in report. A member with a failed disk does not ask
// for a recovery: an order that counted on its promise would only stop the reads of the others.
func (m *membership) addResignation(report *ring.Report) {
	if m.manager.IsResigning() {
		report.Suspects = report.Suspects.With(m.slot)
	}
	if m.manager.disk.hasFailed {
		report.Stall = nil
	}
}
