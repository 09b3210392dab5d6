package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/wire"
)

// A restored identity may have held a slot in any configuration that the restore has abandoned, in any range. Such a
// configuration would displace its memberships. If the peer joined one, it would promise to a recovery as a member without
// records. So during its acceptance, the peer learns only what belongs to the restored history, or serves without it.

// lastRestoreStateName outlasts the acceptance.
const lastRestoreStateName = "group/last-restore/v2"

// screening is the latest check of one configuration.
type screening struct {
	startedAt time.Duration
	isServing bool
}

// lastRestore is what an identity remembers of its latest restore. It is zero without one.
type lastRestore struct {
	// unixMilliseconds is the clock at the first start after AcceptBackup.
	unixMilliseconds uint64
	// backups are the memberships in the backup.
	backups []backupMembership
}

// backupMembership is the RestoreGeneration that one range had in the backup. Those of other ranges may be far higher.
type backupMembership struct {
	prefix     keyspace.Prefix
	generation uint32
}

// Code implements wire.Value.
func (b *backupMembership) Code(c *wire.Codec) {
	b.prefix.Code(c)
	wire.Uint(c, &b.generation)
}

// Code implements wire.Value.
func (r *lastRestore) Code(c *wire.Codec) {
	wire.Uint(c, &r.unixMilliseconds)
	wire.Slice(c, &r.backups, maxConfirmedCount)
}

// hasNewGeneration reports whether config has taken a RestoreGeneration that is newer than the backup.
func (r *lastRestore) hasNewGeneration(config *ring.Config) bool {
	generation := config.RestoreGeneration()
	isInBackup := func(b backupMembership) bool { return b.prefix.Overlaps(config.Prefix) && b.generation >= generation }
	return generation > 0 && config.Generation >= generation && !slices.ContainsFunc(r.backups, isInBackup)
}

// isRecentGeneration is hasNewGeneration for any range. The backup shows the generations of the peer's own groups only, so
// the clock must rule out that of an earlier restore.
func (r *lastRestore) isRecentGeneration(config *ring.Config) bool {
	earliest := time.UnixMilli(int64(r.unixMilliseconds)).Add(-maxRetryGenerationSkew)
	return r.hasNewGeneration(config) && config.RestoreGeneration() >= ring.ChooseClockGeneration(0, earliest)
}

func (g *Manager) recordRestore() {
	g.acceptance.lastRestore = lastRestore{unixMilliseconds: uint64(max(0, g.env.WallTime().UnixMilli()))}
	for _, m := range g.memberships {
		g.acceptance.backups = append(g.acceptance.backups, backupMembership{m.config.Prefix, m.config.RestoreGeneration()})
	}
	g.writeState(lastRestoreStateName, &g.acceptance.lastRestore)
}

// mayHaveForgotten reports whether the identity, whose acceptance has ended, may have been a member of v before its restore.
// An old list number alone does not show that, because the supervisor may have been down since, or the clock wrong.
func (g *Manager) mayHaveForgotten(v *view) bool {
	a := &g.acceptance
	if a.remainingCount > 0 || v.config.ListNumber >= a.unixMilliseconds || len(v.config.Predecessors) == 0 {
		return false
	}
	route := g.router.Find(v.config.Prefix.FirstKey())
	if isOutranked := route != nil && route.Config().RestoreGeneration() > v.config.Generation; !isOutranked && a.isRecentGeneration(v.config) {
		return false
	}
	return !slices.ContainsFunc(g.memberships, func(m *membership) bool { return v.succeeds(m.view) }) &&
		!slices.ContainsFunc(g.learners, func(l *learner) bool { return v.succeeds(l.source) })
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
	return g.views[message.NewTag(hash)] == nil && !slices.ContainsFunc(g.memberships, isPlanned) && !slices.ContainsFunc(config.Predecessors, g.isPastRestore)
}

// isNewReopening reports whether the supervisor, whose clock chose the generation of the reopening config, did so after the restore.
func (g *Manager) isNewReopening(config *ring.Config) bool {
	restoreAge := max(g.env.WallTime().Sub(time.UnixMilli(int64(g.acceptance.unixMilliseconds))), g.env.Now()-g.acceptance.startedAt)
	return config.Generation >= ring.ChooseClockGeneration(0, g.getSupervisorTime().Add(-restoreAge))
}

// screenConfig runs onAccepted once, unless config may be abandoned. Then an honest member of config must serve in it, or
// hold it and have been restored too, so that it has screened it or has it from its backup. A new reopening passes too.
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
	if config.Origin == ring.OriginReopening {
		g.querySupervisor(nil, func(*message.PuzzleReply) {
			if g.isNewReopening(config) {
				accept()
			}
		})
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
