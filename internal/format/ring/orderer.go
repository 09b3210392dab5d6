package ring

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// MaxSupervisorDepth is the longest prefix at which the last range of the ring names the supervisor. In a smaller
	// ring all groups can stall together, and the recoveries then need a start outside it. Safety does not depend on
	// the value. journal/named-orderer.md has the probabilities.
	MaxSupervisorDepth = 7

	// ordererTag is a tag in Config.Extensions.
	ordererTag = 12
)

// StoreID is a random name of the supervisor's store, which holds its orders. An empty, damaged or copied store gets a
// new one, so a supervisor that has lost orders has also lost the right to order.
type StoreID [16]byte

// Code implements wire.Value.
func (id *StoreID) Code(c *wire.Codec) { c.Fixed(id[:]) }

// Orderer is the one party that may order the recovery of a configuration. spec/named_orderer.pml and
// spec/orderer_resize.pml check the rules of this file.
type Orderer struct {
	// Store names the supervisor that runs on that store. If it is zero, the orderer is the arbiter: the group that
	// holds the next key.
	Store StoreID
	// ResetNumber excludes an arbiter that a later reset has created, which lacks the earlier orders.
	ResetNumber uint32
}

// IsArbiter reports whether o is the arbiter.
func (o Orderer) IsArbiter() bool { return o.Store == StoreID{} }

// Code implements wire.Value.
func (o *Orderer) Code(c *wire.Codec) {
	o.Store.Code(c)
	wire.Uint(c, &o.ResetNumber)
}

func isLastRange(prefix keyspace.Prefix) bool { return prefix.NextKey() == keyspace.Key{} }

// ShouldNameSupervisor reports whether the configurations of prefix should name the supervisor, and not their arbiter.
func ShouldNameSupervisor(prefix keyspace.Prefix) bool {
	return isLastRange(prefix) && prefix.Length <= MaxSupervisorDepth
}

// Orderer returns the orderer of c. isNamed is false for a configuration that an earlier release has stored.
func (c *Config) Orderer() (orderer Orderer, isNamed bool) {
	isNamed = c.Extensions.Get(ordererTag, &orderer)
	if !isLastRange(c.Prefix) {
		// Both halves of a split inherit the field, and the upper half becomes the arbiter of the lower one.
		orderer.Store = StoreID{}
	}
	return orderer, isNamed
}

// SetOrderer sets the Orderer of a draft.
func (c *Config) SetOrderer(orderer Orderer) { c.Extensions = c.Extensions.With(ordererTag, &orderer) }

// InheritOrderer gives a draft the Orderer of source, if that has one.
func (c *Config) InheritOrderer(source *Config) {
	if orderer, isNamed := source.Orderer(); isNamed {
		c.SetOrderer(orderer)
	}
}

// FindArbiterReset returns the number of the latest reset that has replaced the arbiter of prefix, or 0.
func (n *Network) FindArbiterReset(prefix keyspace.Prefix) uint32 {
	if reset := n.Resets.FindLatest(prefix.NextKey().Prefix(MaxDepth)); reset != nil {
		return reset.Number
	}
	return 0
}

// Orderers are the parties whose consent a recovery needs: those of all predecessors that hold its last key. They
// differ only in the handoff that changes the orderer. The (first) supervisor then consents by a Permit, and the
// arbiter or the second supervisor orders.
type Orderers struct {
	prefix keyspace.Prefix
	named  []Orderer
	// HasUnnamed is set if one of those predecessors names nobody. The operator's command stands for its orderer.
	HasUnnamed bool
}

// FindOrderers returns the Orderers of a recovery of prefix that replaces predecessors.
func FindOrderers(prefix keyspace.Prefix, predecessors ...*Config) Orderers {
	orderers := Orderers{prefix: prefix}
	for _, predecessor := range predecessors {
		if predecessor.Prefix.NextKey() != prefix.NextKey() {
			continue
		}
		if orderer, isNamed := predecessor.Orderer(); isNamed {
			orderers.named = append(orderers.named, orderer)
		} else {
			orderers.HasUnnamed = true
		}
	}
	return orderers
}

// Orderers returns the Orderers of the recovery s.
func (s *Succession) Orderers() Orderers { return FindOrderers(s.Config.Prefix, s.Predecessors...) }

// IncludesArbiter reports whether the arbiter must give the order. Otherwise the supervisor must.
func (o Orderers) IncludesArbiter() bool { return slices.ContainsFunc(o.named, Orderer.IsArbiter) }

// IncludesSupervisor reports whether a supervisor must consent.
func (o Orderers) IncludesSupervisor() bool { return o.HasUnnamed || len(o.ListStores()) > 0 }

// ListStores returns the distinct stores of the supervisors that must consent, in the order of the predecessors.
func (o Orderers) ListStores() (stores []StoreID) {
	for _, orderer := range o.named {
		if !orderer.IsArbiter() && !slices.Contains(stores, orderer.Store) {
			stores = append(stores, orderer.Store)
		}
	}
	return stores
}

// IncludesOtherArbiter reports whether an arbiter must consent that is not the one after the resets of network.
func (o Orderers) IncludesOtherArbiter(network *Network) bool {
	return slices.ContainsFunc(o.named, func(orderer Orderer) bool {
		isCurrent := network.Resets.Contains(orderer.ResetNumber) && orderer.ResetNumber >= network.FindArbiterReset(o.prefix)
		return orderer.IsArbiter() && (!isCurrent || o.prefix.Length == 0)
	})
}
