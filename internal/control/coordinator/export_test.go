package coordinator

import "pollen.example/pollen/internal/format/ring"

func (s *Supervisor) GetStoreID() ring.StoreID { return s.storeID }

func (s *Supervisor) LacksPeers() bool { return s.lacksPeers() }

func (s *Supervisor) GrantsWriteLease() bool { return s.grantWriteLease().IsGranted }

// DeleteStoredSources leaves the store without the addresses of members, as the last release does.
func (s *Supervisor) DeleteStoredSources() {
	for _, name := range s.store.StateNames(sourcesStatePrefix) {
		s.store.SetState(name, nil)
	}
	s.store.Sync(func() {})
}

func (s *Supervisor) HasConfirmedResets() bool { return s.confirmation == nil }
