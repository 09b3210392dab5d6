package coordinator_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// supervisedNetwork has several supervisors, production timing, and one group of 16 among 48 peers.
type supervisedNetwork struct{ *cluster.Cluster }

func startSupervisors(t *testing.T, supervisorCount int) supervisedNetwork {
	n := supervisedNetwork{cluster.Start(t, cluster.Options{
		PeerCount: 48, GroupSize: 16, SupervisorCount: supervisorCount, RootKey: cluster.RootKey.ID(),
		AdjustTiming: []func(*ring.Timing){cluster.DisableResizes},
	})}
	n.RunFor(time.Minute)
	return n
}

func (n supervisedNetwork) getHost(index int) *virtual.Host {
	if index == 0 {
		return n.SupervisorHost
	}
	return n.ExtraSupervisors[index-1].Host
}

func (n supervisedNetwork) getStatus(index int) coordinator.Status {
	if index == 0 {
		return n.Supervisor.Status()
	}
	return n.ExtraSupervisors[index-1].Status()
}

func (n supervisedNetwork) eraseSupervisor(index int) {
	if index == 0 {
		n.RestoreSupervisor(store.Snapshot{})
		return
	}
	n.ExtraSupervisors[index-1].Disk = nil
	n.StartSupervisor(n.ExtraSupervisors[index-1])
}

// rankSigners returns the indexes of the supervisors in the order in which they take on the group.
func (n supervisedNetwork) rankSigners() (indexes []int) {
	for _, signer := range n.Parameters.RankSigners(ring.Ref{}.Prefix) {
		indexes = append(indexes, n.Parameters.FindSupervisor(signer.ID))
	}
	return indexes
}

func (n supervisedNetwork) getConfig() *ring.Config { return n.WaitUntilHealthy(20 * time.Minute)[0] }

// replaceMembers replaces four members by new peers in each of batchCount batches. Nine batches exhaust a list, and leave none of the
// first peers. All writes must succeed, and each new peer must register within 30 s.
func (n supervisedNetwork) replaceMembers(batchCount int) {
	for range batchCount {
		n.StopPeers(n.ListMembers(n.getConfig())[:4])
		n.AddPeers(4)
		n.WaitUntil(30*time.Second, func() bool {
			return !slices.ContainsFunc(n.Peers[len(n.Peers)-4:], func(peer *cluster.Peer) bool { return !peer.Status().Registered })
		})
		for range 6 {
			require.NoError(n.T, n.Put(cluster.BuildName(0)), "at %s", n.Now())
			n.RunFor(4 * time.Second)
		}
	}
	n.RequireAllSaved()
}

func TestLossOfOneOfThreeSupervisorsInAStormRefusesNoWrite(t *testing.T) {
	slowtest.Skip(t)
	faults := map[string]func(n supervisedNetwork, index int){
		"kill":  func(n supervisedNetwork, index int) { n.getHost(index).Kill() },
		"pause": func(n supervisedNetwork, index int) { n.getHost(index).Pause() },
		"erase": supervisedNetwork.eraseSupervisor,
	}
	for name, injectFault := range faults {
		for index := range 3 {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				n := startSupervisors(t, 3)
				n.replaceMembers(2)
				injectFault(n, index)
				n.replaceMembers(10)
				if name == "pause" {
					n.getHost(index).Resume()
					n.replaceMembers(2)
				}
			})
		}
	}
}

func TestAnyNumberOfSupervisorsOutlastsTheLossOfTheFirstTwoSigners(t *testing.T) {
	slowtest.Skip(t)
	for _, supervisorCount := range []int{3, 4, 6, ring.MaxSupervisors} {
		t.Run(fmt.Sprint(supervisorCount), func(t *testing.T) {
			n := startSupervisors(t, supervisorCount)
			registeredCount := 0
			for index := range supervisorCount {
				status := n.getStatus(index)
				require.Equal(t, coordinator.StateRunning, status.State)
				require.Equal(t, len(n.Peers), status.PeerCount)
				registeredCount += status.EntryCount
			}
			require.Equal(t, n.Parameters.GetShardSize()*len(n.Peers), registeredCount)
			for _, index := range n.rankSigners()[:2] {
				n.getHost(index).Kill()
			}
			first := n.getConfig()
			for range 10 {
				n.StopPeers(n.ListMembers(n.getConfig())[:4])
				n.AddPeers(4)
				n.RunFor(30 * time.Second)
				n.WriteAll()
			}
			require.Greater(t, n.getConfig().ListNumber, first.ListNumber)
		})
	}
}

func TestGroupThatRestartsAsAWholeWritesBesideADeadAndAnErasedSupervisor(t *testing.T) {
	slowtest.Skip(t)
	for survivor := range 3 {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			n := startSupervisors(t, 3)
			n.getHost((survivor + 1) % 3).Kill()
			n.eraseSupervisor((survivor + 2) % 3)
			cluster.CrashPeers(n.Peers)
			n.RestartPeers(n.Peers)
			n.WriteAll()
		})
	}
}

func TestAnotherSupervisorTakesOverTheOrdersOfTheLastRange(t *testing.T) {
	slowtest.Skip(t)
	n := startSupervisors(t, 3)
	n.SupervisorHost.Kill()
	n.RunFor(15 * time.Second)
	cluster.CrashPeers(n.ListMembers(n.getConfig())[:6])
	n.RunFor(time.Minute)
	n.WriteAll()
	require.Positive(t, n.FindMaxGeneration())

	named, _ := n.getConfig().Orderer()
	n.RestartSupervisor()
	n.RunFor(10 * time.Minute)
	stillNamed, _ := n.getConfig().Orderer()
	require.Equal(t, named, stillNamed)
}

func TestSupervisorsThatDoNotReachEachOtherCauseFewFurtherEpochs(t *testing.T) {
	slowtest.Skip(t)
	n := startSupervisors(t, 3)
	n.DropPackets(func(from, to netip.AddrPort) bool {
		return n.Parameters.IsSupervisorAddress(from) && n.Parameters.IsSupervisorAddress(to)
	})
	n.RunFor(time.Minute)
	first := n.getConfig()
	n.RunFor(time.Hour)
	// Each list interval has one list, and at most one change of the orderer for each supervisor.
	require.InDelta(t, 10, n.getConfig().Epoch-first.Epoch, 8)
	n.ServeFor(time.Second)
}

func TestSignerThatNoPeerReachesLeavesItsListsToAnother(t *testing.T) {
	slowtest.Skip(t)
	n := startSupervisors(t, 3)
	signer := n.rankSigners()[0]
	address := n.getHost(signer).Address()
	n.DropPackets(func(from, to netip.AddrPort) bool {
		return from == address && !n.Parameters.IsSupervisorAddress(to) || to == address && !n.Parameters.IsSupervisorAddress(from)
	})
	n.replaceMembers(10)
	require.NotEqual(t, coordinator.StateRunning, n.getStatus(signer).State)
}

// publishSupervisors signs the next revision of the network file.
func (n supervisedNetwork) publishSupervisors(supervisors ...ring.Contact) {
	update := &ring.NetworkUpdate{Revision: n.Parameters.Revision + 1, RootKey: cluster.RootKey.ID(), SupervisorKey: supervisors[0].ID}
	var extra []ring.ListedSupervisor
	for _, contact := range supervisors[1:] {
		extra = append(extra, ring.ListedSupervisor{Key: contact.ID, Address: contact.Address.String()})
	}
	for _, contact := range n.Parameters.ListSupervisors() {
		if !slices.ContainsFunc(supervisors, contact.Equal) {
			update.PreviousSupervisorKeys = append(update.PreviousSupervisorKeys, contact.ID)
		}
	}
	update.SetExtraSupervisors(extra)
	update.Sign(n.Parameters.ID, cluster.RootKey)
	require.True(n.T, n.Parameters.ApplyUpdate(update))
}

func TestSupervisorIsAddedAndTheFirstRemovedWhileTheNetworkRuns(t *testing.T) {
	slowtest.Skip(t)
	n := startSupervisors(t, 1)
	added := n.NewSupervisor()
	n.publishSupervisors(n.Parameters.Supervisor, added.Contact)
	n.StartSupervisor(added)
	n.WaitUntil(10*time.Minute, func() bool { return added.Status().State == coordinator.StateRunning })
	n.WaitUntil(5*time.Minute, func() bool { return added.Status().EntryCount == len(n.Peers) })

	n.publishSupervisors(added.Contact)
	n.StartSupervisor(added)
	n.RunFor(time.Minute)
	require.Equal(t, coordinator.StateRemoved, n.Supervisor.Status().State)
	listCount := n.Supervisor.Status().Counters.Lists
	n.RunFor(5 * time.Minute)
	n.replaceMembers(10)
	require.Equal(t, listCount, n.Supervisor.Status().Counters.Lists)
}

func TestRestartOfALoneSupervisorInAStormRefusesNoWrite(t *testing.T) {
	slowtest.Skip(t)
	n := startSupervisors(t, 1)
	n.replaceMembers(4)
	n.RestartSupervisor()
	n.replaceMembers(9)
}

func TestSavedLeasesOfAnHourAgoAreNotUsed(t *testing.T) {
	slowtest.Skip(t)
	n := startSupervisors(t, 1)
	n.SupervisorHost.Kill()
	n.RestartSupervisor()
	require.Equal(t, len(n.Peers), n.Supervisor.Status().PeerCount)
	n.SupervisorHost.Kill()
	n.RunFor(61 * time.Minute)
	n.RestartSupervisor()
	require.Zero(t, n.Supervisor.Status().PeerCount)
}

func TestHandoffBetweenTwoSupervisorsIsRecoveredByBoth(t *testing.T) {
	slowtest.Skip(t)
	n := startSupervisors(t, 3)
	old := n.getConfig()
	cluster.CrashPeers(n.ListMembers(old)[:6])
	second := n.ExtraSupervisors[0].GetStoreID()
	n.ExtraSupervisors[0].Host.Pause()
	n.SendDecision(old, func(next *ring.Config) { next.SetOrderer(ring.Orderer{Store: second}) })
	n.RunFor(3 * time.Minute)
	require.Zero(t, n.FindMaxGeneration(), "the second supervisor may have given a conflicting order")

	n.ExtraSupervisors[0].Host.Resume()
	recovered := n.WaitUntilHealthy(time.Minute)[0]
	require.Positive(t, recovered.Generation)
	n.RequireAllSaved()
}

func TestGenesisOnSlowLinksChangesNoOrderer(t *testing.T) {
	slowtest.Skip(t)
	for seed := range uint64(10) {
		c := cluster.New(t, cluster.Options{Seed: 1 + seed, PeerCount: 8, GroupSize: 8, SupervisorCount: 3})
		c.SetDelay(time.Duration(1+seed) * 40 * time.Millisecond)
		c.AddPeers(8)
		c.RunFor(time.Minute)
		named, _ := c.WaitUntilHealthy(time.Minute)[0].Orderer()
		require.Equal(t, c.Supervisor.GetStoreID(), named.Store, "seed %d", 1+seed)
	}
}
