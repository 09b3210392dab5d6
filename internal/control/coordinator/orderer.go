package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

const storeIDStateName = "supervisor/store-id"

var (
	// ErrNoOrderer means that the party which may order the recovery has lost its state.
	ErrNoOrderer = errors.New("nobody may order a recovery of the range")
	// ErrOtherSupervisor means that the range names another supervisor for its recovery.
	ErrOtherSupervisor = errors.New("another supervisor orders the recoveries of the range")
	errNeedsOperator   = errors.New("the group has not named its orderer since the upgrade")
)

// ordering is the supervisor's identity as an orderer.
type ordering struct {
	storeID ring.StoreID
	// offeredAt is when the last range was last asked to name storeID.
	offeredAt time.Duration
	// namedAt is the latest review at which that range named storeID.
	namedAt time.Duration
}

// loadStoreID draws a new ID unless the store has every order that was signed under its present one. Changes become
// durable in order, so no order outlasts its ID, and no mark of an original precedes it.
func (s *Supervisor) loadStoreID() error {
	if s.store.State(storeIDStateName) != nil && !s.store.IsRestored() {
		return s.readState(storeIDStateName, &s.storeID)
	}
	for index := range s.storeID {
		s.storeID[index] = byte(s.env.Random().Uint32())
	}
	s.writeState(storeIDStateName, &s.storeID)
	return nil
}

// chooseOrderer returns the orderer of a new group.
func (s *Supervisor) chooseOrderer(prefix keyspace.Prefix) ring.Orderer {
	orderer := ring.Orderer{ResetNumber: s.network.Resets.GetLastNumber()}
	if ring.ShouldNameSupervisor(prefix) {
		orderer.Store = s.storeID
	}
	return orderer
}

// offerStore asks the last group of a small ring to name this store, if it does not. That needs no registry.
func (s *Supervisor) offerStore() {
	if len(s.groups) == 0 {
		return
	}
	g := s.groups[len(s.groups)-1]
	config, probe := g.config(), g.health.lastProbe
	named, _ := config.Orderer()
	// Fewer than a quorum would start one agreement after another.
	lacksQuorum := probe != nil && probe.isFull() && probe.answerCount < config.Quorum()
	if named.Store == s.storeID {
		s.namedAt = s.env.Now()
		return
	}
	if !ring.ShouldNameSupervisor(config.Prefix) || lacksQuorum || !s.shouldReplaceStore(g, named.Store) {
		return
	}
	if env.TryStartInterval(s.env, &s.offeredAt, s.network.Timing.Heartbeat/4) {
		offer := &message.OrdererOffer{Tag: message.NewTag(config.Hash()), Store: s.storeID}
		s.syncGroup(g, func() { s.callAllMembers(config, offer, func([]message.Message) {}) })
	}
}

// shouldReplaceStore reports whether the supervisor takes the orders of g over from named. The recovery of that
// handoff would need both, so a supervisor that works keeps them.
func (s *Supervisor) shouldReplaceStore(g *group, named ring.StoreID) bool {
	if s.isAlone() {
		return true
	}
	var answeredAt time.Duration
	for _, remote := range s.remotes {
		if remote.status == nil && !remote.isDown() {
			return false
		}
		if remote.status == nil || remote.status.Store != named {
			continue
		}
		if remote.isUp() && remote.status.CanOrder {
			return false
		}
		answeredAt = remote.answeredAt
	}
	// Two supervisors that reach the group but not each other would take turns for ever.
	isContested := answeredAt < s.namedAt && env.IsRecent(s.namedAt, s.env.Now(), s.network.Timing.ListInterval)
	return cmp.Or(g.signer, g.prober) == s.key.ID() && !isContested
}

// findSupervisor returns the supervisor that runs on store, or did so when it last answered.
func (s *Supervisor) findSupervisor(store ring.StoreID) (contact ring.Contact, found bool) {
	named := s.listRemotes(func(r *remoteSupervisor) bool { return r.status != nil && r.status.Store == store })
	if len(named) == 0 {
		return ring.Contact{}, store == s.storeID
	}
	return named[0], true
}

// isSupervisorHandoff reports whether orderers are exactly two supervisors.
func isSupervisorHandoff(orderers ring.Orderers) bool {
	return len(orderers.ListStores()) == 2 && !orderers.IncludesArbiter() && !orderers.HasUnnamed
}

// checkOrderers returns nil if this supervisor is the first of orderers, and all of them still have their state and need
// no command of the operator.
func (s *Supervisor) checkOrderers(orderers ring.Orderers) error {
	stores := orderers.ListStores()
	isLost := func(store ring.StoreID) bool {
		_, found := s.findSupervisor(store)
		return !found
	}
	switch {
	case slices.ContainsFunc(stores, isLost):
		return fmt.Errorf("%w: it names a store of the supervisor that was lost or replaced by a copy", ErrNoOrderer)
	case len(stores) > 1 && !isSupervisorHandoff(orderers):
		return fmt.Errorf("%w: it names over two parties", ErrNoOrderer)
	case len(stores) > 0 && stores[0] != s.storeID:
		first, _ := s.findSupervisor(stores[0])
		return fmt.Errorf("%w: the one at %s", ErrOtherSupervisor, first.Address)
	case orderers.HasUnnamed && s.getIndex() != 0:
		// Only one supervisor may order for a configuration that names nobody.
		return fmt.Errorf("%w: the one at %s", ErrOtherSupervisor, s.network.Supervisor.Address)
	case orderers.IncludesOtherArbiter(s.network):
		return fmt.Errorf("%w: it names the next group, which was reset or absorbed since", ErrNoOrderer)
	case orderers.HasUnnamed:
		return errNeedsOperator
	default:
		return nil
	}
}

// suggestOrdererStep returns the operator's next step if orderers cannot recover g from the members that have answered p.
// Otherwise it returns "".
func (s *Supervisor) suggestOrdererStep(g *group, p *healthProbe, orderers ring.Orderers) string {
	const format = "No recovery is automatic: %v. Restart the missing peers, or rule out a partition and run: pollen ring %s"
	arbiter := s.findArbiter(g.prefix())
	switch err := s.checkOrderers(orderers); {
	case p.answerCount < p.config.MinPromises():
		return ""
	case errors.Is(err, ErrOtherSupervisor):
		return fmt.Sprintf("Follow the advice elsewhere, since %v. Restart that one if it is down.", err)
	case errors.Is(err, ErrNoOrderer):
		return fmt.Sprintf(format, err, fmt.Sprintf("reset '%s' --members-gone", g.prefix()))
	case orderers.IncludesArbiter() && arbiter != nil && arbiter.health.diagnosis.Health == HealthUnavailable:
		return fmt.Sprintf("Range '%s' orders the recovery of this one, and is unavailable too. Follow its advice first.", arbiter.prefix())
	case err != nil && p.answerCount >= p.config.Majority():
		return fmt.Sprintf(format, err, fmt.Sprintf("recover '%s'", g.prefix()))
	default:
		return ""
	}
}
