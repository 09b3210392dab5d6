package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// isolateSupervisor starts a group of 10 among 22 peers, and lets the supervisor reach only the members that it returns.
func isolateSupervisor(t *testing.T, reachedCount int) (n *testNetwork, reached []*testPeer) {
	n = startNetwork(t, 22, 10, 0, shortenLeases, func(timing *ring.Timing) { timing.ListInterval = 10 * time.Minute })
	n.RunFor(time.Minute)
	reached = n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])[:reachedCount]
	isReached, supervisor := cluster.CollectAddresses(reached), n.SupervisorHost.Address()
	n.DropPackets(func(from, to netip.AddrPort) bool {
		return from == supervisor && !isReached[to] || to == supervisor && !isReached[from]
	})
	return n, reached
}

// requireReplacements crashes four members in turn, those in spared last, and requires that the group replaces each.
func (n *testNetwork) requireReplacements(spared []*testPeer) {
	n.RunFor(20 * time.Minute)
	for range 4 {
		members := n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])
		index := slices.IndexFunc(members, func(member *testPeer) bool { return !slices.Contains(spared, member) })
		cluster.CrashPeers([]*testPeer{members[max(0, index)]})
		require.Equal(n.T, 10, n.WaitUntilHealthy(20 * time.Minute)[0].Size(), "the group has shrunk")
	}
	n.RequireAllSaved()
}

func TestSupervisorThatReachesFewMembersDoesNotShrinkTheirGroup(t *testing.T) {
	slowtest.Skip(t)
	for _, reachedCount := range []int{1, 3, 4, 6} {
		t.Run(fmt.Sprint(reachedCount, " reached"), func(t *testing.T) {
			n, reached := isolateSupervisor(t, reachedCount)
			n.requireReplacements(reached)
		})
	}
}

func TestSupervisorThatReachesAQuorumDoesNotShrinkItsGroup(t *testing.T) {
	slowtest.Skip(t)
	for _, reachedCount := range []int{7, 9, 10} {
		t.Run(fmt.Sprint(reachedCount, " reached"), func(t *testing.T) {
			n, reached := isolateSupervisor(t, reachedCount)
			n.requireReplacements(reached)
		})
	}
}

func TestRestartsBesideAnIsolatedSupervisorDoNotShrinkTheGroup(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		reachedCount int
		restart      func(n *testNetwork, reached []*testPeer)
	}{
		"reached members": {4, func(n *testNetwork, reached []*testPeer) {
			cluster.CrashPeers(reached[:3])
			n.RestartPeers(reached[:3])
		}},
		"supervisor, after a list without spare peers": {10, func(n *testNetwork, _ []*testPeer) { n.RestartSupervisor() }},
		"supervisor, from its key":                     {7, func(n *testNetwork, _ []*testPeer) { n.restoreSupervisorFromKey() }},
	} {
		t.Run(name, func(t *testing.T) {
			n, reached := isolateSupervisor(t, test.reachedCount)
			n.RunFor(15 * time.Minute)
			test.restart(n, reached)
			n.requireReplacements(reached)
		})
	}
}

func TestGroupShrinksOnceItsFormerCandidatesHaveLeft(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 90, 16, 0, shortenLeases, cluster.DisableResizes)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Minute)[0]
	members := n.ListMembers(config)
	cluster.CrashPeers(append(n.ListSparePeers(config), members[0]))
	var newcomerCount int
	n.inspectProvenConfigs(3*time.Minute, func(proven *ring.Config) {
		newcomerCount += proven.Size() - cluster.CountMembers(proven, members)
	})
	require.Zero(t, newcomerCount, "a departed candidate has received a slot")
	require.Equal(t, 15, n.WaitUntilHealthy(time.Second)[0].Size())

	// The next list names none of them again.
	n.StopPeers(members[1:2])
	require.Equal(t, 14, n.WaitUntilHealthy(time.Minute)[0].Size())
	n.ServeFor(time.Second)
}

func TestLongSearchForARunningCandidateGivesNoSlotToADepartedOne(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 110, 16, 0, cluster.DisableResizes)
	n.RunFor(time.Minute)
	n.SupervisorHost.Kill()
	config := n.WaitUntilHealthy(time.Minute)[0]
	spares := n.ListSparePeers(config)
	departed := spares[:len(spares)-1]
	cluster.CrashPeers(departed)
	n.SendList(config, ring.ResizeNone, spares)
	n.inspectProvenConfigs(10*time.Minute, func(proven *ring.Config) {
		require.Zero(t, cluster.CountMembers(proven, departed), "a departed candidate has received a slot")
	})
	require.Equal(t, 1, cluster.CountMembers(n.WaitUntilHealthy(time.Second)[0], spares))
}

// These are campaign seeds 53915 and 54155. The supervisor lists a bridge and the six peers of its side, which the other six members do not reach.
func TestListFromAnotherSideOfAPartitionDoesNotShrinkTheGroup(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 13, 10, 0, shortenLeases, cluster.DisableResizes)
	n.RunFor(time.Minute)
	config := n.WaitUntilHealthy(time.Minute)[0]
	members, spares := n.ListMembers(config), n.ListSparePeers(config)
	isListed, bridge := cluster.CollectAddresses(slices.Concat(members[:3], spares)), members[3].Host.Address()
	isListed[n.SupervisorHost.Address()] = true
	n.DropPackets(func(from, to netip.AddrPort) bool {
		return isListed[from] != isListed[to] && from != bridge && to != bridge
	})
	n.inspectProvenConfigs(20*time.Minute, func(proven *ring.Config) { require.Equal(t, 10, proven.Size(), "size of %s", proven.Ref) })
	n.EndPartition()
	n.WaitUntilHealthy(5 * time.Minute)
	n.ServeFor(time.Second)
}

// startPublicNetwork returns one full group. Its virtual addresses are those for benchmarks (RFC 2544).
func startPublicNetwork(t *testing.T, peerCount, groupSize int) *testNetwork {
	makeAddress := func(index int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index >> 7), byte(1 + index%128)}), 4000)
	}
	n := &testNetwork{cluster.Start(t, cluster.Options{
		PeerCount: peerCount, GroupSize: groupSize, MakeAddress: makeAddress,
		AdjustTiming: []func(*ring.Timing){shortenLeases, cluster.DisableResizes},
	})}
	n.RunFor(time.Minute)
	return n
}

// This is campaign seed 40575. The supervisor and the remaining members receive the same datagrams as if the other peers had crashed.
func TestPartitionThatHidesAllOtherPeersShrinksNoGroupOfAPublicNetwork(t *testing.T) {
	slowtest.Skip(t)
	for _, cutOffCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(cutOffCount, " members cut off"), func(t *testing.T) {
			n := startPublicNetwork(t, 10, 7)
			config := n.WaitUntilHealthy(time.Minute)[0]
			isCutOff := cluster.CollectAddresses(append(n.ListSparePeers(config), n.ListMembers(config)[:cutOffCount]...))
			n.DropPackets(func(from, to netip.AddrPort) bool { return isCutOff[from] != isCutOff[to] })
			n.inspectProvenConfigs(20*time.Minute, func(proven *ring.Config) {
				require.Equal(t, config.FaultLimit(), proven.FaultLimit(), "fault limit of %d members", proven.Size())
			})
			if cutOffCount <= config.FaultLimit() {
				n.WriteAll()
			}
			n.EndPartition()
			n.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 7 })
			n.RequireAllSaved()
		})
	}
}

func TestMajorityOfAPublicNetworkIsRecoveredOnceNewPeersMakeAQuorum(t *testing.T) {
	slowtest.Skip(t)
	n := startPublicNetwork(t, 16, 16)
	cluster.CrashPeers(n.Peers[:7])
	requireFullSize := func(proven *ring.Config) { require.Equal(t, 16, proven.Size(), "size of %s", proven.Ref) }
	n.inspectProvenConfigs(30*time.Minute, requireFullSize)
	n.AddPeers(2)
	n.inspectProvenConfigs(5*time.Minute, requireFullSize)
	n.RequireAllSaved()
	n.WriteAll()
}
