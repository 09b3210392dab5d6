package ring

import (
	"fmt"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// MaxProofSteps limits the steps of a Proof.
	MaxProofSteps = 64
	// MaxProofSize is the encoded size at which a proof takes no further step. Such a group waits
	// for a countersignature, because a longer proof would not fit a message.
	MaxProofSize = 56 << 10
	// MaxProofNesting limits Proof.CountNesting, so that each message and state that holds a proof can be decoded.
	MaxProofNesting = 12

	countersignDomain = "pollen countersignature v1\x00"
)

// Proof shows that a configuration was decided: a configuration that the supervisor
// countersigned, then steps that are each certified by the configuration before them.
// It is immutable once shared.
type Proof struct {
	Base      *Config
	Signature identity.Signature
	Steps     []Step
}

// Step certifies Config. Exactly one of Certificate and Recovery is set.
type Step struct {
	Config *Config
	// Certificate holds a quorum of the previous configuration in the proof: precommits for
	// Config, or ClaimReady statements, which can skip epochs.
	Certificate *Certificate
	Recovery    *RecoveryProof
}

// RecoveryProof shows that a recovery was ordered and that the survivors promised to it.
type RecoveryProof struct {
	Order OrderProof
	// Promises has one entry for each predecessor, in order.
	Promises []Promises
}

// Promises holds the ClaimPromise certificate of one predecessor.
type Promises struct {
	Config      *Config
	Certificate *Certificate
}

// Countersign returns the shortest proof of config.
func Countersign(supervisorKey *identity.Key, config *Config) *Proof {
	return &Proof{Base: config, Signature: signHash(supervisorKey, countersignDomain, config.Hash())}
}

// Config returns the configuration that p proves.
func (p *Proof) Config() *Config {
	if len(p.Steps) == 0 {
		return p.Base
	}
	return p.Steps[len(p.Steps)-1].Config
}

// CountNesting returns the depth to which the recoveries in p hold the proofs of their arbiters.
func (p *Proof) CountNesting() (depth int) {
	for _, step := range p.Steps {
		if step.Recovery != nil && step.Recovery.Order.Arbiter != nil {
			depth = max(depth, 1+step.Recovery.Order.Arbiter.CountNesting())
		}
	}
	return depth
}

// Truncate returns the proof made of the first stepCount steps of p.
func (p *Proof) Truncate(stepCount int) *Proof {
	return &Proof{p.Base, p.Signature, p.Steps[:stepCount]}
}

// Extend returns p followed by step.
func (p *Proof) Extend(step Step) *Proof {
	return &Proof{p.Base, p.Signature, append(slices.Clip(p.Steps), step)}
}

// Verify checks the signatures of p, and that the resets of network let its configuration serve.
func (p *Proof) Verify(network *Network) error {
	if err := network.CheckValidity(p.Config().Ref); err != nil {
		return err
	}
	return p.VerifySignatures(network)
}

// VerifySignatures checks that the configuration of p was decided, even if a reset has replaced it since.
func (p *Proof) VerifySignatures(network *Network) error {
	if p.Base.NetworkID != network.ID || !network.verifySupervisor(countersignDomain, p.Base.Prefix, p.Base.Hash(), p.Signature) {
		return fmt.Errorf("%w: %s is not countersigned in this network", ErrUnproven, p.Base.Ref)
	}
	previous := p.Base
	for _, step := range p.Steps {
		if err := step.verify(network, previous); err != nil {
			return err
		}
		previous = step.Config
	}
	return nil
}

// FindLastCertified returns the last configuration of p whose members are as trustworthy as those of its base, without
// regard to supervisor signatures. An honest member promises only to an order that it has verified, so MinPromises
// promises show that a recovery was ordered, though not that it took effect.
func (p *Proof) FindLastCertified(network *Network) *Config {
	previous := p.Base
	for _, step := range p.Steps {
		isPromised := func(promises Promises) bool {
			return promises.Certificate.Verify(previous, ClaimPromise, step.Config.Hash(), previous.MinPromises()) == nil
		}
		if step.verify(network, previous) != nil && (step.Recovery == nil || !slices.ContainsFunc(step.Recovery.Promises, isPromised)) {
			break
		}
		previous = step.Config
	}
	return previous
}

func (s *Step) verify(network *Network, previous *Config) error {
	switch {
	case s.Config.NetworkID != network.ID || !s.Config.Supersedes(previous.Ref):
		return fmt.Errorf("%w: %s does not supersede %s", ErrUnproven, s.Config.Ref, previous.Ref)
	case network.Resets.separates(previous.Ref, s.Config.Ref):
		return fmt.Errorf("%w: a reset lies between %s and %s", ErrUnproven, previous.Ref, s.Config.Ref)
	case s.Recovery != nil:
		return s.Recovery.verify(network, previous, s.Config)
	case s.Certificate != nil && s.Certificate.Kind == ClaimReady:
		return s.Certificate.Verify(previous, ClaimReady, s.Config.Hash(), previous.Quorum())
	default:
		return s.Certificate.Verify(previous, ClaimPrecommit, s.Config.DecisionHash(), previous.Quorum())
	}
}

func (r *RecoveryProof) verify(network *Network, previous, successor *Config) error {
	if len(r.Promises) != len(successor.Predecessors) || !slices.Contains(successor.Predecessors, previous.Hash()) {
		return fmt.Errorf("%w: recovery %s does not match its predecessors", ErrUnproven, successor.Ref)
	}
	plan := &Succession{Config: successor}
	for index, promises := range r.Promises {
		plan.Predecessors = append(plan.Predecessors, promises.Config)
		if promises.Config.Hash() != successor.Predecessors[index] {
			return fmt.Errorf("%w: %s is not a predecessor of %s", ErrUnproven, promises.Config.Ref, successor.Ref)
		}
		threshold := r.Order.Threshold(promises.Config)
		if err := promises.Certificate.Verify(promises.Config, ClaimPromise, successor.Hash(), threshold); err != nil {
			return err
		}
	}
	return r.Order.Verify(network, plan)
}

// Code implements wire.Value.
func (p *Proof) Code(c *wire.Codec) { p.CodeDelta(c, nil) }

// CodeDelta codes p without the members of its base that hold the same slot in known.
func (p *Proof) CodeDelta(c *wire.Codec, known []Member) {
	codeConfig := func(config **Config) {
		codeConfigDelta(c, config, known)
		known = (*config).Members
	}
	codeConfig(&p.Base)
	p.Signature.Code(c)
	wire.SliceFunc(c, &p.Steps, MaxProofSteps, func(c *wire.Codec, step *Step) {
		codeConfig(&step.Config)
		wire.Optional(c, &step.Certificate)
		wire.Optional(c, &step.Recovery)
	})
}

// Code implements wire.Value.
func (r *RecoveryProof) Code(c *wire.Codec) {
	r.Order.Code(c)
	wire.SliceFunc(c, &r.Promises, MaxPredecessors, func(c *wire.Codec, promises *Promises) {
		wire.Ref(c, &promises.Config)
		wire.Ref(c, &promises.Certificate)
	})
}
