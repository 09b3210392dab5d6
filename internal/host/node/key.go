package node

import (
	"math/rand/v2"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/storage/store"
)

// LoadKey returns the member key in s, or creates one from random, which must be
// cryptographically strong. The key lives with the data, so a peer whose disk is empty,
// damaged or restored has a new identity and cannot vote in the configurations of the old one.
func LoadKey(s *store.Store, random *rand.Rand) *identity.Key {
	stored.RetireRestoredIdentity(s)
	if saved := s.State(stored.KeyStateName); len(saved) == len(identity.Seed{}) {
		return identity.NewKey(identity.Seed(saved))
	}
	key := identity.GenerateKey(random)
	seed := key.Seed()
	s.SetState(stored.KeyStateName, seed[:])
	return key
}
