package group

import (
	"slices"
	"strings"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/retention"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
)

// A restored store may lack acknowledgements and signatures of its identity, which others still hold and
// which never expire. So that identity becomes dormant, and the peer takes a new one: to its groups, the
// member has crashed. The key, the memberships and their records stay until the ranges serve without them.
// While one does not serve, the peer takes no slot elsewhere, so that AcceptBackup can still revive it.

const (
	// KeyStateName holds the seed of the member key.
	KeyStateName = "node/key/v1"
	// dormantStatePrefix precedes the state names of the dormant identity.
	dormantStatePrefix = "dormant/"
)

// listIdentityStates returns the names after prefix of the member key and of everything that is bound to it.
func listIdentityStates(s *store.Store, prefix string) (names []string) {
	for _, name := range slices.Concat(s.StateNames(prefix+"node/"), s.StateNames(prefix+"group/")) {
		names = append(names, strings.TrimPrefix(name, prefix))
	}
	return names
}

func deleteIdentity(s *store.Store, prefix string) {
	for _, name := range listIdentityStates(s, prefix) {
		s.SetState(prefix+name, nil)
	}
}

func moveIdentity(s *store.Store, sourcePrefix, targetPrefix string) {
	deleteIdentity(s, targetPrefix)
	for _, name := range listIdentityStates(s, sourcePrefix) {
		s.SetState(targetPrefix+name, s.State(sourcePrefix+name))
	}
	deleteIdentity(s, sourcePrefix)
}

// prefersDormantIdentity reports whether s has a dormant identity, and no slot under the current one.
func prefersDormantIdentity(s *store.Store) bool {
	return len(listIdentityStates(s, dormantStatePrefix)) > 0 && len(s.StateNames(membershipStatePrefix)) == 0
}

// RetireRestoredIdentity leaves a restored store without a member key. Call it before the store's first commit.
func RetireRestoredIdentity(s *store.Store) {
	if s.IsRestored() {
		deleteAcceptance(s)
		if prefersDormantIdentity(s) {
			deleteIdentity(s, "")
		} else {
			moveIdentity(s, "", dormantStatePrefix)
		}
	}
	s.MarkOriginal()
}

// loadDormantIdentity reads the ranges of the dormant memberships.
func (g *Manager) loadDormantIdentity() error {
	for _, name := range g.store.StateNames(dormantStatePrefix + membershipStatePrefix) {
		var saved savedMembership
		if err := g.readState(name, &saved); err != nil {
			return err
		}
		g.dormantPrefixes = append(g.dormantPrefixes, saved.own.Config.Prefix)
	}
	if seed := g.store.State(dormantStatePrefix + KeyStateName); len(seed) == len(identity.Seed{}) {
		g.dormantID, g.isReplacedAt = identity.NewKey(identity.Seed(seed)).ID(), map[keyspace.Key]bool{}
		g.env.After(0, g.reviewDormantIdentity)
		g.env.Logger().Warn("data directory is a copy or a restored backup: the peer has a new identity; "+
			"to restore a whole network, stop its peers and run pollen network accept-backup for each", "former_slot_count", len(g.dormantPrefixes))
	}
	return nil
}

// listRetainedPrefixes adds the ranges of the dormant identity to listPrefixes.
func (g *Manager) listRetainedPrefixes() []keyspace.Prefix {
	return append(g.listPrefixes(), g.dormantPrefixes...)
}

// listRangeKeys returns a key in each of prefixes. Without any, it returns one that depends on id.
func listRangeKeys(prefixes []keyspace.Prefix, id identity.ID) (keys []keyspace.Key) {
	for _, prefix := range prefixes {
		if !slices.Contains(keys, prefix.FirstKey()) {
			keys = append(keys, prefix.FirstKey())
		}
	}
	if len(keys) == 0 {
		return []keyspace.Key{keyspace.Key(id)}
	}
	return keys
}

// reviewDormantIdentity deletes the dormant identity once each of its ranges has been seen to serve without it.
func (g *Manager) reviewDormantIdentity() {
	keys := slices.DeleteFunc(listRangeKeys(g.dormantPrefixes, g.key.ID()), func(key keyspace.Key) bool { return g.isReplacedAt[key] })
	if len(keys) == 0 {
		deleteIdentity(g.store, dormantStatePrefix)
		g.dormantPrefixes = nil
		return
	}
	g.env.After(env.AddJitter(g.env, g.timing.tick), g.reviewDormantIdentity)
	for _, key := range keys {
		g.router.Resolve(key, true, func(route *ring.Proof, err error) {
			if err == nil {
				retention.CheckServing(g.transport, route.Config(), func() { g.checkReplacement(key, route.Config()) })
			}
		})
	}
}

// checkReplacement records that config serves key. The dormant identity counts as replaced once config lacks it and
// has a vote to spare, because an operator who moves several peers then stops the next.
func (g *Manager) checkReplacement(key keyspace.Key, config *ring.Config) {
	if _, wasServing := g.isReplacedAt[key]; !wasServing {
		g.isReplacedAt[key] = false
	}
	// A group that has shrunk to three members or fewer needs the new identity for that.
	needsPeer := config.FaultLimit() == 0 && config.Size() < g.network.GroupSize && config.FindSlot(g.key.ID()) < 0 && !g.IsResigning()
	if config.FindSlot(g.dormantID) < 0 && !needsPeer {
		retention.CheckMembersServing(g.transport, config, config.AllSlots(), min(config.Quorum()+1, config.Size()), func() { g.isReplacedAt[key] = true })
	}
}

// HasUnreplacedIdentity reports whether a group may still count the dormant identity as a member.
func (g *Manager) HasUnreplacedIdentity() bool { return len(g.dormantPrefixes) > 0 }

// mayCopyRange reports whether all dormant ranges have been seen to serve, or prefix is among the others,
// which may need the peer as a candidate.
func (g *Manager) mayCopyRange(prefix keyspace.Prefix) bool {
	unserved := slices.DeleteFunc(slices.Clone(g.dormantPrefixes), func(dormant keyspace.Prefix) bool {
		_, isServing := g.isReplacedAt[dormant.FirstKey()]
		return isServing
	})
	return len(unserved) == 0 || slices.ContainsFunc(unserved, prefix.Overlaps)
}

// screenInvitation handles invitation unless mayCopyRange forbids its range, which it may have to fetch first.
func (g *Manager) screenInvitation(request *rpc.Request, invitation *message.Invitation) {
	handleIfAllowed := func() {
		if v := g.views[invitation.Tag]; !g.HasUnreplacedIdentity() || v != nil && g.mayCopyRange(v.config.Prefix) {
			g.handleInvitation(request, invitation)
		}
	}
	if !g.HasUnreplacedIdentity() || g.isFullyKnown(invitation.Tag) {
		handleIfAllowed()
		return
	}
	g.requestDescription(invitation.Tag, buildSenderContact(request))
	g.env.After(g.timing.overdue, handleIfAllowed)
}

// dormancy is the state of a Manager whose store holds a dormant identity.
type dormancy struct {
	dormantID       identity.ID
	dormantPrefixes []keyspace.Prefix
	// isReplacedAt has an entry for each of listRangeKeys whose range has been seen to serve. checkReplacement sets it to true.
	isReplacedAt map[keyspace.Key]bool
}
