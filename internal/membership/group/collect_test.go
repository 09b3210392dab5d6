package group_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const allToAllCount = ring.MaxGroupSize * ring.MaxGroupSize

// replaceLastMembers crashes enough members in the last slots for an epoch, and returns the next healthy configuration.
func (n *testNetwork) replaceLastMembers(config *ring.Config, timeout time.Duration) *ring.Config {
	for _, peer := range n.ListMembers(config) {
		if config.FindSlot(peer.Transport.Self()) >= config.Size()-max(1, config.Size()/ring.ListsPerTerm) {
			cluster.CrashPeers([]*testPeer{peer})
		}
	}
	return n.WaitUntilHealthy(timeout)[0]
}

func TestEpochCostsFewerUpdatesThanOneAllToAllExchange(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 70, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config, previousCount := n.WaitUntilHealthy(time.Second)[0], n.CountDatagrams("update")
	require.Equal(t, config.Epoch+1, n.replaceLastMembers(config, 2*time.Minute).Epoch)
	require.Less(t, n.CountDatagrams("update")-previousCount, allToAllCount)
}

func TestFailedRoundsCostFewUpdates(t *testing.T) {
	slowtest.Skip(t)
	const failedRoundCount = 4
	n := startNetwork(t, 70, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config, previousCount := n.WaitUntilHealthy(time.Second)[0], n.CountDatagrams("update")
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		vote := cluster.FindStatement(m, ring.ClaimPrevote)
		return vote != nil && vote.Round <= failedRoundCount
	}
	require.Zero(t, n.replaceLastMembers(config, 2*time.Minute).Generation)
	require.Less(t, n.CountDatagrams("update")-previousCount, 2*allToAllCount)
}

func TestEpochCompletesWhenAllMonitorsWithholdVotes(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 70, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Second)[0]
	// The monitors send their own reports and proposals, and no other statement.
	n.IsWithheld = func(peer *testPeer, m message.Message) bool {
		update, isUpdate := m.(*message.Update)
		slot := config.FindSlot(peer.Transport.Self())
		if !isUpdate || len(update.Statements)+len(update.Certificates) == 0 || update.Proposal != nil || slot < 0 || !config.Monitors().Has(slot) {
			return false
		}
		return len(update.Statements) != 1 || update.Statements[0].Kind != ring.ClaimReport || int(update.Statements[0].Slot) != slot
	}
	previousCount := n.CountDatagrams("update")
	require.Zero(t, n.replaceLastMembers(config, 2*time.Minute).Generation, "the group needed a recovery")
	require.Less(t, n.CountDatagrams("update")-previousCount, 3*allToAllCount, "six kinds of statement")
	n.RequireAllSaved()
	n.WriteAll()
}
