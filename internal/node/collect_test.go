package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const allToAllCount = ring.MaxGroupSize * ring.MaxGroupSize

// withholder applies testNetwork.isWithheld to one peer.
type withholder struct {
	rpc.Transport
	network *testNetwork
	peer    *testPeer
}

func (w withholder) Send(to ring.Contact, m message.Message) {
	if w.network.isWithheld == nil || !w.network.isWithheld(w.peer, m) {
		w.Transport.Send(to, m)
	}
}

func (w withholder) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if n := w.network; n.isWithheld != nil && n.isWithheld(w.peer, m) || n.isCallDropped != nil && n.isCallDropped(w.peer, to, m) {
		return func() {}
	}
	if w.network.isCallOverloaded != nil && w.network.isCallOverloaded(m) {
		return w.peer.host.After(0, func() { onReply(nil, rpc.ErrOverloaded) })
	}
	if _, isPuzzleRequest := m.(*message.PuzzleRequest); isPuzzleRequest && w.network.isPuzzleRequestMocked && !options.IsAddressFixed {
		return w.peer.host.After(0, func() { onReply(&message.PuzzleReply{MayBeReplaced: true}, nil) })
	}
	return w.Transport.Call(to, m, options, onReply)
}

// replaceLastMembers crashes enough members in the last slots for an epoch, and returns the next healthy configuration.
func (n *testNetwork) replaceLastMembers(config *ring.Config, timeout time.Duration) *ring.Config {
	for _, peer := range n.listMembers(config) {
		if config.FindSlot(peer.Transport.Self()) >= config.Size()-max(1, config.Size()/ring.ListsPerTerm) {
			crashPeers([]*testPeer{peer})
		}
	}
	return n.waitUntilHealthy(timeout)[0]
}

func TestEpochCostsFewerUpdatesThanOneAllToAllExchange(t *testing.T) {
	n := startNetwork(t, 70, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config, previousCount := n.waitUntilHealthy(time.Second)[0], n.countDatagrams("update")
	require.Equal(t, config.Epoch+1, n.replaceLastMembers(config, 2*time.Minute).Epoch)
	require.Less(t, n.countDatagrams("update")-previousCount, allToAllCount)
}

func TestFailedRoundsCostFewUpdates(t *testing.T) {
	const failedRoundCount = 4
	n := startNetwork(t, 70, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config, previousCount := n.waitUntilHealthy(time.Second)[0], n.countDatagrams("update")
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		vote := findStatement(m, ring.ClaimPrevote)
		return vote != nil && vote.Round <= failedRoundCount
	}
	require.Zero(t, n.replaceLastMembers(config, 2*time.Minute).Generation)
	require.Less(t, n.countDatagrams("update")-previousCount, 2*allToAllCount)
}

func TestEpochCompletesWhenAllMonitorsWithholdVotes(t *testing.T) {
	n := startNetwork(t, 70, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	// The monitors send their own reports and proposals, and no other statement.
	n.isWithheld = func(peer *testPeer, m message.Message) bool {
		update, isUpdate := m.(*message.Update)
		slot := config.FindSlot(peer.Transport.Self())
		if !isUpdate || len(update.Statements)+len(update.Certificates) == 0 || update.Proposal != nil || slot < 0 || !config.Monitors().Has(slot) {
			return false
		}
		return len(update.Statements) != 1 || update.Statements[0].Kind != ring.ClaimReport || int(update.Statements[0].Slot) != slot
	}
	previousCount := n.countDatagrams("update")
	require.Zero(t, n.replaceLastMembers(config, 2*time.Minute).Generation, "the group needed a recovery")
	require.Less(t, n.countDatagrams("update")-previousCount, 3*allToAllCount, "six kinds of statement")
	n.requireAllSaved()
	n.writeAll()
}
