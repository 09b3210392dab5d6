package stored

import (
	"path"
	"strings"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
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

	// In disk format 2, inactiveStatePrefix precedes the state names of a former identity, and acceptanceStateName
	// counts down from initialAcceptanceCount once a restored identity has been confirmed and has caught up.
	inactiveStatePrefix    = "dormant/"
	acceptanceStateName    = "group/acceptance"
	initialAcceptanceCount = 60
)

// Slot describes a membership in the store of a stopped peer.
type Slot struct {
	MemberID identity.ID
	Config   *ring.Config
	// Successors are the configurations that the member knows to be decided, or has promised to.
	Successors []*ring.Config
	// IsReady reports that the member had taken over the records of the range.
	IsReady bool
	// IsFormer reports that the store is a copy, which may lack later writes and successors.
	IsFormer bool
	// StateName is that of the entry in the store.
	StateName string
}

// HasRetiredKey reports whether RetireRestoredIdentity has deleted the key of the slot.
func (s Slot) HasRetiredKey() bool { return strings.HasPrefix(s.StateName, formerStatePrefix) }

// ListSlots returns the current and the former memberships in s. It changes nothing.
func ListSlots(s *store.Store) (slots []Slot, err error) {
	memberIDs := map[string]identity.ID{}
	for _, namePrefix := range []string{"", inactiveStatePrefix} {
		for _, name := range s.StateNames(namePrefix + membershipStatePrefix) {
			memberIDs[name] = readMemberID(s, namePrefix)
		}
	}
	for _, name := range s.StateNames(formerStatePrefix) {
		memberIDs[name], err = identity.ParseID(path.Base(path.Dir(name)))
		if err != nil {
			return nil, err
		}
	}
	for _, name := range s.StateNames("") {
		memberID, isMembership := memberIDs[name]
		if !isMembership {
			continue
		}
		var saved Membership
		if err := s.DecodeState(name, stateFormatVersion, &saved); err != nil {
			return nil, err
		}
		slot := Slot{
			MemberID: memberID, Config: saved.Own.Config, IsReady: saved.IsReady,
			IsFormer: isCopy(s) || !strings.HasPrefix(name, membershipStatePrefix), StateName: name,
		}
		for _, successor := range append(saved.Successors, saved.Promised) {
			if successor != nil {
				slot.Successors = append(slot.Successors, successor.Config)
			}
		}
		slots = append(slots, slot)
	}
	return slots, nil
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
	retireIdentity(s, inactiveStatePrefix)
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
