package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
)

// hiddenYield withholds the precommits for the yield of one upper half, and collects them.
type hiddenYield struct {
	upper      *ring.Proof
	config     *ring.Config
	precommits map[uint64]map[uint8]*ring.Statement
	isPromised bool
}

func newHiddenYield(upper *ring.Proof) *hiddenYield {
	config := *upper.Config()
	config.Epoch++
	config.Origin, config.Predecessors = ring.OriginYield, []ring.Hash{upper.Config().Hash()}
	return &hiddenYield{upper: upper, config: &config, precommits: map[uint64]map[uint8]*ring.Statement{}}
}

func (h *hiddenYield) isWithheld(_ *testPeer, m message.Message) bool {
	tag := message.NewTag(h.upper.Config().Hash())
	switch m := m.(type) {
	case *message.Pull:
		return m.Tag == tag && m.NeedsLock
	case *message.Update:
		if m.Tag != tag || len(m.Statements) == 0 || m.Statements[0].Kind != ring.ClaimPrecommit {
			return false
		}
		vote := m.Statements[0]
		if h.precommits[vote.Round] == nil {
			h.precommits[vote.Round] = map[uint8]*ring.Statement{}
		}
		h.precommits[vote.Round][vote.Slot] = vote
		return true
	default:
		return false
	}
}

// describeDecision returns the yield with the precommits of round 1.
func (h *hiddenYield) describeDecision() *message.Description {
	certificate := &ring.Certificate{}
	for slot := range h.config.AllSlots().All() {
		if vote := h.precommits[1][uint8(slot)]; vote != nil {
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
			if hidden == nil && proof.Config().Prefix == lowerPrefix.Sibling() && isPrecommitFor(m, newHiddenYield(proof).config) {
				hidden = newHiddenYield(proof)
				n.supervisorHost.Kill()
			}
		}
		if update, isUpdate := m.(*message.Update); isUpdate && hidden != nil && len(update.Statements) > 0 && update.Statements[0].Kind == ring.ClaimPromise {
			hidden.isPromised = true
		}
		return hidden != nil && hidden.isWithheld(peer, m)
	}
	require.True(t, n.RunUntil(20*time.Minute, func() bool { return hidden != nil && hidden.isPromised }))
	decision, lower := hidden.describeDecision(), n.findActiveProof(lowerPrefix).Config()
	require.NoError(t, decision.Proof.Verify(n.parameters))
	require.True(t, lower.Absorbing)
	for slot := range lower.Members {
		n.client.Transport.Send(lower.Contact(slot), decision)
	}
	n.RunFor(5 * time.Minute)
	n.serveFor(time.Second)
}

func isPrecommitFor(m message.Message, config *ring.Config) bool {
	update, isUpdate := m.(*message.Update)
	return isUpdate && len(update.Statements) > 0 && update.Statements[0].Kind == ring.ClaimPrecommit && update.Statements[0].Subject == config.Hash()
}
