package ring

import (
	"cmp"
	"crypto/sha256"
	"fmt"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

const supervisorOrderDomain = "pollen operator order v1\x00"

// Order is the latest recovery that a group ordered as the arbiter of the range before it.
type Order struct {
	// Successor names the ordered configuration, and SuccessorHash is its hash.
	Successor     Ref
	SuccessorHash Hash
	// Newest is the newest configuration that Successor replaces.
	Newest Ref
	// Strict makes the recovery need a StrictMajority of each predecessor. The arbiter sets it
	// when the network looks partitioned.
	Strict bool
	// ThresholdOffset is added to a majority to get the number of promises. Only a Permit sets it.
	ThresholdOffset int8
}

// Equal reports whether o and other, which may be nil, are the same order.
func (o *Order) Equal(other *Order) bool {
	return o == other || o != nil && other != nil && *o == *other
}

// Hash returns the subject of a ClaimOrder.
func (o *Order) Hash() Hash { return sha256.Sum256(wire.Encode(o)) }

// Satisfies reports whether o needs at most the promises that permit states.
func (o *Order) Satisfies(permit *Permit) bool {
	return !o.Strict && o.ThresholdOffset <= permit.ThresholdOffset
}

// Code implements wire.Value.
func (o *Order) Code(c *wire.Codec) {
	o.Successor.Code(c)
	o.SuccessorHash.Code(c)
	o.Newest.Code(c)
	hasOffset := o.ThresholdOffset != 0
	c.Flags(&o.Strict, &hasOffset)
	if hasOffset {
		CodeThresholdOffset(c, &o.ThresholdOffset)
	}
}

// CodeThresholdOffset codes offset as an unsigned byte.
func CodeThresholdOffset(c *wire.Codec, offset *int8) {
	unsigned := uint8(*offset)
	wire.Uint(c, &unsigned)
	if c.IsDecoding() {
		*offset = int8(unsigned)
	}
}

// OrderProof shows that the orderer of a recovery, which is its arbiter or the supervisor, has ordered it.
type OrderProof struct {
	// Arbiter proves the configuration that has given the order. It is nil for an order of the supervisor.
	Arbiter *Proof
	// EarlyOrder is nil if the order is the Order of that configuration. Otherwise it will be that of its successor.
	EarlyOrder *Order
	// Certificate holds a quorum of that configuration: ClaimReady statements, or ClaimOrder statements for EarlyOrder.
	// It guarantees that a recovery of the arbiter itself inherits the order.
	Certificate *Certificate
	// ThresholdOffset is what the supervisor adds to a majority to get the number of promises.
	ThresholdOffset     int8
	SupervisorSignature identity.Signature
}

// GetArbiterOrder returns the order that o claims for the arbiter. It is nil if o is nil or from the supervisor.
func (o *OrderProof) GetArbiterOrder() *Order {
	if o == nil || o.Arbiter == nil {
		return nil
	}
	return cmp.Or(o.EarlyOrder, o.Arbiter.Config().Order)
}

// MinPromises returns the fewest promises from which a recovery can be safe: 22 of 64. Each further
// promise tolerates one faulty member.
func (c *Config) MinPromises() int { return c.FaultLimit() + 1 }

// MinRecoverySize returns the fewest slots of a successor that survivorCount members of c may form. It
// tolerates as many faulty members as their recovery does: 11 in the 34 slots of 33 survivors.
func (c *Config) MinRecoverySize(survivorCount int) int {
	return max(c.MinPromises(), 3*min(c.FaultLimit(), survivorCount-c.MinPromises())+1)
}

// SignOrder orders the recovery successor, whose predecessors name the supervisor.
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
	var offset int8
	switch order := o.GetArbiterOrder(); {
	case order != nil && order.Strict:
		return predecessor.StrictMajority()
	case order != nil:
		offset = order.ThresholdOffset
	case o != nil:
		offset = o.ThresholdOffset
	}
	return min(max(predecessor.Majority()+int(offset), predecessor.MinPromises()), predecessor.Quorum())
}

// Verify checks that o orders the recovery plan, and comes from the party that the predecessors of plan name. If those
// name nobody, an earlier release may have stored an order of either party.
func (o *OrderProof) Verify(network *Network, plan *Succession) error {
	successor, orderers, order := plan.Config, plan.Orderers(), o.GetArbiterOrder()
	switch {
	case successor.Origin != OriginRecovery:
		return fmt.Errorf("%w: %s is not a recovery", ErrUnproven, successor.Ref)
	case len(orderers.named) > 0 && orderers.IncludesArbiter() != (o.Arbiter != nil):
		return fmt.Errorf("%w: the predecessors of %s name another orderer", ErrUnproven, successor.Ref)
	case o.Arbiter == nil:
		if !network.verifySupervisor(o.buildDomain(), successor.Prefix, successor.Hash(), o.SupervisorSignature) {
			return fmt.Errorf("%w: invalid supervisor signature on the order for %s", ErrUnproven, successor.Ref)
		}
		return nil
	case order == nil || order.SuccessorHash != successor.Hash():
		return fmt.Errorf("%w: %s did not order %s", ErrUnproven, o.Arbiter.Config().Ref, successor.Ref)
	default:
		return o.VerifyArbiter(network, successor.Prefix)
	}
}

// VerifyArbiter checks that the arbiter of prefix has given the result of GetArbiterOrder, which is not nil.
func (o *OrderProof) VerifyArbiter(network *Network, prefix keyspace.Prefix) error {
	arbiter := o.Arbiter.Config()
	if !arbiter.Prefix.Contains(prefix.NextKey()) {
		return fmt.Errorf("%w: %s is not the arbiter of %s", ErrUnproven, arbiter.Ref, prefix)
	}
	if err := o.Arbiter.VerifySignatures(network); err != nil {
		return err
	}
	if o.EarlyOrder != nil {
		return o.Certificate.Verify(arbiter, ClaimOrder, o.EarlyOrder.Hash(), arbiter.Quorum())
	}
	return o.Certificate.Verify(arbiter, ClaimReady, arbiter.Hash(), arbiter.Quorum())
}

// Code implements wire.Value.
func (o *OrderProof) Code(c *wire.Codec) {
	hasArbiter, hasOffset, isEarly := o.Arbiter != nil, o.ThresholdOffset != 0, o.EarlyOrder != nil
	c.Flags(&hasArbiter, &hasOffset, &isEarly)
	if isEarly {
		wire.Ref(c, &o.EarlyOrder)
	}
	if hasArbiter {
		wire.Ref(c, &o.Arbiter)
		wire.Ref(c, &o.Certificate)
		return
	}
	if hasOffset {
		CodeThresholdOffset(c, &o.ThresholdOffset)
	}
	o.SupervisorSignature.Code(c)
}
