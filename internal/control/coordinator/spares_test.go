package coordinator_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// listRunningMembers returns the members of the latest configuration that the supervisor knows, without stopped.
func listRunningMembers(c *cluster.Cluster, stopped []*cluster.Peer) []*cluster.Peer {
	return slices.DeleteFunc(c.ListMembers(c.Supervisor.Proofs()[0].Config()), func(peer *cluster.Peer) bool { return slices.Contains(stopped, peer) })
}

// startFullGroupOnTwoAddresses returns a group as the last release forms it. This one forms on 16 addresses, and its peers then move.
func startFullGroupOnTwoAddresses(t *testing.T) *cluster.Cluster {
	c := startPublicRing(t, cluster.Options{PeerCount: 16, GroupSize: 16, RootKey: cluster.RootKey.ID()})
	c.MakeAddress = makeSharedAddress(2)
	cluster.CrashPeers(c.Peers)
	c.RestartPeers(c.Peers)
	c.RunFor(2 * time.Minute)
	c.Supervisor.DeleteStoredSources()
	c.RunFor(100 * time.Millisecond)
	c.RestartSupervisor()
	c.RunFor(10 * time.Minute)
	return c
}

func TestResetReplacesAFullGroupOnTwoAddresses(t *testing.T) {
	c := startFullGroupOnTwoAddresses(t)
	c.Reset(nil, keyspace.Prefix{}, 0)
	require.Equal(t, 16, c.WaitUntilHealthy(5 * time.Minute)[0].Size())
	c.RequireAllSaved()
}

func TestAddressesAboveTheirShareReplaceTheirOwnMembers(t *testing.T) {
	c := startFullGroupOnTwoAddresses(t)
	for _, old := range slices.Clone(c.Peers) {
		c.AddPeers(1)
		c.StopPeers([]*cluster.Peer{old})
		c.RunFor(2 * time.Minute)
	}
	require.Equal(t, 16, c.WaitUntilHealthy(5 * time.Minute)[0].Size())
	c.RequireAllSaved()
}

func TestSecondPeersOfAddressesFillVacanciesWithoutTheSupervisor(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 32, GroupSize: 16, MakeAddress: makeSharedAddress(16)})
	c.RunFor(2 * time.Minute)
	members := listRunningMembers(c, nil)
	c.SupervisorHost.Kill()
	for index := range 9 {
		c.StopPeers(members[index : index+1])
		c.RunFor(2 * time.Minute)
	}
	c.WriteAll()
	c.RequireAllSaved()
}

func TestRemainingServersFillTheSlotsOfLostOnes(t *testing.T) {
	for name, test := range map[string]struct{ serverCount, genesisPeers, lostCount int }{"full group": {5, 40, 2}, "group from four peers": {3, 4, 1}} {
		t.Run(name, func(t *testing.T) {
			makeAddress := makeSharedAddress(test.serverCount)
			c := startPublicRing(t, cluster.Options{PeerCount: test.genesisPeers, GroupSize: 22, MakeAddress: makeAddress})
			c.AddPeers(40 - test.genesisPeers)
			c.RunFor(3 * time.Minute)
			var stopped []*cluster.Peer
			for range test.lostCount {
				servers, largest := map[netip.Addr][]*cluster.Peer{}, netip.Addr{}
				for _, peer := range listRunningMembers(c, stopped) {
					address := makeAddress(2 + peer.Index).Addr()
					if servers[address] = append(servers[address], peer); len(servers[address]) > len(servers[largest]) {
						largest = address
					}
				}
				lost := slices.DeleteFunc(slices.Clone(c.Peers), func(peer *cluster.Peer) bool { return makeAddress(2+peer.Index).Addr() != largest })
				c.StopPeers(lost)
				stopped = append(stopped, lost...)
				c.WaitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return cluster.CountMembers(configs[0], stopped) == 0 })
			}
			c.RequireAllSaved()
		})
	}
}

func TestQuotaAppliesToPublicPeersOfASupervisorWithAPrivateAddress(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 12, GroupSize: 10, MakeAddress: func(index int) netip.AddrPort {
		if index == 0 {
			return netip.MustParseAddrPort("10.0.0.2:4000")
		}
		return makeOwnAddress(index)
	}})
	colluders := addPeersOnOneAddress(c, 20)
	observeConfigs(c, 10*time.Minute, func(config *ring.Config) { require.LessOrEqual(t, cluster.CountMembers(config, colluders), 1) })
}

func TestServersReplaceManyDepartedAddresses(t *testing.T) {
	const groupSize, serverCount = 22, 3
	c := startPublicRing(t, cluster.Options{PeerCount: groupSize, GroupSize: groupSize, MakeAddress: func(index int) netip.AddrPort {
		if index < 2+groupSize {
			return makeOwnAddress(index)
		}
		return netip.AddrPortFrom(makeOwnAddress(1000+index%serverCount).Addr(), uint16(4000+index))
	}})
	departing := slices.Clone(c.Peers[2:])
	c.AddPeers(7 * serverCount)
	c.RunFor(3 * time.Minute)
	for _, peer := range departing {
		c.StopPeers([]*cluster.Peer{peer})
		c.RunFor(15 * time.Second)
	}
	c.RunFor(2 * time.Minute)
	c.RequireAllSaved()
	c.WriteAll()
}

func TestOneAddressRestoresTheQuorumOfAMajorityWithinTheFaultLimit(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 22, GroupSize: 22})
	homes := slices.Clone(c.Peers)
	carrierPeers := addPeersOnOneAddress(c, 20)
	c.RunFor(3 * time.Minute)
	cluster.CrashPeers(homes[12:])
	observeConfigs(c, 3*time.Minute, func(config *ring.Config) {
		require.LessOrEqual(t, cluster.CountMembers(config, carrierPeers), config.FaultLimit())
	})
	require.Len(t, listRunningMembers(c, homes[12:]), 17)
	c.RequireAllSaved()
	c.WriteAll()
}

// countSlotsAfterRestarts returns the slots of one address in a group of 22 that 10 others have left. Before each call
// of restartSupervisor, its members begin to ignore the supervisor.
func countSlotsAfterRestarts(c *cluster.Cluster, restartSupervisor func()) int {
	homes, isHidden := slices.Clone(c.Peers), map[netip.AddrPort]bool{}
	colluders, supervisorAddress := addPeersOnOneAddress(c, 20), c.Parameters.Supervisor.Address
	c.DropPackets(func(from, to netip.AddrPort) bool {
		return from == supervisorAddress && isHidden[to] || to == supervisorAddress && isHidden[from]
	})
	c.RunFor(3 * time.Minute)
	cluster.CrashPeers(homes[12:])
	c.RunFor(3 * time.Minute)
	for range 3 {
		for _, peer := range listRunningMembers(c, homes) {
			isHidden[peer.Host.Address()] = true
		}
		c.RunFor(c.Parameters.Timing.Lease + time.Minute)
		restartSupervisor()
		c.RunFor(10 * time.Minute)
	}
	return cluster.CountMembers(c.Supervisor.Proofs()[0].Config(), colluders)
}

func TestAddressThatHidesItsMembersGainsNoSlotsFromRestartsOfTheSupervisor(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 22, GroupSize: 22})
	require.LessOrEqual(t, countSlotsAfterRestarts(c, c.RestartSupervisor), 7)
}

// Only the supervisor that has listed a member knows its address. One that takes over lacks it too.
func TestKnownBugAddressThatHidesItsMembersGainsSlotsFromARestoredSupervisor(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 22, GroupSize: 22})
	backup := c.SupervisorDisk.Snapshot()
	knownbug.ExpectMiss(t, "slots of the address", countSlotsAfterRestarts(c, func() { c.RestoreSupervisor(backup) }), 7, 10)
}

// The next signer has neither listed nor registered the members of other shards, and its sample has only some peers of an address.
func TestAddressGainsNoSlotsFromATakeoverAmongShardedSupervisors(t *testing.T) {
	n := supervisedNetwork{startPublicRing(t, cluster.Options{PeerCount: 22, GroupSize: 22, SupervisorCount: 6, RootKey: cluster.RootKey.ID()})}
	homes := slices.Clone(n.Peers)
	carrierPeers := addPeersOnOneAddress(n.Cluster, 30)
	n.RunFor(3 * time.Minute)
	for _, home := range homes[10:] {
		n.StopPeers([]*cluster.Peer{home})
		n.RunFor(15 * time.Second)
	}
	for _, index := range n.rankSigners()[:2] {
		n.getHost(index).Kill()
		n.RunFor(3 * time.Minute)
	}
	for _, status := range homes[0].Groups.Statuses() {
		require.LessOrEqual(t, cluster.CountMembers(status.Config, carrierPeers), 7)
	}
	require.NotEmpty(t, homes[0].Groups.Statuses())
}
