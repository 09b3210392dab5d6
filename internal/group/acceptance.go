package group

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/retention"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/wire"
)

// AcceptBackup lets a restored identity return, which is safe only in a range that is rolled back with it. So in each
// range, the identity signs, supplies and votes for nothing until a majority of the group confirms that they were
// restored and accepted too. Each member confirms one token per identity, so a second restore of that peer is refused.

const (
	acceptanceStateName = "group/acceptance"
	// tokenStatePrefix precedes the ID of each peer whose token the local peer has confirmed.
	tokenStatePrefix = acceptanceStateName + "/"
	// maxTokenCount limits those entries, except for members of the peer's groups.
	maxTokenCount = 1024
	// maxConfirmedCount limits the ranges that a peer records as confirmed.
	maxConfirmedCount = 1 << 16
	// acceptanceIntervalCount is the number of timing.batch intervals for which a peer that has caught up
	// confirms the peers that start later: one hour.
	acceptanceIntervalCount = 60
)

var (
	// ErrBackupRefused means that the groups of a peer were not restored together with it.
	ErrBackupRefused = errors.New("this peer's backup was accepted, but no majority of its group confirms that it was restored too " +
		"(members of release 770dcd6 confirm nothing; if its range is unavailable, replace the other members' directories by copies, and accept all again)")
	// ErrNewIdentityHasSlots means that a return to the dormant identity would take a member from other groups.
	ErrNewIdentityHasSlots = errors.New("the peer has taken slots under its new identity, which their groups may need: " +
		"run it with --role client until its status shows no slots, stop it, and accept the backup again")
)

// acceptance is the state of a peer after AcceptBackup.
type acceptance struct {
	// token is zero until the first start.
	token uint64
	// remainingCount is zero without an acceptance, and after it has expired.
	remainingCount uint64
	// confirmed holds the ranges in which the identity may act.
	confirmed []keyspace.Prefix
	// lastRestore has a state entry of its own.
	lastRestore

	// replies holds whether each member has confirmed token. It and the next fields are not durable.
	replies   map[identity.ID]bool
	startedAt time.Duration
	// servingRoutes holds, for each of listConfirmingKeys, the latest route that was seen to serve.
	servingRoutes map[keyspace.Key]ring.Hash
	// supervisorClockStart is the supervisor's clock at the origin of env.Now, or zero if that is unknown.
	supervisorClockStart time.Time
}

// Code implements wire.Value.
func (a *acceptance) Code(c *wire.Codec) {
	wire.Uint(c, &a.token)
	wire.Uint(c, &a.remainingCount)
	wire.Slice(c, &a.confirmed, maxConfirmedCount)
}

// isPending reports whether no range has confirmed the acceptance yet.
func (a *acceptance) isPending() bool { return a.remainingCount > 0 && len(a.confirmed) == 0 }

// awaitsConfirmation reports whether the identity must not act in prefix.
func (a *acceptance) awaitsConfirmation(prefix keyspace.Prefix) bool {
	return a.remainingCount > 0 && !slices.ContainsFunc(a.confirmed, prefix.Overlaps)
}

// isAwaitingConfirmation reports whether the member must not act. No earlier process has held a new slot.
func (m *membership) isAwaitingConfirmation() bool {
	return !m.isFirstProcess && m.acceptance.awaitsConfirmation(m.config.Prefix)
}

// AcceptBackup declares that the store of a stopped peer is part of a restore of its whole network. It reinstates a
// dormant identity. It leaves an original as it is, because a member that has not been rolled back must confirm no restore.
func AcceptBackup(s *store.Store) error {
	switch {
	case prefersDormantIdentity(s):
		moveIdentity(s, dormantStatePrefix, "")
	case s.IsRestored():
	case len(s.StateNames(dormantStatePrefix+membershipStatePrefix)) > 0:
		return ErrNewIdentityHasSlots
	default:
		return nil
	}
	deleteAcceptance(s)
	s.EncodeState(acceptanceStateName, stateFormatVersion, &acceptance{remainingCount: acceptanceIntervalCount})
	writeCanary(s)
	s.MarkOriginal()
	return nil
}

func deleteAcceptance(s *store.Store) {
	for _, name := range append(s.StateNames(acceptanceStateName), canaryStateName) {
		s.SetState(name, nil)
	}
}

// startAcceptance loads the acceptance, and asks for confirmations once its token is durable.
func (g *Manager) startAcceptance() error {
	err := errors.Join(g.readState(acceptanceStateName, &g.acceptance), g.readState(lastRestoreStateName, &g.acceptance.lastRestore))
	if err != nil || g.acceptance.remainingCount == 0 {
		return err
	}
	writeCanary(g.store)
	g.acceptance.servingRoutes = map[keyspace.Key]ring.Hash{}
	g.acceptance.replies, g.acceptance.startedAt = map[identity.ID]bool{g.key.ID(): true}, g.env.Now()
	if g.acceptance.token == 0 {
		g.acceptance.token = g.env.Random().Uint64() | 1
		g.recordRestore()
		g.writeState(acceptanceStateName, &g.acceptance)
	}
	if g.acceptance.isPending() {
		g.env.Logger().Info("backup accepted: the peer waits until a majority of its group confirms the restore")
	}
	g.store.Sync(g.requestConfirmations)
	return nil
}

// listConfirmingKeys returns a key in each range whose confirmation the peer awaits.
func (g *Manager) listConfirmingKeys() []keyspace.Key {
	var prefixes []keyspace.Prefix
	for _, m := range g.memberships {
		if m.isAwaitingConfirmation() {
			prefixes = append(prefixes, m.config.Prefix)
		}
	}
	if len(prefixes) == 0 && !g.acceptance.isPending() {
		return nil
	}
	return listRangeKeys(prefixes, g.key.ID())
}

func (g *Manager) requestConfirmations() {
	if g.acceptance.remainingCount == 0 || g.store.IsRestored() {
		return
	}
	g.env.After(env.AddJitter(g.env, g.timing.tick), g.requestConfirmations)
	for _, m := range slices.Clone(g.memberships) {
		if m.isFirstProcess && g.acceptance.awaitsConfirmation(m.config.Prefix) {
			g.confirmRange(m.config.Prefix)
		}
	}
	var configs []*ring.Config
	for _, key := range g.listConfirmingKeys() {
		// The backup can predate the group's current configuration.
		g.learnCurrentConfig(key.Prefix(ring.MaxDepth))
		if config := g.findConfirmingConfig(key); config != nil {
			configs = append(configs, config)
			g.checkConfirmingRoute(key, config)
		}
	}
	for _, m := range g.memberships {
		if m.isRolledBack() {
			configs = append(configs, m.config)
		}
	}
	isAsked := maps.Clone(g.acceptance.replies)
	for _, config := range configs {
		for slot, member := range config.Members {
			if !isAsked[member.ID] {
				isAsked[member.ID] = true
				g.requestConfirmation(config, slot)
			}
		}
	}
	g.reviewConfirmations()
}

// checkConfirmingRoute finds out whether config serves, unless the peer is its member. An abandoned one must not refuse.
func (g *Manager) checkConfirmingRoute(key keyspace.Key, config *ring.Config) {
	if g.FindConfig(config.Ref) != config && g.acceptance.servingRoutes[key] != config.Hash() {
		retention.CheckServing(g.transport, config, func() {
			g.acceptance.servingRoutes[key] = config.Hash()
			g.reviewConfirmations()
		})
	}
}

// findConfirmingConfig returns the configuration that confirms the range of key, or nil. It prefers the newest
// membership, because a route may be from the history that the restore abandons.
func (g *Manager) findConfirmingConfig(key keyspace.Key) (config *ring.Config) {
	for _, m := range g.memberships {
		if m.config.Prefix.Contains(key) && m.routedProof != nil && !m.isReplaced() && (config == nil || m.config.Supersedes(config.Ref)) {
			config = m.config
		}
	}
	if route := g.router.Find(key); config == nil && route != nil {
		return route.Config()
	}
	return config
}

func (g *Manager) requestConfirmation(config *ring.Config, slot int) {
	member, options := config.Contact(slot), rpc.CallOptions{Timeout: callTimeout}
	recordReply := func(isConfirmed bool) {
		g.acceptance.replies[member.ID] = isConfirmed
		g.reviewConfirmations()
	}
	rpc.Call(g.transport, member, &message.RestoreRequest{Token: g.acceptance.token}, options, func(reply *message.RestoreReply, err error) {
		if err == nil {
			recordReply(reply.IsConfirmed)
			return
		}
		// Release 770dcd6 ignores the request. Its members cannot show that they were restored, so they refuse.
		rpc.Call(g.transport, member, &message.VoteProbe{Ref: config.Ref}, options, func(probe *message.VoteProbeReply, err error) {
			if err == nil && probe.IsFromEarlierRelease {
				recordReply(false)
			}
		})
	})
}

// reviewConfirmations resumes the identity in each range that has confirmed. If all ranges refuse, the store
// counts as restored, so that the next process takes a new identity.
func (g *Manager) reviewConfirmations() {
	// The routes of the backup get time to be replaced.
	isRefused := g.env.Now()-g.acceptance.startedAt >= g.timing.tick
	for _, key := range g.listConfirmingKeys() {
		config := g.findConfirmingConfig(key)
		if config == nil || g.store.IsRestored() {
			isRefused = false
			continue
		}
		if g.countReplies(config, true) >= config.Majority() {
			g.confirmRange(config.Prefix)
		}
		mayRefuse := g.FindConfig(config.Ref) == config || g.acceptance.servingRoutes[key] == config.Hash()
		isRefused = isRefused && mayRefuse && config.Size()-g.countReplies(config, false) < config.Majority()
	}
	if isRefused && g.acceptance.isPending() {
		g.store.MarkRestored()
	}
}

// confirmSurvivors resumes the identity in prefix if the operator recovers it from promiseCount members, and that many were
// restored. Like any such recovery, that relies on the other members being gone, so a quorum must not have answered.
func (g *Manager) confirmSurvivors(prefix keyspace.Prefix, promiseCount int) {
	config := g.findConfirmingConfig(prefix.FirstKey())
	if config == nil || !g.acceptance.awaitsConfirmation(config.Prefix) || g.store.IsRestored() {
		return
	}
	restoredCount := g.countReplies(config, true)
	if restoredCount >= max(promiseCount, config.MinPromises()) && restoredCount+g.countReplies(config, false) < config.Quorum() {
		g.confirmRange(config.Prefix)
	}
}

func (g *Manager) countReplies(config *ring.Config, isConfirmed bool) (replyCount int) {
	for _, member := range config.Members {
		if reply, found := g.acceptance.replies[member.ID]; found && reply == isConfirmed {
			replyCount++
		}
	}
	return replyCount
}

func (g *Manager) confirmRange(prefix keyspace.Prefix) {
	g.acceptance.confirmed = append(g.acceptance.confirmed, prefix)
	g.writeState(acceptanceStateName, &g.acceptance)
	g.env.Logger().Info("restore confirmed: the peer resumes its identity", "range", prefix)
	for _, m := range g.memberships {
		m.updateCheckpointOffer()
	}
	g.advance()
}

func (g *Manager) handleRestoreRequest(request *rpc.Request, restoreRequest *message.RestoreRequest) {
	name := tokenStatePrefix + request.From.String()
	token := binary.AppendUvarint(nil, restoreRequest.Token)
	isMember := slices.ContainsFunc(g.memberships, func(m *membership) bool { return m.config.FindSlot(request.From) >= 0 })
	if isMember {
		g.restoreRequesters.Add(request.From, g.env.Now())
	}
	if g.acceptance.remainingCount > 0 && g.store.State(name) == nil && (isMember || len(g.store.StateNames(tokenStatePrefix)) < maxTokenCount) {
		g.store.SetState(name, token)
	}
	if !bytes.Equal(g.store.State(name), token) {
		request.Reply(&message.RestoreReply{})
		return
	}
	v := g.views[restoreRequest.Tag]
	reply := &message.RestoreReply{IsConfirmed: true, HoldsConfig: v != nil && (v.proof != nil || v.order != nil)}
	g.store.Sync(func() { request.Reply(reply) })
}

// expireAcceptance runs once per timing.batch.
func (g *Manager) expireAcceptance() {
	isLagging := func(m *membership) bool { return (!m.caughtUp || m.isRolledBack()) && !m.isReplaced() }
	if g.acceptance.remainingCount == 0 || g.acceptance.isPending() || slices.ContainsFunc(g.memberships, isLagging) {
		return
	}
	if g.acceptance.remainingCount--; g.acceptance.remainingCount == 0 {
		deleteAcceptance(g.store)
	} else {
		g.writeState(acceptanceStateName, &g.acceptance)
	}
}
