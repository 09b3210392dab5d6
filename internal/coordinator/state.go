package coordinator

import (
	"fmt"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/wire"
)

// Names of the state entries in the store. The registry and the lists are not stored.
const (
	genesisStateName    = "supervisor/allow-genesis"
	listNumberStateName = "supervisor/list-number"
	groupStatePrefix    = "supervisor/group/"
	orderStatePrefix    = "supervisor/order/"

	stateFormatVersion = 1
)

// AllowGenesis marks the store of a brand-new network. Only a supervisor that finds the mark
// creates a ring, and it removes the mark as soon as a ring exists.
func AllowGenesis(s *store.Store) { s.SetState(genesisStateName, []byte{stateFormatVersion}) }

func (s *Supervisor) writeState(name string, value wire.Value) {
	s.store.EncodeState(name, stateFormatVersion, value)
}

// readState leaves value unchanged if the entry is absent.
func (s *Supervisor) readState(name string, value wire.Value) error {
	return s.store.DecodeState(name, stateFormatVersion, value)
}

func (s *Supervisor) codeListNumber(c *wire.Codec) { wire.Uint(c, &s.lastListNumber) }

func (s *Supervisor) restore() error {
	names := s.store.StateNames(groupStatePrefix)
	if s.genesis.isAllowed = s.store.State(genesisStateName) != nil; s.genesis.isAllowed {
		// Configurations beside the mark come from an interrupted genesis and were never sent.
		for _, name := range names {
			s.store.SetState(name, nil)
		}
		return nil
	}
	s.startRefill("restart")
	s.ringLearnedAt = s.env.Now() + s.network.Timing.Lease/2
	if err := s.readState(listNumberStateName, wire.Func(s.codeListNumber)); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.restoreGroup(name); err != nil {
			return err
		}
	}
	return nil
}

// restoreGroup signs the stored configuration again, which completes a key replacement.
func (s *Supervisor) restoreGroup(name string) error {
	config := new(ring.Config)
	if err := s.readState(name, config); err != nil {
		return err
	}
	if config.NetworkID != s.network.ID {
		return fmt.Errorf("state %q belongs to network %x, expected %x", name, config.NetworkID, s.network.ID)
	}
	if !s.groups.isNew(config.Ref) {
		s.store.SetState(name, nil)
		return nil
	}
	g, _ := s.storeProof(ring.Countersign(s.key, config))
	g.isRestored = true
	s.router.Add(g.proof)
	if len(config.Predecessors) == 0 {
		s.deliverToAll(g)
	}
	return nil
}
