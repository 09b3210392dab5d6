package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// hiddenYield withholds and collects the precommits for the yield of one upper half. It also
// withholds the promises to its recovery, and the pulls that would fetch either.
type hiddenYield struct {
	upper      *ring.Proof
	config     *ring.Config
	precommits map[int]*ring.Statement
	isPromised bool
}

func newHiddenYield(upper *ring.Proof) *hiddenYield {
	config := *upper.Config()
	config.Epoch++
	config.Origin, config.Predecessors = ring.OriginYield, []ring.Hash{upper.Config().Hash()}
	return &hiddenYield{upper: upper, config: &config, precommits: map[int]*ring.Statement{}}
}

// findStatement returns the first statement of m, if m is an update and that has the given kind.
func findStatement(m message.Message, kind ring.ClaimKind) *ring.Statement {
	if update, isUpdate := m.(*message.Update); isUpdate && len(update.Statements) > 0 && update.Statements[0].Kind == kind {
		return update.Statements[0]
	}
	return nil
}

func (h *hiddenYield) isWithheld(m message.Message) bool {
	if vote := findStatement(m, ring.ClaimPrecommit); vote != nil && vote.Subject == h.config.Hash() {
		if vote.Round == 1 {
			h.precommits[int(vote.Slot)] = vote
		}
		return true
	}
	if findStatement(m, ring.ClaimPromise) != nil {
		h.isPromised = true
		return true
	}
	pull, isPull := m.(*message.Pull)
	return isPull && pull.Ref == h.upper.Config().Ref && (pull.NeedsLock || h.isPromised)
}

// describeDecision returns the yield with the precommits of round 1.
func (h *hiddenYield) describeDecision() *message.Description {
	certificate := &ring.Certificate{}
	for slot := range h.config.AllSlots().All() {
		if vote := h.precommits[slot]; vote != nil {
			certificate.Claim, certificate.Signers = vote.Claim, certificate.Signers.With(slot)
			certificate.Signatures = append(certificate.Signatures, vote.Signature)
		}
	}
	return &message.Description{
		Succession: ring.Succession{Config: h.config, Predecessors: []*ring.Config{h.upper.Config()}},
		Proof:      h.upper.Extend(ring.Step{Config: h.config, Certificate: certificate}),
	}
}

func (n *testNetwork) findActiveProof(prefix keyspace.Prefix) *ring.Proof {
	for _, peer := range n.peers {
		for _, proof := range peer.Groups.Proofs() {
			if proof.Config().Prefix == prefix {
				return proof
			}
		}
	}
	return nil
}

func TestYieldRevealedDuringTheRecoveryOfTheUpperHalfDoesNotFreezeTheLowerHalf(t *testing.T) {
	// Four groups of 7 are too many for 14 peers, so the supervisor orders merges.
	n := startNetwork(t, 14, 7, 2, shortenLists)
	lowerPrefix := keyspace.Prefix{}.Extend(0, 2)
	var hidden *hiddenYield
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		for _, proof := range peer.Groups.Proofs() {
			vote := findStatement(m, ring.ClaimPrecommit)
			if hidden == nil && vote != nil && proof.Config().Prefix == lowerPrefix.Sibling() && vote.Subject == newHiddenYield(proof).config.Hash() {
				hidden = newHiddenYield(proof)
				n.supervisorHost.Kill()
			}
		}
		return hidden != nil && hidden.isWithheld(m)
	}
	require.True(t, n.RunUntil(20*time.Minute, func() bool { return hidden != nil && hidden.isPromised }))
	n.RunFor(20 * time.Second)
	decision, lower := hidden.describeDecision(), n.findActiveProof(lowerPrefix).Config()
	require.NoError(t, decision.Proof.Verify(n.parameters))
	require.True(t, lower.Absorbing)
	for slot := range lower.Members {
		n.client.Transport.Send(lower.Contact(slot), decision)
	}
	n.RunFor(10 * time.Second)
	n.isWithheld = nil
	n.RunFor(5 * time.Minute)
	n.serveFor(time.Second)
}
