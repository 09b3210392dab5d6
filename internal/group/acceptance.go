package group

import (
	"bytes"
	"errors"
	"slices"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/wire"
)

// AcceptBackup lets a restored identity return, which is safe only if its group is rolled back with it. So the
// identity signs, supplies and votes for nothing until a majority of a group confirms that they were restored and
// accepted too. Each member confirms one token per identity, so a second restore of that peer is refused.

const (
	acceptanceStateName = "group/acceptance"
	// tokenStatePrefix precedes the ID of each peer whose token the local peer has confirmed.
	tokenStatePrefix = acceptanceStateName + "/"
	// maxTokenCount limits those entries, except for members of the peer's groups.
	maxTokenCount = 1024
	// acceptanceIntervalCount is the number of timing.batch intervals for which a peer that has caught up
	// confirms the peers that start later: one hour.
	acceptanceIntervalCount = 60
)

var (
	// ErrBackupRefused means that the groups of a peer were not restored together with it.
	ErrBackupRefused = errors.New("this peer's backup was accepted, but no majority of its group was restored with it " +
		"(if its range is unavailable, replace the other members' directories by copies, and accept all again)")
	// ErrNewIdentityHasSlots means that a return to the dormant identity would take a member from other groups.
	ErrNewIdentityHasSlots = errors.New("the peer has taken slots under its new identity, which their groups may need: " +
		"run it with --role client until its status shows no slots, stop it, and accept the backup again")
)

// acceptance is the state of a peer after AcceptBackup.
type acceptance struct {
	// token is zero until the first start.
	token uint64
	// isPending is set until a majority has confirmed token.
	isPending      bool
	remainingCount uint64
	// replies holds whether each member has confirmed token. It is not durable.
	replies map[identity.ID]bool
}

// Code implements wire.Value.
func (a *acceptance) Code(c *wire.Codec) {
	wire.Uint(c, &a.token)
	c.Flags(&a.isPending)
	wire.Uint(c, &a.remainingCount)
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
	s.EncodeState(acceptanceStateName, stateFormatVersion, &acceptance{isPending: true, remainingCount: acceptanceIntervalCount})
	s.MarkOriginal()
	return nil
}

func deleteAcceptance(s *store.Store) {
	for _, name := range s.StateNames(acceptanceStateName) {
		s.SetState(name, nil)
	}
}

// startAcceptance loads the acceptance, and asks for confirmations once its token is durable.
func (g *Manager) startAcceptance() error {
	if err := g.readState(acceptanceStateName, &g.acceptance); err != nil || !g.acceptance.isPending {
		return err
	}
	g.acceptance.replies = map[identity.ID]bool{g.key.ID(): true}
	if g.acceptance.token == 0 {
		g.acceptance.token = g.env.Random().Uint64() | 1
		g.writeState(acceptanceStateName, &g.acceptance)
	}
	g.env.Logger().Info("backup accepted: the peer waits until a majority of its group confirms the restore")
	g.store.Sync(g.requestConfirmations)
	return nil
}

// isAwaitingConfirmation reports whether the peer must not act under its identity.
func (s *services) isAwaitingConfirmation() bool { return s.acceptance.isPending }

// listConfirmingKeys returns a key in each range whose group can confirm the acceptance.
func (g *Manager) listConfirmingKeys() []keyspace.Key {
	return listRangeKeys(g.listPrefixes(), g.key.ID())
}

func (g *Manager) requestConfirmations() {
	if !g.isAwaitingConfirmation() || g.store.IsRestored() {
		return
	}
	g.env.After(env.AddJitter(g.env, g.timing.tick), g.requestConfirmations)
	for _, key := range g.listConfirmingKeys() {
		// The backup can predate the group's current configuration.
		g.router.Resolve(key, true, func(*ring.Proof, error) {})
		route := g.router.Find(key)
		if route == nil {
			continue
		}
		for slot, member := range route.Config().Members {
			if g.acceptance.replies[member.ID] {
				continue
			}
			request, options := &message.RestoreRequest{Token: g.acceptance.token}, rpc.CallOptions{Timeout: callTimeout}
			rpc.Call(g.transport, route.Config().Contact(slot), request, options, func(reply *message.RestoreReply, err error) {
				if err == nil {
					g.acceptance.replies[member.ID] = reply.IsConfirmed
					g.reviewConfirmations()
				}
			})
		}
	}
	g.reviewConfirmations()
}

// reviewConfirmations ends the wait once one group has confirmed, or all have refused. After a refusal the
// store counts as restored, so that the next process takes a new identity.
func (g *Manager) reviewConfirmations() {
	if !g.isAwaitingConfirmation() || g.store.IsRestored() {
		return
	}
	isRefused := true
	for _, key := range g.listConfirmingKeys() {
		route := g.router.Find(key)
		if route == nil {
			isRefused = false
			continue
		}
		config := route.Config()
		if g.countReplies(config, true) >= config.Majority() {
			g.resumeIdentity()
			return
		}
		isRefused = isRefused && config.Size()-g.countReplies(config, false) < config.Majority()
	}
	if isRefused {
		g.store.MarkRestored()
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

func (g *Manager) resumeIdentity() {
	g.acceptance.isPending = false
	g.writeState(acceptanceStateName, &g.acceptance)
	g.env.Logger().Info("restore confirmed: the peer resumes its identity")
	for _, m := range g.memberships {
		m.updateCheckpointOffer()
	}
	g.advance()
}

func (g *Manager) handleRestoreRequest(request *rpc.Request, restoreRequest *message.RestoreRequest) {
	name := tokenStatePrefix + request.From.String()
	token := wire.Encode(restoreRequest)
	if g.acceptance.remainingCount > 0 && g.store.State(name) == nil {
		isMember := slices.ContainsFunc(g.memberships, func(m *membership) bool { return m.config.FindSlot(request.From) >= 0 })
		if isMember || len(g.store.StateNames(tokenStatePrefix)) < maxTokenCount {
			g.store.SetState(name, token)
		}
	}
	if !bytes.Equal(g.store.State(name), token) {
		request.Reply(&message.RestoreReply{})
		return
	}
	g.store.Sync(func() { request.Reply(&message.RestoreReply{IsConfirmed: true}) })
}

// expireAcceptance runs once per timing.batch.
func (g *Manager) expireAcceptance() {
	isLagging := func(m *membership) bool { return !m.caughtUp && !m.isReplaced() }
	if g.acceptance.remainingCount == 0 || g.isAwaitingConfirmation() || slices.ContainsFunc(g.memberships, isLagging) {
		return
	}
	if g.acceptance.remainingCount--; g.acceptance.remainingCount == 0 {
		deleteAcceptance(g.store)
	} else {
		g.writeState(acceptanceStateName, &g.acceptance)
	}
}
