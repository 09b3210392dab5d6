package coordinator

import (
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

// Members that have promised to an unproven order repeat its plan. One that has missed the order rejects it once its key
// is revoked, and signs another plan. So they agree on no request until the supervisor has signed that order again.

const orderSigningStatePrefix = "supervisor/order-signing/"

// orderSigning is how the supervisor has last signed the order of a prefix. Release 770dcd6 does not update it.
type orderSigning struct {
	keyID         identity.ID
	successorHash ring.Hash
	threshold     uint32
}

// Code implements wire.Value.
func (o *orderSigning) Code(c *wire.Codec) {
	c.Fixed(o.keyID[:])
	c.Fixed(o.successorHash[:])
	wire.Uint(c, &o.threshold)
}

// findOrderOfAnotherKey returns the saved order that replaces only config, and its threshold, if an earlier key has signed it. Otherwise plan is nil.
func (s *Supervisor) findOrderOfAnotherKey(config *ring.Config) (plan *ring.Succession, threshold int, err error) {
	var signing orderSigning
	if err := s.readState(orderSigningStatePrefix+config.Prefix.String(), &signing); err != nil || signing.threshold == 0 || signing.keyID == s.key.ID() {
		return nil, 0, err
	}
	plan = new(ring.Succession)
	err = s.readState(orderStatePrefix+config.Prefix.String(), plan)
	if err != nil || plan.Config == nil || plan.Config.Hash() != signing.successorHash || !slices.Equal(plan.Config.Predecessors, []ring.Hash{config.Hash()}) {
		return nil, 0, err
	}
	return plan, int(signing.threshold), nil
}
