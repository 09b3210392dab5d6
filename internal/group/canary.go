package group

import (
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
)

// Release 770dcd6 keeps an acceptance without reading it, and lets the identity act everywhere. After a later upgrade, the
// acceptance would only silence the peer. So each one has a canary: an unsigned candidate list, which every release deletes
// as it starts. This one writes it again in the same commit.

var (
	canaryPrefix    = keyspace.Prefix{Length: ring.MaxDepth}
	canaryStateName = listStatePrefix + canaryPrefix.String()
)

func writeCanary(s *store.Store) {
	s.EncodeState(canaryStateName, stateFormatVersion, &ring.CandidateList{Prefix: canaryPrefix, Size: 1, Candidates: make([]ring.Contact, ring.CandidatesPerSlot)})
}

// deleteOutlivedAcceptance deletes the acceptance if a release that ignores it has run since. Call it before DropRevokedLists.
func deleteOutlivedAcceptance(s *store.Store) {
	if s.State(canaryStateName) == nil && s.State(acceptanceStateName) != nil {
		deleteAcceptance(s)
		s.SetState(lastRestoreStateName, nil)
	}
}
