package ring

import (
	"fmt"
	"slices"

	"pollen.example/pollen/internal/wire"
)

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

// RecoveryRequest asks an arbiter or the operator to order the recovery in Succession.
type RecoveryRequest struct {
	Succession
	// Stalled proves the active configuration that cannot form a quorum.
	Stalled *Proof
	// Reports holds a majority of its ClaimStall statements for Config.
	Reports *Certificate
}

// Verify checks that a majority of a proven configuration asked for this recovery.
func (r *RecoveryRequest) Verify(network *Network) error {
	stalled := r.Stalled.Config()
	if r.Config.Origin != OriginRecovery || !r.IsComplete() || !slices.Contains(r.Config.Predecessors, stalled.Hash()) {
		return fmt.Errorf("%w: %s is not a recovery of %s", ErrUnproven, r.Config.Ref, stalled.Ref)
	}
	if err := r.Stalled.Verify(network); err != nil {
		return err
	}
	return r.Reports.Verify(stalled, ClaimStall, r.Config.Hash(), stalled.Majority())
}

// CanFollow reports whether r may be ordered after previous, which may be nil. Either the range
// has since activated a configuration beyond the ones that previous replaces, or r also
// replaces the successor in previous. So at most one ordered successor of a range survives.
func (r *RecoveryRequest) CanFollow(previous *Order) bool {
	if previous == nil || !previous.Successor.Prefix.Overlaps(r.Config.Prefix) {
		return true
	}
	// Epochs compare only within a range. If previous concerns the sibling that r absorbs, its
	// oldest predecessor there has decided to yield, and so was active.
	active := r.Stalled.Config()
	isConcerned := func(config *Config) bool { return config.Prefix.Overlaps(previous.Successor.Prefix) }
	if index := slices.IndexFunc(r.Predecessors, isConcerned); index >= 0 && !isConcerned(active) {
		active = r.Predecessors[index]
	}
	return r.Config.Compare(previous.Successor) > 0 &&
		(active.Compare(previous.Newest) > 0 || slices.Contains(r.Config.Predecessors, previous.SuccessorHash))
}

// Code implements wire.Value.
func (r *RecoveryRequest) Code(c *wire.Codec) {
	r.Succession.Code(c)
	c.Require(len(r.Predecessors) > 0, "recovery without predecessors")
	wire.Ref(c, &r.Stalled)
	wire.Ref(c, &r.Reports)
}
