package ring

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

// Tags in Config.Extensions.
const (
	reservedGenerationTag = 10
	voidOrdersTag         = 11
)

// ReservedGeneration returns the highest generation of a merge that c may take part in. A recovery
// of c takes a higher one, and so outranks everything that c can have decided.
func (c *Config) ReservedGeneration() (generation uint64) {
	c.Extensions.Get(reservedGenerationTag, wire.Func(func(codec *wire.Codec) { wire.Uint(codec, &generation) }))
	return max(generation, c.Generation)
}

// SetReservedGeneration sets the ReservedGeneration of a draft.
func (c *Config) SetReservedGeneration(generation uint64) {
	var value wire.Value
	if generation > c.Generation {
		value = wire.Func(func(codec *wire.Codec) { wire.Uint(codec, &generation) })
	}
	c.Extensions = c.Extensions.With(reservedGenerationTag, value)
}

// VoidOrders returns the hashes of the ordered successors that the recovery c does not replace,
// because the signers of its request have verified that those can never be proven.
func (c *Config) VoidOrders() (hashes []Hash) {
	c.Extensions.Get(voidOrdersTag, wire.Func(func(codec *wire.Codec) { wire.Slice(codec, &hashes, MaxPredecessors) }))
	return hashes
}

// SetVoidOrders sets the VoidOrders of a draft to at most MaxPredecessors hashes.
func (c *Config) SetVoidOrders(hashes []Hash) {
	var value wire.Value
	if len(hashes) > 0 {
		value = wire.Func(func(codec *wire.Codec) { wire.Slice(codec, &hashes, MaxPredecessors) })
	}
	c.Extensions = c.Extensions.With(voidOrdersTag, value)
}

// Excludes reports whether the recovery c replaces the configuration hash, or lists it as void.
func (c *Config) Excludes(hash Hash) bool {
	return slices.Contains(c.Predecessors, hash) || slices.Contains(c.VoidOrders(), hash)
}

// Succession is a configuration together with the configurations that it takes over from.
type Succession struct {
	Config *Config
	// Predecessors match Config.Predecessors, or are empty if the sender lacks them. Those of a
	// recovery are in ascending order.
	Predecessors []*Config
}

// IsComplete reports whether s holds exactly the predecessors that s.Config names.
func (s *Succession) IsComplete() bool {
	return slices.EqualFunc(s.Predecessors, s.Config.Predecessors, func(c *Config, hash Hash) bool { return c.Hash() == hash })
}

// IsActivatedBy reports whether certificates show that s.Config may accept writes: a quorum of each predecessor has
// retired, or a quorum of a recovery is ready.
func (s *Succession) IsActivatedBy(certificates []*Certificate) bool {
	if len(certificates) == 0 || !s.IsComplete() {
		return false
	}
	if s.Config.Origin == OriginRecovery {
		return len(certificates) == 1 && certificates[0].Verify(s.Config, ClaimReady, s.Config.Hash(), s.Config.Quorum()) == nil
	}
	return slices.EqualFunc(certificates, s.Predecessors, func(certificate *Certificate, predecessor *Config) bool {
		return certificate.Verify(predecessor, ClaimRetire, Hash{}, predecessor.Quorum()) == nil
	})
}

// Newest returns the reference of the newest predecessor.
func (s *Succession) Newest() Ref {
	return slices.MaxFunc(s.Predecessors, func(a, b *Config) int { return a.Compare(b.Ref) }).Ref
}

// BuildOrder returns the order for the recovery s.
func (s *Succession) BuildOrder() *Order {
	return &Order{Successor: s.Config.Ref, SuccessorHash: s.Config.Hash(), Newest: s.Newest()}
}

// Code implements wire.Value.
func (s *Succession) Code(c *wire.Codec) {
	wire.Ref(c, &s.Config)
	wire.SliceFunc(c, &s.Predecessors, MaxPredecessors, func(c *wire.Codec, predecessor **Config) {
		codeConfigDelta(c, predecessor, s.Config.Members)
	})
}

// codeConfigDelta codes the configuration behind a pointer against the members in base.
func codeConfigDelta(c *wire.Codec, config **Config, base []Member) {
	if *config == nil {
		*config = new(Config)
	}
	(*config).CodeDelta(c, base)
}

// RecoveryRequest asks the orderer to order the recovery in Succession.
type RecoveryRequest struct {
	Succession
	// Stalled proves the active configuration that cannot form a quorum.
	Stalled *Proof
	// Reports holds its ClaimStall statements for Config.
	Reports *Certificate
}

// Verify checks that at least Config.MinPromises members of a proven configuration asked for this recovery.
func (r *RecoveryRequest) Verify(network *Network) error {
	stalled := r.Stalled.Config()
	if r.Config.Origin != OriginRecovery || !r.IsComplete() || !slices.Contains(r.Config.Predecessors, stalled.Hash()) {
		return fmt.Errorf("%w: %s is not a recovery of %s", ErrUnproven, r.Config.Ref, stalled.Ref)
	}
	for _, predecessor := range r.Predecessors {
		// An upper half is the arbiter of the lower half, and the orderer of both does not know its orders.
		if !predecessor.Prefix.Contains(r.Config.Prefix.FirstKey()) && !r.CanFollow(predecessor.Order) {
			return fmt.Errorf("%w: %s leaves out the order of %s", ErrUnproven, r.Config.Ref, predecessor.Ref)
		}
	}
	if err := r.Stalled.Verify(network); err != nil {
		return err
	}
	return r.Reports.Verify(stalled, ClaimStall, r.Config.Hash(), stalled.MinPromises())
}

// HasMajority reports whether a majority has signed r, which an arbiter requires.
func (r *RecoveryRequest) HasMajority() bool {
	return r.Reports.Signers.Count() >= r.Stalled.Config().Majority()
}

// Compare ranks competing requests, so that all who hold them choose the same one.
func (r *RecoveryRequest) Compare(other *RecoveryRequest) int {
	majority := r.Stalled.Config().Majority()
	return cmp.Or(
		cmp.Compare(min(r.Reports.Signers.Count(), majority), min(other.Reports.Signers.Count(), majority)),
		r.Config.Compare(other.Config.Ref),
		cmp.Compare(r.Reports.Signers.Count(), other.Reports.Signers.Count()),
		bytes.Compare(r.Reports.Subject[:], other.Reports.Subject[:]),
	)
}

// findActive returns a configuration in r that has been active, within prefix if there is one: epochs
// compare only within a range. The oldest predecessor in the sibling that r absorbs has decided its
// release, and so was active.
func (r *RecoveryRequest) findActive(prefix keyspace.Prefix) *Config {
	overlapsPrefix := func(config *Config) bool { return config.Prefix.Overlaps(prefix) }
	if index := slices.IndexFunc(r.Predecessors, overlapsPrefix); index >= 0 && !overlapsPrefix(r.Stalled.Config()) {
		return r.Predecessors[index]
	}
	return r.Stalled.Config()
}

// HasPassed reports whether r comes from a configuration after those that the ordered plan earlier
// replaces. Unlike CanFollow it is exact if earlier replaces an order that was never proven.
func (r *RecoveryRequest) HasPassed(earlier *Succession) bool {
	active := r.findActive(earlier.Config.Prefix)
	return !slices.Contains(earlier.Config.Predecessors, active.Hash()) &&
		slices.ContainsFunc(earlier.Predecessors, func(replaced *Config) bool { return active.Supersedes(replaced.Ref) })
}

// CanFollow reports whether r may be ordered after previous, which may be nil. Either the range
// has since activated a configuration beyond the ones that previous replaces, or r
// excludes the successor in previous. So at most one ordered successor of a range survives.
func (r *RecoveryRequest) CanFollow(previous *Order) bool {
	if previous == nil || !previous.Successor.Prefix.Overlaps(r.Config.Prefix) {
		return true
	}
	active := r.findActive(previous.Successor.Prefix)
	// An order has a higher epoch than all that it replaces. One that was never proven may outrank r.
	if active.Epoch >= previous.Successor.Epoch {
		return true
	}
	return r.Config.Compare(previous.Successor) > 0 && (active.Compare(previous.Newest) > 0 || r.Config.Excludes(previous.SuccessorHash))
}

// ConflictsWith reports whether the successors of r and of order, which may be nil, could both survive.
func (r *RecoveryRequest) ConflictsWith(order *Order) bool {
	return !r.CanFollow(order) && order.SuccessorHash != r.Config.Hash()
}

// Code implements wire.Value.
func (r *RecoveryRequest) Code(c *wire.Codec) {
	r.Succession.Code(c)
	c.Require(len(r.Predecessors) > 0, "recovery without predecessors")
	wire.Ref(c, &r.Stalled)
	wire.Ref(c, &r.Reports)
}
