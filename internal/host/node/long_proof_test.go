package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// sendLongestProof gives the group of config a successor whose proof is as long as after a supervisor outage of many hours.
func (n *testNetwork) sendLongestProof(config *ring.Config) *ring.Config {
	former := *config
	former.Members = cluster.ToMembers(n.ListSparePeers(config)[:config.Size()])
	current := n.SendDecision(config, func(next *ring.Config) { next.Epoch += 2 * ring.MaxProofSteps })
	n.RunFor(time.Minute)
	proof := ring.Countersign(cluster.SupervisorKey, &former)
	extendProof := func(next *ring.Config) {
		claim := ring.Claim{Kind: ring.ClaimPrecommit, Round: 1, Subject: next.Hash()}
		proof = proof.Extend(ring.Step{Config: next, Certificate: cluster.BuildCertificate(n.SignAsMembers(proof.Config(), claim))})
	}
	buildNext := func() *ring.Config {
		next := *proof.Config()
		next.Origin, next.Epoch, next.Predecessors = ring.OriginChange, next.Epoch+1, []ring.Hash{proof.Config().Hash()}
		return &next
	}
	for len(proof.Steps) < ring.MaxProofSteps-3 {
		extendProof(buildNext())
	}
	// The last step skips current. Members would replace the steps before that by their own short proof.
	last := *current
	last.Epoch, last.Predecessors = current.Epoch+1, []ring.Hash{current.Hash()}
	skipping := ring.Claim{Kind: ring.ClaimReady, Subject: last.Hash()}
	proof = proof.Extend(ring.Step{Config: &last, Certificate: cluster.BuildCertificate(n.SignAsMembers(proof.Config(), skipping))})
	require.NoError(n.T, proof.Verify(n.Parameters))
	n.SendToRange(config.Prefix.FirstKey(), &message.Description{Succession: ring.Succession{Config: proof.Config(), Predecessors: []*ring.Config{current}}, Proof: proof})
	return n.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].Ref == proof.Config().Ref })[0]
}

// orderRecoveryBeyondProofLimit orders three recoveries in a supervisor outage, and returns the last. The proof has room for two.
func orderRecoveryBeyondProofLimit(t *testing.T) (*testNetwork, *ring.Config) {
	n := startNetwork(t, 30, 7, 0, cluster.DisableResizes, cluster.DisableRotation)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	config := n.WaitUntilHealthy(time.Second)[0]
	spares := n.ListSparePeers(config)[config.Size():]
	config = n.sendLongestProof(config)
	for newcomers := range slices.Chunk(spares[:9], 3) {
		require.Equal(t, config.Ref, n.WaitUntilHealthy(time.Second)[0].Ref)
		plan := cluster.BuildRecovery(config)
		plan.Config.Members = slices.Concat(config.Members[3:], cluster.ToMembers(newcomers))
		n.SendOrder(plan)
		n.RunFor(2 * time.Minute)
		config = plan.Config
	}
	return n, config
}

func TestKnownBugRecoveryWithAFullProofNeedsTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	n, _ := orderRecoveryBeyondProofLimit(t)
	n.expectUnreadable(func() {
		n.RestartSupervisor()
		n.WaitUntilHealthy(10 * time.Minute)
		n.RequireAllSaved()
	})
}

func TestRecoveryWaitsForACountersignatureIfItsProofWouldBeTooLong(t *testing.T) {
	slowtest.Skip(t)
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			n, config := orderRecoveryBeyondProofLimit(t)
			if members := n.ListMembers(config); restarts {
				cluster.CrashPeers(members)
				n.RestartPeers(members)
			}
			n.RestartSupervisor()
			require.GreaterOrEqual(t, n.WaitUntilHealthy(10 * time.Minute)[0].Generation, config.Generation)
			n.RequireAllSaved()
		})
	}
}
