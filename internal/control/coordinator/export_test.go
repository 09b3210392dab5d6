package coordinator

import "pollen.example/pollen/internal/format/ring"

func (s *Supervisor) GetStoreID() ring.StoreID { return s.storeID }
