package node_test

import (
	"cmp"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestFailuresShareAnEpoch(t *testing.T) {
	const groupSize = 3 * ring.ListsPerTerm
	n := startNetwork(t, groupSize+12, groupSize, 0)
	// The first list comes at a random time, and would end the batch early. The next one is an interval away.
	config := n.waitUntilHealthy(2*n.parameters.Timing.ListInterval, func(configs []*ring.Config) bool { return configs[0].Epoch > 1 })[0]
	requireOneEpoch := func(timeout time.Duration, reason string) {
		next := n.waitUntilHealthy(timeout)[0]
		require.Equal(t, config.Epoch+1, next.Epoch, reason)
		config = next
	}
	for _, peer := range n.listMembers(config)[:3] {
		n.RunFor(90 * time.Second)
		crashPeers([]*testPeer{peer})
	}
	requireOneEpoch(time.Minute, "a full batch")

	n.stopPeers(n.listMembers(config)[:2])
	requireOneEpoch(n.parameters.Timing.ListInterval, "the next list")
	require.WithinDuration(t, n.WallTime(), time.UnixMilli(int64(config.ListNumber)), time.Minute, "the time of the list")

	n.supervisorHost.Kill()
	crashPeers(n.listMembers(config)[:1])
	requireOneEpoch(16*time.Minute, "the longest wait")
	n.requireAllSaved()
}

func TestMembersKeepTheirSlotsThroughAShortSharedOutage(t *testing.T) {
	const groupSize = 2 * ring.ListsPerTerm
	n := startNetwork(t, groupSize+8, groupSize, 0)
	n.RunFor(time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	victims := n.listMembers(config)[:4]
	for _, peer := range victims {
		peer.host.Pause()
	}
	n.RunFor(45 * time.Second)
	for _, peer := range victims {
		peer.host.Resume()
	}
	n.RunFor(time.Minute)
	require.Equal(t, config.Epoch, n.waitUntilHealthy(time.Second)[0].Epoch)

	crashPeers(victims)
	require.Equal(t, config.Epoch+1, n.waitUntilHealthy(2 * time.Minute)[0].Epoch)
}

func TestSuccessiveCrashesAreNotASharedOutage(t *testing.T) {
	n := startNetwork(t, 90, ring.MaxGroupSize, 0)
	n.RunFor(time.Minute)
	members := n.listMembers(n.waitUntilHealthy(time.Second)[0])
	for index := range 7 {
		crashPeers(members[index : index+1])
		n.RunFor(11 * time.Second)
	}
	require.Positive(t, n.countDatagrams("invitation"))
}

func TestLostReportOfANewAddressIsRepeated(t *testing.T) {
	n := startNetwork(t, 32, 32, 0)
	n.RunFor(time.Minute)
	// A new list would cause another report.
	n.supervisorHost.Kill()
	config, moved := n.waitUntilHealthy(time.Second)[0], n.peers[:1]
	var firstReportAt time.Duration
	n.isWithheld = func(_ *testPeer, m message.Message) bool {
		if findStatement(m, ring.ClaimReport) != nil {
			firstReportAt = cmp.Or(firstReportAt, n.Now())
			return n.Now()-firstReportAt < 5*time.Second
		}
		_, isPull := m.(*message.Pull)
		return isPull
	}
	crashPeers(moved)
	n.makeAddress = func(index int) netip.AddrPort { return virtual.MakeAddress(1000 + index) }
	n.restartPeers(moved)
	n.waitUntilHealthy(3*time.Minute, func(configs []*ring.Config) bool {
		return configs[0].Members[config.FindSlot(moved[0].key.ID())].Address == moved[0].host.Address()
	})
}

func TestExhaustedListIsReplacedWithoutWaitingForCopies(t *testing.T) {
	n := startNetwork(t, 32, 16, 0, disableResizes)
	n.RunFor(3 * time.Minute)
	config := n.waitUntilHealthy(time.Second)[0]
	exhausted := *config
	exhausted.Epoch, exhausted.Origin, exhausted.Predecessors = config.Epoch+1, ring.OriginChange, []ring.Hash{config.Hash()}
	exhausted.ReplacementCount = ring.MaxGroupSize
	n.getCallDelay = func(peer *testPeer, m message.Message) time.Duration {
		if message.GetType(m).Priority == message.PriorityMembership || len(peer.Groups.Statuses()) > 0 {
			return 0
		}
		return 20 * time.Second
	}
	n.sendToRange(config.Prefix.FirstKey(), &message.Description{
		Succession: ring.Succession{Config: &exhausted, Predecessors: []*ring.Config{config}}, Proof: ring.Countersign(supervisorKey, &exhausted),
	})
	require.True(t, n.RunUntil(10*time.Second, func() bool { return n.supervisor.Proofs()[0].Config().Epoch > exhausted.Epoch }))
	n.serveFor(time.Second)
}
