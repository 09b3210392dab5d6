package ring

import (
	"fmt"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/wire"
)

const supervisorOrderDomain = "pollen operator order v1\x00"

// OrderProof shows that the arbiter, or else the supervisor, ordered a recovery.
type OrderProof struct {
	// Arbiter proves a configuration whose Order names the successor. It is nil for an order of the
	// supervisor.
	Arbiter *Proof
	// Ready holds a quorum of ClaimReady statements of that configuration. It guarantees that
	// a recovery of the arbiter itself inherits the order.
	Ready *Certificate
	// ThresholdOffset is what the supervisor adds to a majority to get the number of promises.
	ThresholdOffset     int8
	SupervisorSignature identity.Signature
}

// MinPromises returns the fewest promises from which a recovery can be safe: 22 of 64. Each further
// promise tolerates one faulty member.
func (c *Config) MinPromises() int { return c.FaultLimit() + 1 }

// MinRecoverySize returns the fewest slots of a successor that survivorCount members of c may form. It
// tolerates as many faulty members as their recovery does: 11 in the 34 slots of 33 survivors.
func (c *Config) MinRecoverySize(survivorCount int) int {
	return max(c.MinPromises(), 3*min(c.FaultLimit(), survivorCount-c.MinPromises())+1)
}

// SignOrder orders the recovery successor in place of an arbiter.
func SignOrder(supervisorKey *identity.Key, successor *Config, thresholdOffset int) *OrderProof {
	order := &OrderProof{ThresholdOffset: int8(thresholdOffset)}
	order.SupervisorSignature = signHash(supervisorKey, order.buildDomain(), successor.Hash())
	return order
}

// buildDomain binds the signature to ThresholdOffset. Orders in disk format 1 have none.
func (o *OrderProof) buildDomain() string {
	if o.ThresholdOffset == 0 {
		return supervisorOrderDomain
	}
	return supervisorOrderDomain + string([]byte{byte(o.ThresholdOffset)})
}

// Threshold returns the number of members of predecessor that must promise to the recovery, and
// whose state the successor merges. It is a majority if o is nil.
func (o *OrderProof) Threshold(predecessor *Config) int {
	switch {
	case o != nil && o.Arbiter == nil:
		return min(max(predecessor.Majority()+int(o.ThresholdOffset), predecessor.MinPromises()), predecessor.Quorum())
	case o != nil && o.Arbiter.Config().Order != nil && o.Arbiter.Config().Order.Strict:
		return predecessor.StrictMajority()
	default:
		return predecessor.Majority()
	}
}

// Verify checks that o orders the recovery successor.
func (o *OrderProof) Verify(network *Network, successor *Config) error {
	if successor.Origin != OriginRecovery {
		return fmt.Errorf("%w: %s is not a recovery", ErrUnproven, successor.Ref)
	}
	if o.Arbiter == nil {
		if !network.verifySupervisor(o.buildDomain(), successor.Hash(), o.SupervisorSignature) {
			return fmt.Errorf("%w: invalid supervisor signature on the order for %s", ErrUnproven, successor.Ref)
		}
		return nil
	}
	arbiter := o.Arbiter.Config()
	if arbiter.Order == nil || arbiter.Order.SuccessorHash != successor.Hash() || !arbiter.Prefix.Contains(successor.Prefix.NextKey()) {
		return fmt.Errorf("%w: %s did not order %s", ErrUnproven, arbiter.Ref, successor.Ref)
	}
	if err := o.Arbiter.VerifySignatures(network); err != nil {
		return err
	}
	return o.Ready.Verify(arbiter, ClaimReady, arbiter.Hash(), arbiter.Quorum())
}

// Code implements wire.Value.
func (o *OrderProof) Code(c *wire.Codec) {
	hasArbiter, hasOffset := o.Arbiter != nil, o.ThresholdOffset != 0
	if c.Flags(&hasArbiter, &hasOffset); hasArbiter {
		wire.Ref(c, &o.Arbiter)
		wire.Ref(c, &o.Ready)
		return
	}
	if offset := uint8(o.ThresholdOffset); hasOffset {
		if wire.Uint(c, &offset); c.IsDecoding() {
			o.ThresholdOffset = int8(offset)
		}
	}
	o.SupervisorSignature.Code(c)
}
