package group

import (
	"path"
	"slices"
	"strings"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/storage/retention"
	"pollen.example/pollen/internal/storage/store"
)

// A copied store may lack acknowledgements and signatures of its identity, which others still hold and which never
// expire. So the peer deletes that key and takes a new one: to its groups, the member has crashed. The former
// memberships and their records stay until their ranges serve without them, because an export may need them.

const (
	// KeyStateName holds the seed of the member key.
	KeyStateName = "node/key/v1"
	// formerStatePrefix precedes the member ID and the configuration hash of each former membership.
	formerStatePrefix = "former/"

	// In disk format 2, dormantStatePrefix precedes the state names of a former identity, and acceptanceStateName
	// counts down from initialAcceptanceCount once a restored identity has been confirmed and has caught up.
	dormantStatePrefix     = "dormant/"
	acceptanceStateName    = "group/acceptance"
	initialAcceptanceCount = 60
)

// StoredMembership describes a slot in the store of a stopped peer.
type StoredMembership struct {
	MemberID identity.ID
	Config   *ring.Config
	// Proof is nil for a recovery that was only ordered.
	Proof *ring.Proof
	// Successors are the configurations that the member knows to be decided, or has promised to.
	Successors []*ring.Config
	// IsReady reports that the member had taken over the records of the range.
	IsReady bool
	// IsFormer reports that the store is a copy, which may lack later writes and successors.
	IsFormer bool

	stateName string
}

// ListStoredMemberships returns the current and the former memberships in s. It changes nothing.
func ListStoredMemberships(s *store.Store) (memberships []StoredMembership, err error) {
	memberIDs := map[string]identity.ID{}
	for _, namePrefix := range []string{"", dormantStatePrefix} {
		for _, name := range s.StateNames(namePrefix + membershipStatePrefix) {
			memberIDs[name] = readMemberID(s, namePrefix)
		}
	}
	for _, name := range s.StateNames(formerStatePrefix) {
		if memberIDs[name], err = identity.ParseID(path.Base(path.Dir(name))); err != nil {
			return nil, err
		}
	}
	for _, name := range s.StateNames("") {
		memberID, isMembership := memberIDs[name]
		if !isMembership {
			continue
		}
		var saved savedMembership
		if err := s.DecodeState(name, stateFormatVersion, &saved); err != nil {
			return nil, err
		}
		stored := StoredMembership{
			MemberID: memberID, Config: saved.own.Config, Proof: saved.own.Proof, IsReady: saved.ready,
			IsFormer: isCopy(s) || !strings.HasPrefix(name, membershipStatePrefix), stateName: name,
		}
		for _, successor := range append(saved.successors, saved.promised) {
			if successor != nil {
				stored.Successors = append(stored.Successors, successor.Config)
			}
		}
		memberships = append(memberships, stored)
	}
	return memberships, nil
}

func readMemberID(s *store.Store, namePrefix string) identity.ID {
	var seed identity.Seed
	copy(seed[:], s.State(namePrefix+KeyStateName))
	return identity.NewKey(seed).ID()
}

// isCopy includes a store of format 2 whose restore is incomplete.
func isCopy(s *store.Store) bool {
	var version, token, remainingCount uint64
	err := wire.DecodePrefix(s.State(acceptanceStateName), wire.Func(func(c *wire.Codec) {
		for _, field := range []*uint64{&version, &token, &remainingCount} {
			wire.Uint(c, field)
		}
	}))
	return s.IsRestored() || err == nil && remainingCount >= initialAcceptanceCount
}

// RetireRestoredIdentity leaves a copied store without a member key. Call it before the store's first commit.
func RetireRestoredIdentity(s *store.Store) {
	retireIdentity(s, dormantStatePrefix)
	if isCopy(s) {
		retireIdentity(s, "")
	}
	s.DeleteStates(acceptanceStateName, "group/last-restore/", "group/reservation/", "group/order_votes/")
	s.MarkOriginal()
}

// retireIdentity deletes the key after namePrefix and all that is bound to it, except for the memberships.
func retireIdentity(s *store.Store, namePrefix string) {
	for _, name := range s.StateNames(namePrefix + membershipStatePrefix) {
		s.SetState(path.Join(formerStatePrefix, readMemberID(s, namePrefix).String(), path.Base(name)), s.State(name))
	}
	s.DeleteStates(namePrefix+"node/", namePrefix+"group/")
}

func (g *Manager) loadFormerMemberships() error {
	stored, err := ListStoredMemberships(g.store)
	g.formerMemberships = slices.DeleteFunc(stored, func(m StoredMembership) bool {
		return !strings.HasPrefix(m.stateName, formerStatePrefix)
	})
	if g.HasUnreplacedIdentity() {
		g.env.After(0, g.checkFormerMemberships)
		g.env.Logger().Warn("data directory is a copy or a restored backup: the peer has a new identity; "+
			"to restore a whole network, run pollen export on its directories, and then pollen ring reset",
			"former_slot_count", len(g.formerMemberships))
	}
	return err
}

// HasUnreplacedIdentity reports whether a group may still count a former identity as a member.
func (g *Manager) HasUnreplacedIdentity() bool { return len(g.formerMemberships) > 0 }

// listRetainedPrefixes adds the ranges of the former memberships to listPrefixes.
func (g *Manager) listRetainedPrefixes() []keyspace.Prefix {
	prefixes := g.listPrefixes()
	for _, former := range g.formerMemberships {
		prefixes = append(prefixes, former.Config.Prefix)
	}
	return prefixes
}

func (g *Manager) checkFormerMemberships() {
	if !g.HasUnreplacedIdentity() {
		return
	}
	g.env.After(env.AddJitter(g.env, g.timing.tick), g.checkFormerMemberships)
	for _, former := range slices.Clone(g.formerMemberships) {
		g.router.Resolve(former.Config.Prefix.FirstKey(), true, func(route *ring.Proof, err error) {
			if err == nil {
				g.deleteIfReplaced(former, route.Config())
			}
		})
	}
}

// deleteIfReplaced deletes former if config serves without it and has a vote to spare, because an operator who moves
// several peers then stops the next.
func (g *Manager) deleteIfReplaced(former StoredMembership, config *ring.Config) {
	// A group that has shrunk to three members or fewer needs the new identity for that.
	isTooSmall := config.FaultLimit() == 0 && config.Size() < g.network.GroupSize
	if config.FindSlot(former.MemberID) >= 0 || isTooSmall && config.FindSlot(g.key.ID()) < 0 && !g.IsResigning() {
		return
	}
	minCount := min(config.Quorum()+1, config.Size())
	retention.CheckMembersServing(g.transport, config, config.AllSlots(), minCount, func() {
		g.store.SetState(former.stateName, nil)
		g.formerMemberships = slices.DeleteFunc(g.formerMemberships, func(m StoredMembership) bool {
			return m.stateName == former.stateName
		})
	})
}
