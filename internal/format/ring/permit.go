package ring

import (
	"fmt"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/wire"
)

const permitDomain = "pollen recovery permit v1\x00"

// Permit asks the arbiter to order one recovery, without its tests for a partition. It is no order itself, so the
// operator who requests it is no second orderer.
type Permit struct {
	// ThresholdOffset becomes that of the Order.
	ThresholdOffset int8
	Signature       identity.Signature
}

// SignPermit permits the recovery successor.
func SignPermit(supervisorKey *identity.Key, successor *Config, thresholdOffset int) *Permit {
	permit := &Permit{ThresholdOffset: int8(thresholdOffset)}
	permit.Signature = signHash(supervisorKey, permit.buildDomain(), successor.Hash())
	return permit
}

func (p *Permit) buildDomain() string { return permitDomain + string([]byte{byte(p.ThresholdOffset)}) }

// Verify checks that the supervisor has signed p for successor.
func (p *Permit) Verify(network *Network, successor *Config) error {
	if !network.verifySupervisor(p.buildDomain(), successor.Prefix, successor.Hash(), p.Signature) {
		return fmt.Errorf("%w: invalid supervisor signature on the permit for %s", ErrUnproven, successor.Ref)
	}
	return nil
}

// Code implements wire.Value.
func (p *Permit) Code(c *wire.Codec) {
	CodeThresholdOffset(c, &p.ThresholdOffset)
	p.Signature.Code(c)
}
