package group

import (
	"encoding/binary"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// A restored identity may have held a slot in any configuration that the restore has abandoned, in any range. Such a
// configuration would displace its memberships. If the peer joined one, it would promise to a recovery as a member without
// records. So during its acceptance, the peer learns only what belongs to the restored history, or serves without it.

// restoreTimeStateName holds the clock, in Unix milliseconds, at the first start after AcceptBackup. It outlasts the acceptance.
const restoreTimeStateName = "group/restore-time"

// screening is the latest check of one configuration.
type screening struct {
	startedAt time.Duration
	isServing bool
}

func (g *Manager) recordRestoreTime() {
	g.store.SetState(restoreTimeStateName, binary.AppendUvarint(nil, uint64(max(0, g.env.WallTime().UnixMilli()))))
}

// getRestoreTime returns 0 for an identity that was never restored.
func (g *Manager) getRestoreTime() uint64 {
	unixMilliseconds, _ := binary.Uvarint(g.store.State(restoreTimeStateName))
	return unixMilliseconds
}

// mayHaveForgotten reports whether the identity, whose acceptance has ended, may have been a member of v before its restore.
func (g *Manager) mayHaveForgotten(v *view) bool {
	return v.config.ListNumber < g.getRestoreTime() && g.acceptance.remainingCount == 0 && len(v.config.Predecessors) > 0 && !g.precedesConfig(v)
}

// isPastRestore reports whether the configuration hash is known to be one that no abandoned configuration succeeds.
func (g *Manager) isPastRestore(hash ring.Hash) bool {
	if checked, _ := g.screenings.Peek(hash); checked != nil && checked.isServing {
		return true
	}
	v := g.views[message.NewTag(hash)]
	return v != nil && (g.acceptance.hasNewGeneration(v.config) || v.member != nil && !v.member.isRolledBack())
}

// mayBeAbandoned reports whether the peer's own knowledge leaves open that its restore has abandoned config.
func (g *Manager) mayBeAbandoned(config *ring.Config) bool {
	if g.acceptance.remainingCount == 0 {
		return false
	}
	hash := config.Hash()
	isPlanned := func(m *membership) bool { return m.recoveryPlans.Find(hash) != nil }
	isNewReopening := config.Origin == ring.OriginReopening && config.Generation >= ring.ChooseClockGeneration(0, time.UnixMilli(int64(g.getRestoreTime())))
	return g.views[message.NewTag(hash)] == nil && !isNewReopening && !slices.ContainsFunc(g.memberships, isPlanned) && !slices.ContainsFunc(config.Predecessors, g.isPastRestore)
}

// screenConfig runs onAccepted once, unless config may be abandoned. Then an honest member of config must serve in it, or
// hold it and have been restored too, so that it has screened it or has it from its backup.
func (g *Manager) screenConfig(config *ring.Config, onAccepted func()) {
	if !g.mayBeAbandoned(config) {
		onAccepted()
		return
	}
	hash := config.Hash()
	if previous, _ := g.screenings.Peek(hash); previous != nil && env.IsRecent(previous.startedAt, g.env.Now(), g.timing.overdue) {
		return
	}
	check, isAccepted, servingCount, holderCount := &screening{startedAt: g.env.Now()}, false, 0, 0
	g.screenings.Add(hash, check)
	accept := func() {
		if !isAccepted {
			isAccepted = true
			onAccepted()
		}
	}
	tag, options := message.NewTag(hash), rpc.CallOptions{Timeout: callTimeout}
	for slot := range g.listOtherSlots(config).All() {
		rpc.Call(g.transport, config.Contact(slot), &message.HealthRequest{Tag: tag}, options, func(reply *message.HealthReply, err error) {
			if err == nil && reply.IsServing {
				if servingCount++; servingCount > config.FaultLimit() {
					check.isServing = true
					accept()
				}
			}
		})
		rpc.Call(g.transport, config.Contact(slot), &message.RestoreRequest{Token: g.acceptance.token, Tag: tag}, options, func(reply *message.RestoreReply, err error) {
			if err == nil && reply.IsConfirmed && reply.HoldsConfig {
				if holderCount++; holderCount > config.FaultLimit() {
					accept()
				}
			}
		})
	}
}
