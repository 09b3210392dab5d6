package group

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/membership/agreement"
	"pollen.example/pollen/internal/membership/gossip"
)

// view holds the facts about one configuration: a membership of the local peer, or a
// predecessor or successor of one.
type view struct {
	config *ring.Config
	hash   ring.Hash
	tag    message.Tag
	// proof is nil if the configuration is known only by a hash link or a recovery order.
	proof          *ring.Proof
	order          *ring.OrderProof
	signatureCheck signatureCheck
	// routedProof is the proof that the router has received.
	routedProof *ring.Proof
	// predecessors is empty until all of them are known.
	predecessors []*view
	pool         gossip.Pool
	activation   []*ring.Certificate
	// switchAt is when reads move here from the predecessors. It is zero until a quorum is ready.
	switchAt time.Duration
	// observed holds only the highest known lock, and only while needsLockOfOthers.
	observed agreement.State
	// member is nil unless the local peer holds a slot.
	member *membership
}

// internView returns the one view of config.
func (g *Manager) internView(config *ring.Config) *view {
	hash := config.Hash()
	tag := message.NewTag(hash)
	if v := g.views[tag]; v != nil && v.hash == hash {
		return v
	}
	g.views[tag] = &view{config: config, hash: hash, tag: tag}
	return g.views[tag]
}

// internDescription merges a verified description into its view.
func (g *Manager) internDescription(description *message.Description) *view {
	v := g.internView(description.Config)
	if proof := description.Proof; proof != nil {
		proof = g.rebaseProof(v, proof)
		if v.isBetterProof(proof, g.network) {
			v.proof = proof
		}
		if stepCount := len(proof.Steps); stepCount > 0 && proof.Steps[stepCount-1].Recovery != nil {
			v.order = &proof.Steps[stepCount-1].Recovery.Order
		}
	}
	if !v.isComplete() && description.IsComplete() {
		for _, predecessor := range description.Predecessors {
			v.predecessors = append(v.predecessors, g.internView(predecessor))
		}
	}
	if description.Order != nil && v.isBetterOrder(description.Order, g.network) {
		v.order = description.Order
	}
	return v
}

// isBetterOrder reports whether the valid order of the recovery v needs fewer promises than the present one, as after the
// operator's command. While v is unproven, it is also better if it is shorter, or if the present one is revoked.
func (v *view) isBetterOrder(order *ring.OrderProof, network *ring.Network) bool {
	if v.order == nil {
		return true
	}
	if difference := v.sumThresholds(order) - v.sumThresholds(v.order); difference != 0 || v.proof != nil {
		return difference < 0 || v.hasRevokedOrder(network)
	}
	return len(wire.Encode(order)) < len(wire.Encode(v.order)) || v.hasRevokedOrder(network)
}

// hasRevokedOrder reports whether the recovery v is unproven, and its order is no longer valid.
func (v *view) hasRevokedOrder(network *ring.Network) bool {
	return v.proof == nil && v.order.Verify(network, &v.describe().Succession) != nil
}

// sumThresholds ranks the orders of the recovery v. Two can differ only in a predecessor, if that is larger than v.
func (v *view) sumThresholds(order *ring.OrderProof) int {
	sum := order.Threshold(v.config)
	for _, predecessor := range v.predecessors {
		sum += order.Threshold(predecessor.config)
	}
	return sum
}

// collectViews forgets the views that no membership or learner refers to.
func (g *Manager) collectViews() {
	var roots []*view
	for _, m := range g.memberships {
		roots = append(append(roots, m.view), m.listRelatedViews()...)
	}
	for source := range g.learners.ListSources() {
		roots = append(roots, g.views[source.Tag])
	}
	clear(g.views)
	for _, root := range roots {
		g.views[root.tag] = root
		for _, predecessor := range root.predecessors {
			g.views[predecessor.tag] = predecessor
			if !slices.Contains(roots, predecessor) {
				predecessor.predecessors = nil
			}
		}
	}
}

func (v *view) isComplete() bool { return len(v.predecessors) == len(v.config.Predecessors) }

func (v *view) succeeds(other *view) bool { return slices.Contains(v.config.Predecessors, other.hash) }

func listConfigs(views []*view) (configs []*ring.Config) {
	for _, v := range views {
		configs = append(configs, v.config)
	}
	return configs
}

func (v *view) describe() *message.Description {
	description := &message.Description{
		Succession: ring.Succession{Config: v.config, Predecessors: listConfigs(v.predecessors)},
		Proof:      v.proof,
	}
	if v.proof == nil || len(v.proof.Steps) == 0 {
		description.Order = v.order
	}
	return description
}

func (v *view) buildReadyClaim() ring.Claim {
	return ring.Claim{Kind: ring.ClaimReady, Subject: v.hash}
}

// certifyReady returns a quorum of ClaimReady statements, or nil.
func (v *view) certifyReady() *ring.Certificate {
	return v.pool.Certify(v.buildReadyClaim(), v.config.Quorum())
}

// isActive reports whether the configuration may accept writes and decide a successor: a
// quorum is ready, and no predecessor can answer a read any more. A recovered one accepts writes earlier.
func (v *view) isActive() bool { return len(v.config.Predecessors) == 0 || v.activation != nil }

// updateActivation activates v if the pools hold the evidence.
func (v *view) updateActivation() {
	if v.isActive() || !v.isComplete() || v.proof == nil {
		return
	}
	var certificates []*ring.Certificate
	if v.config.Origin == ring.OriginRecovery {
		certificates = append(certificates, v.certifyReady())
	} else {
		for _, predecessor := range v.predecessors {
			retired := predecessor.pool.Certify(ring.Claim{Kind: ring.ClaimRetire}, predecessor.config.Quorum())
			certificates = append(certificates, retired)
		}
	}
	if !slices.Contains(certificates, nil) {
		v.markActive(certificates)
	}
}

// acceptActivation activates v if certificates are valid.
func (v *view) acceptActivation(certificates []*ring.Certificate) {
	if !v.isActive() && v.proof != nil && len(certificates) > 0 && v.describe().IsActivatedBy(certificates) {
		v.markActive(certificates)
	}
}

// shortenProof replaces the last steps of the proof by one, if the ready members include a
// quorum of an earlier configuration in it. It reports whether the proof changed.
func (v *view) shortenProof() bool {
	for stepCount := range len(v.proof.Steps) - 1 {
		earlier := v.proof.Truncate(stepCount)
		var signers gossip.Pool
		for statement := range v.pool.All(ring.ClaimReady) {
			if slot := earlier.Config().FindSlot(v.config.Members[statement.Slot].ID); slot >= 0 {
				signers.Add(&ring.Statement{Claim: statement.Claim, Slot: uint8(slot), Signature: statement.Signature})
			}
		}
		certificate := signers.Certify(v.buildReadyClaim(), earlier.Config().Quorum())
		if certificate != nil && v.config.Supersedes(earlier.Config().Ref) {
			v.proof = earlier.Extend(ring.Step{Config: v.config, Certificate: certificate})
			return true
		}
	}
	return false
}
