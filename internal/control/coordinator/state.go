package coordinator

import (
	"errors"
	"fmt"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/storage/store"
)

// Names of the state entries in the store. The lists are not stored.
const (
	genesisStateName     = "supervisor/allow-genesis"
	relearningStateName  = "supervisor/relearning"
	unconfirmedStateName = "supervisor/unconfirmed-resets"
	listNumberStateName  = "supervisor/list-number"
	groupStatePrefix     = "supervisor/group/"
	sourcesStatePrefix   = "supervisor/member-sources/"
	orderStatePrefix     = "supervisor/order/"
	sentOrderStatePrefix = "supervisor/sent-order/"
	anchorStatePrefix    = "supervisor/anchor/"

	stateFormatVersion = 1
)

// obsoleteStatePrefixes name the entries of disk format 2 that nothing reads.
var obsoleteStatePrefixes = []string{
	"supervisor/watermark/", "supervisor/dismissal/", "supervisor/adoption/", "supervisor/reserved-order/", "supervisor/forgotten-order/",
	"supervisor/order-signing/", "supervisor/history-start",
}

// maxWaitingReplies limits the replies that wait for the state of one group, which lasts as long as the disk fails.
const maxWaitingReplies = 4

// durability holds back the proof and the list of a group until the store has what they depend on.
type durability struct {
	pendingSyncCount int
	waitingReplies   []func()
}

// syncGroup runs onDurable once the present state of g is durable.
func (s *Supervisor) syncGroup(g *group, onDurable func()) {
	g.pendingSyncCount++
	s.store.Sync(func() {
		g.pendingSyncCount--
		onDurable()
		if g.pendingSyncCount == 0 {
			for _, reply := range g.waitingReplies {
				reply()
			}
			g.waitingReplies = nil
		}
	})
}

// sendWhenDurable runs reply once the state of g is durable, or never if too many replies wait.
func (s *Supervisor) sendWhenDurable(g *group, reply func()) {
	if g.pendingSyncCount == 0 {
		reply()
	} else if len(g.waitingReplies) < maxWaitingReplies {
		g.waitingReplies = append(g.waitingReplies, reply)
	}
}

// AllowGenesis marks the store of a brand-new network. Only a supervisor that finds the mark
// creates a ring, and it removes the mark as soon as a ring exists.
func AllowGenesis(s *store.Store) {
	s.SetState(genesisStateName, []byte{stateFormatVersion})
	s.MarkOriginal()
}

func (s *Supervisor) writeState(name string, value wire.Value) {
	s.store.EncodeState(name, stateFormatVersion, value)
}

// readState leaves value unchanged if the entry is absent.
func (s *Supervisor) readState(name string, value wire.Value) error {
	return s.store.DecodeState(name, stateFormatVersion, value)
}

func (s *Supervisor) codeListNumber(c *wire.Codec) { wire.Uint(c, &s.lastListNumber) }

// startLearning begins the time in which peers name their configurations. hasHistory says that the store holds
// everything that the supervisor has signed.
func (s *Supervisor) startLearning(hasHistory bool) {
	// A group announces a configuration without a countersignature several times per heartbeat. One that
	// a copied directory lacks has a countersignature, and shows only when a member registers.
	learningTime := s.network.Timing.Lease / 2
	if hasHistory {
		learningTime = min(learningTime, s.network.Timing.Heartbeat*3/2)
	} else {
		s.relearning = new(relearning)
		// A restart repeats the wait, even after the first list.
		s.store.SetState(relearningStateName, []byte{stateFormatVersion})
	}
	s.ringLearnedAt = s.env.Now() + learningTime
}

func (s *Supervisor) restore() error {
	names := s.store.StateNames(groupStatePrefix)
	isNewStore := s.store.IsRestored() || len(names) == 0 && s.store.State(storeIDStateName) == nil
	if err := s.loadStoreID(); err != nil {
		return err
	}
	s.store.DeleteStates(obsoleteStatePrefixes...)
	s.genesis.isAllowed = s.store.State(genesisStateName) != nil
	if s.genesis.isAllowed {
		// Configurations beside the mark come from an interrupted genesis and were never sent.
		for _, name := range names {
			s.store.SetState(name, nil)
		}
		if s.store.IsRestored() {
			s.store.MarkRestored()
		}
		return nil
	}
	s.startRefill("restart")
	// The first start on a copy drops its leases, so any that a later start finds were saved after a refill of this store.
	isOriginal := len(names) > 0 && !s.store.IsRestored()
	if isOriginal {
		s.restoreLeases()
	} else {
		s.store.SetState(leaseHeaderStateName, nil)
	}
	s.loadConfirmation(isNewStore)
	s.startLearning(isOriginal && s.store.State(relearningStateName) == nil)
	// The new store ID and the state of the relearning now stand for a restore.
	s.store.MarkOriginal()
	if err := s.readState(listNumberStateName, wire.Func(s.codeListNumber)); err != nil {
		return err
	}
	if err := errors.Join(
		s.readState(formerCandidatesStateName, wire.Func(s.codeFormerCandidates)), s.readState(formerSourcesStateName, wire.Func(s.codeFormerSources)),
	); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.restoreGroup(name); err != nil {
			return err
		}
	}
	for _, name := range s.store.StateNames(anchorStatePrefix) {
		anchor := new(ring.Config)
		if err := s.readState(name, anchor); err != nil {
			return err
		}
		s.anchors = append(s.anchors, anchor)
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
	if len(config.Predecessors) == 0 && !s.network.Resets.IsReplaced(config.Ref) {
		s.deliverToAll(g)
	}
	return s.restoreMemberSources(g)
}

func (s *Supervisor) deleteGroupState(g *group) {
	s.store.SetState(groupStatePrefix+g.prefix().String(), nil)
	s.store.SetState(sourcesStatePrefix+g.prefix().String(), nil)
}
