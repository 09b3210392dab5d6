package group

import (
	"slices"
	"strings"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/retention"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
)

// A restored store may lack acknowledgements and signatures of its identity, which others still hold and
// which never expire. So that identity becomes dormant, and the peer takes a new one: to its groups, the
// member has crashed. The key, the memberships and their records stay until the ranges serve without them.

// dormantStatePrefix precedes the state names of the dormant identity.
const dormantStatePrefix = "dormant/"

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
	if g.hasDormantIdentity = len(listIdentityStates(g.store, dormantStatePrefix)) > 0; g.hasDormantIdentity {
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

// collectDormantIdentity deletes the dormant identity once each of its ranges has been seen to serve.
func (g *Manager) collectDormantIdentity() {
	if !g.hasDormantIdentity {
		return
	}
	keys := slices.DeleteFunc(listRangeKeys(g.dormantPrefixes, g.key.ID()), func(key keyspace.Key) bool { return slices.Contains(g.servedKeys, key) })
	if len(keys) == 0 {
		deleteIdentity(g.store, dormantStatePrefix)
		g.dormancy = dormancy{}
	}
	for _, key := range keys {
		g.router.Resolve(key, true, func(route *ring.Proof, err error) {
			if err == nil {
				retention.CheckServing(g.transport, route.Config(), func() { g.servedKeys = append(g.servedKeys, key) })
			}
		})
	}
}

// dormancy is the state of a Manager whose store holds a dormant identity.
type dormancy struct {
	hasDormantIdentity bool
	dormantPrefixes    []keyspace.Prefix
	// servedKeys are those of listRangeKeys whose range has been seen to serve.
	servedKeys []keyspace.Key
}
