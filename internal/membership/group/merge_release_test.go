package group_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// withheldMergeRelease withholds and collects the precommits for the merge release of one upper half. It also
// withholds the promises to its recovery, and the pulls that would fetch either.
type withheldMergeRelease struct {
	upper *ring.Proof
	// previous is the predecessor of upper.
	previous *ring.Proof
	config   *ring.Config
	// precommits are those of one round: the first in which a quorum precommits, or else the latest.
	precommits map[int]*ring.Statement
	round      uint64
	isPromised bool
}

func newWithheldMergeRelease(upper *ring.Proof) *withheldMergeRelease {
	config := *upper.Config()
	config.Epoch++
	config.Origin, config.Predecessors = ring.OriginMergeRelease, []ring.Hash{upper.Config().Hash()}
	return &withheldMergeRelease{upper: upper, config: &config, precommits: map[int]*ring.Statement{}}
}

func (h *withheldMergeRelease) isWithheld(m message.Message) bool {
	if vote := cluster.FindStatement(m, ring.ClaimPrecommit); vote != nil && vote.Subject == h.config.Hash() {
		if vote.Round > h.round && len(h.precommits) < h.config.Quorum() {
			h.round = vote.Round
			clear(h.precommits)
		}
		if vote.Round == h.round {
			h.precommits[int(vote.Slot)] = vote
		}
		return true
	}
	if cluster.FindStatement(m, ring.ClaimPromise) != nil {
		h.isPromised = true
		return true
	}
	pull, isPull := m.(*message.Pull)
	return isPull && pull.Ref == h.upper.Config().Ref && (pull.NeedsLock || h.isPromised)
}

// describeDecision returns the yield with the collected precommits.
func (h *withheldMergeRelease) describeDecision() *message.Description {
	certificate := cluster.BuildCertificate(slices.Collect(maps.Values(h.precommits)))
	return &message.Description{
		Succession: ring.Succession{Config: h.config, Predecessors: []*ring.Config{h.upper.Config()}},
		Proof:      h.upper.Extend(ring.Step{Config: h.config, Certificate: certificate}),
	}
}

// withholdMergeRelease runs until the range 01* votes for its merge release, and stops the supervisor. From then on it
// withholds what withheldMergeRelease does, and the messages that satisfy isAlsoWithheld.
func (n *testNetwork) withholdMergeRelease(isAlsoWithheld func(message.Message) bool) (withheld *withheldMergeRelease) {
	proofs := map[ring.Ref]*ring.Proof{}
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		for _, proof := range peer.Groups.Proofs() {
			proofs[proof.Config().Ref] = proof
			vote, isUpper := cluster.FindStatement(m, ring.ClaimPrecommit), proof.Config().Prefix == keyspace.Prefix{}.Extend(1, 2)
			if withheld == nil && vote != nil && isUpper && vote.Subject == newWithheldMergeRelease(proof).config.Hash() {
				previous := proof.Config().Ref
				previous.Epoch--
				withheld = newWithheldMergeRelease(proof)
				withheld.previous = proofs[previous]
				n.SupervisorHost.Kill()
			}
		}
		return withheld != nil && (withheld.isWithheld(m) || isAlsoWithheld(m))
	}
	require.True(n.T, n.RunUntil(20*time.Minute, func() bool { return withheld != nil }))
	return withheld
}

// sendConfirmedRelease shows the lower half a release that the members confirm although they have promised, as colluders would.
func (n *testNetwork) sendConfirmedRelease(withheld *withheldMergeRelease) {
	upper, lowerKey := withheld.upper.Config(), withheld.config.Prefix.Sibling().FirstKey()
	confirmations := n.SignAsMembers(upper, ring.Claim{Kind: ring.ClaimMergeRelease, Subject: withheld.config.Hash()})
	n.SendToRange(lowerKey, withheld.describeDecision())
	n.RunFor(time.Second)
	n.SendToRange(lowerKey, &message.Update{Tag: message.NewTag(upper.Hash()), Statements: confirmations})
	n.RunFor(10 * time.Second)
}

func (n *testNetwork) requireServiceAfterWithholding() {
	n.IsWithheld = nil
	n.RunFor(5 * time.Minute)
	n.ServeFor(time.Second)
}

// Four groups of 7 are too many for 14 peers, so the supervisor orders merges in these tests.

func TestMergeReleaseRevealedDuringTheRecoveryOfTheUpperHalfDoesNotFreezeTheLowerHalf(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 14, 7, 2, cluster.ShortenLists)
	withheld := n.withholdMergeRelease(func(message.Message) bool { return false })
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return withheld.isPromised }))
	n.RunFor(20 * time.Second)
	require.NoError(t, withheld.describeDecision().Proof.Verify(n.Parameters))
	n.SendToRange(withheld.config.Prefix.Sibling().FirstKey(), withheld.describeDecision())
	n.RunFor(10 * time.Second)
	n.requireServiceAfterWithholding()
}

func TestOrderThatTheUpperHalfNeverFetchedDoesNotBlockTheMerge(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 14, 7, 2, cluster.ShortenLists)
	var request *message.OrderRequest
	withheld := n.withholdMergeRelease(func(m message.Message) bool {
		orderRequest, isRequest := m.(*message.OrderRequest)
		if isRequest {
			request = orderRequest
		}
		return isRequest
	})
	require.True(t, n.RunUntil(20*time.Minute, func() bool { return request != nil }))
	n.SendToRange(withheld.config.Prefix.NextKey(), request)
	n.RunFor(20 * time.Second)
	n.SendToRange(withheld.config.Prefix.FirstKey(), withheld.describeDecision())
	n.RunFor(10 * time.Second)
	n.requireServiceAfterWithholding()
}

func TestLowerHalfGivesUpAMergeWithAnUpperHalfThatWasRecovered(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 14, 7, 2, cluster.ShortenLists)
	withheld := n.withholdMergeRelease(func(message.Message) bool { return false })
	require.True(t, n.RunUntil(5*time.Minute, func() bool { return withheld.isPromised }))
	n.RunFor(20 * time.Second)
	n.sendConfirmedRelease(withheld)
	require.True(t, slices.ContainsFunc(n.Peers, func(peer *testPeer) bool {
		return slices.ContainsFunc(peer.Groups.Statuses(), func(status group.Status) bool { return status.Config.Prefix == withheld.config.Prefix.Parent() })
	}), "the lower half has not decided the merge")
	n.requireServiceAfterWithholding()
}

func TestOutdatedOrderThatArrivesDuringTheMergeReleaseDoesNotFreezeTheUpperHalf(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 14, 7, 2, cluster.ShortenLists)
	withheld := n.withholdMergeRelease(func(message.Message) bool { return false })
	// The previous epoch requested this recovery during its handoff, and the request was delayed.
	previous, upper, successor := withheld.previous.Config(), withheld.upper.Config(), *withheld.config
	successor.Origin, successor.Generation, successor.Predecessors = ring.OriginRecovery, upper.Generation+1, []ring.Hash{previous.Hash(), upper.Hash()}
	plan := ring.Succession{Config: &successor, Predecessors: []*ring.Config{previous, upper}}
	reports := cluster.BuildCertificate(n.SignAsMembers(previous, ring.Claim{Kind: ring.ClaimStall, Subject: successor.Hash()}))
	n.SendToRange(upper.Prefix.NextKey(), &message.OrderRequest{RecoveryRequest: ring.RecoveryRequest{Succession: plan, Stalled: withheld.previous, Reports: reports}})
	n.RunFor(5 * time.Second)
	for _, peer := range n.Peers {
		for _, arbiter := range peer.Groups.Proofs() {
			if config := arbiter.Config(); config.Order != nil {
				ready := cluster.BuildCertificate(n.SignAsMembers(config, ring.Claim{Kind: ring.ClaimReady, Subject: config.Hash()}))
				n.SendToRange(upper.Prefix.FirstKey(), &message.Description{Succession: plan, Order: &ring.OrderProof{Arbiter: arbiter, Certificate: ready}})
			}
		}
	}
	n.RunFor(time.Second)
	n.SendToRange(upper.Prefix.FirstKey(), withheld.describeDecision())
	n.requireServiceAfterWithholding()
}
