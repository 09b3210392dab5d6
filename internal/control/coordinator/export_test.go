package coordinator

import "pollen.example/pollen/internal/format/ring"

func (s *Supervisor) GetStoreID() ring.StoreID { return s.storeID }

func (s *Supervisor) LacksPeers() bool { return s.lacksPeers() }

func (s *Supervisor) GrantsWriteLease() bool { return s.grantWriteLease().IsGranted }
