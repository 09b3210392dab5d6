package group_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/invariant"
	"pollen.example/pollen/internal/testnet/simulate"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestColluderCannotInjectRecordsThroughStateTransfer(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 16, 0, cluster.ShortenLists, func(timing *ring.Timing) { timing.ResizeDelay = 24 * time.Hour })
	colluder := restartAsColluder(t, n, n.ListMembers(n.WaitUntilHealthy(time.Minute)[0])[0], "injected_records")

	n.ServeFor(5 * time.Minute)
	require.Greater(t, colluder.Counts()["injected_records"], uint64(20))
	for _, peer := range n.Peers {
		require.LessOrEqual(t, peer.Status().RecordCount, uint64(cluster.RecordCount))
	}
}

func TestColluderThatPaysTheWorkHasItsPartialWritesStored(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 16, 0, cluster.DisableRotation)
	config := n.WaitUntilHealthy(time.Minute)[0]
	members := listMembersBySlot(n, config)
	for _, member := range members {
		adversary.AcceptEmulatedWork(member.Node)
	}
	colluder := restartAsColluder(t, n, members[0], "partial_writes")
	n.RunFor(20 * time.Minute)

	// Each write draws 4 of 256 records, so nearly all have been written once.
	require.Greater(t, colluder.Counts()["partial_writes"], uint64(200))
	require.Greater(t, members[1].Status().RecordCount, uint64(cluster.RecordCount+200))
}

func restartAsColluder(t *testing.T, n *testNetwork, faulty *testPeer, tactic string) *adversary.Colluder {
	cluster.CrashPeers([]*testPeer{faulty})
	faulty.Host = n.AddHost("colluder", faulty.Host.Address())
	colluder, err := simulate.StartPeer(simulate.PeerOptions{
		Host: faulty.Host, Disk: faulty.Disk, IsColluder: true, Monitor: invariant.NewMonitor(n.Now),
		Node: node.Options{Network: n.Parameters, PublicAddress: faulty.Host.Address()},
	})
	require.NoError(t, err)
	faulty.Node = colluder.Node
	colluder.Colluder.SetPlan(adversary.Plan{Strategies: []string{tactic}})
	return colluder.Colluder
}

func listMembersBySlot(n *testNetwork, config *ring.Config) []*testPeer {
	return slices.SortedFunc(slices.Values(n.ListMembers(config)), func(a, b *testPeer) int {
		return config.FindSlot(a.Key.ID()) - config.FindSlot(b.Key.ID())
	})
}

func buildForwardedWrite(config *ring.Config, r *record.Record) *message.Write {
	return &message.Write{QueryHeader: message.QueryHeader{Ref: config.Ref, Client: r.Owner}, Records: []*record.Record{r}}
}

func TestMembersStopStoringThePartialWritesOfAMemberThatDoesNoWork(t *testing.T) {
	slowtest.Skip(t)
	n := startNetwork(t, 20, 16, 0, cluster.DisableRotation)
	config := n.WaitUntilHealthy(time.Minute)[0]
	members, sequence := listMembersBySlot(n, config), 0
	// writeFor returns the share of the written copies that the members have stored.
	writeFor := func(sender *testPeer, duration time.Duration, recipientCount int) float64 {
		storedCount, writeCount := 0, int(duration/time.Second)
		for range writeCount {
			sequence++
			r, err := record.Sign(record.Record{Name: strconv.Itoa(sequence), Sequence: 1, Value: make([]byte, 1000)}, n.Parameters.ID, sender.Key)
			require.NoError(t, err)
			slots := n.Random().Perm(config.Size())[:recipientCount]
			for _, slot := range slots {
				sender.Transport.Send(config.Contact(slot), buildForwardedWrite(config, r))
			}
			n.RunFor(time.Second)
			for _, slot := range slots {
				if _, isStored := members[slot].Groups.Store().Lookup(r.Key()); isStored {
					storedCount++
				}
			}
		}
		return float64(storedCount) / float64(writeCount*recipientCount)
	}
	require.InDelta(t, 1, writeFor(members[0], 5*time.Minute, config.Size()), 0, "complete writes")
	writeFor(members[0], 5*time.Minute, config.Size()/4)
	require.Less(t, writeFor(members[0], 10*time.Minute, config.Size()/4), 0.1, "partial writes")
	require.InDelta(t, 1, writeFor(members[1], time.Minute, config.Size()), 0, "writes of another member")

	// A restarted member knows no debts.
	cluster.CrashPeers(members[2:3])
	n.RestartPeers(members[2:3])
	n.RunFor(20 * time.Second)
	rare, err := record.Sign(record.Record{Name: "rare", Sequence: 1}, n.Parameters.ID, members[0].Key)
	require.NoError(t, err)
	members[0].Transport.Send(config.Contact(2), buildForwardedWrite(config, rare))
	n.RunFor(5 * time.Minute)
	for slot, member := range members {
		_, isStored := member.Groups.Store().Lookup(rare.Key())
		require.Equal(t, slot == 2, isStored, "slot %d", slot)
	}
	n.ServeFor(time.Minute)
}

func TestPartialWritesThroughAForwarderLeaveItsWritesFree(t *testing.T) {
	slowtest.Skip(t)
	for _, name := range []string{"member", "client", "unknown configuration", "promise first", "held record"} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 20, 16, 0, cluster.DisableRotation)
			config := n.WaitUntilHealthy(time.Minute)[0]
			members, sender := listMembersBySlot(n, config), n.Client.Transport
			if name == "member" {
				sender = members[1].Transport
			}
			buildWrite := func(name string, forward ring.Slots) *message.Write {
				r, err := record.Sign(record.Record{Name: name, Sequence: 1, Value: make([]byte, 1000)}, n.Parameters.ID, members[0].Key)
				require.NoError(t, err)
				return &message.Write{QueryHeader: message.QueryHeader{Ref: config.Ref, Forward: forward}, Records: []*record.Record{r}}
			}
			for index := range 600 {
				write := buildWrite(strconv.Itoa(index), ring.Slots(n.Random().Uint64())&config.AllSlots())
				switch name {
				case "unknown configuration":
					write.Ref.Epoch += 100
				case "promise first":
					promise, err := write.Records[0].BuildPromise(n.Parameters.ID, record.RolePromise, 0)
					require.NoError(t, err)
					write.Records, write.VoteCount = []*record.Record{promise, write.Records[0]}, 1
				case "held record":
					sender.Send(config.Contact(0), buildWrite(strconv.Itoa(index), 0))
					n.RunFor(100 * time.Millisecond)
				}
				sender.Call(config.Contact(0), write, rpc.CallOptions{}, func(message.Message, error) {})
				n.RunFor(time.Second)
			}
			write, storedCount := buildWrite("own", 0), 0
			write.Client = n.Client.Transport.Self()
			for slot, member := range members {
				members[0].Transport.Send(config.Contact(slot), write)
				n.RunFor(100 * time.Millisecond)
				if _, isStored := member.Groups.Store().Lookup(write.Records[0].Key()); isStored {
					storedCount++
				}
			}
			require.GreaterOrEqual(t, storedCount, config.Quorum())
		})
	}
}
