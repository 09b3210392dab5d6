package reset_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// countUnsealed returns how many of peers still hold a membership in config.
func countUnsealed(config *ring.Config, peers []*cluster.Peer) int {
	return len(
		slices.DeleteFunc(
			slices.Clone(peers),
			func(peer *cluster.Peer) bool { return peer.Groups.FindConfig(config.Ref) == nil },
		),
	)
}

// isolateWithClient separates peers and the cluster's client from all other hosts.
func isolateWithClient(c *cluster.Cluster, peers []*cluster.Peer) {
	isInside := cluster.CollectAddresses(peers)
	isInside[c.MakeAddress(1)] = true
	c.DropPackets(func(from, to netip.AddrPort) bool { return isInside[from] != isInside[to] })
}

// resetBehindAPartition discards the records of the only group, which goes on running with the client.
func resetBehindAPartition(t *testing.T) (c *cluster.Cluster, old *ring.Config, l *cluster.Loader) {
	c = startRing(t, 30, 0)
	old = c.FindHealthyGroup(wholeRing)
	isolateWithClient(c, c.ListMembers(old))
	c.RunFor(2 * time.Minute)
	return c, old, c.Reset(nil, wholeRing, 1)
}

// This is the boundary of the guarantees: the operator's assertion that the members are gone is false.
func TestGroupThatIsOnlyCutOffServesUntilOneMessageReachesIt(t *testing.T) {
	slowtest.Skip(t)
	c, old, l := resetBehindAPartition(t)
	members := c.ListMembers(old)
	c.RunFor(10 * time.Minute)
	require.Equal(t, groupSize, countUnsealed(old, members))
	require.NoError(t, c.Put(cluster.BuildName(0)), "it cannot tell the partition from an outage of the supervisor")

	// A client that knows the reset crosses the partition, and has no route with which to ask.
	isInside := cluster.CollectAddresses(members)
	isInside[c.MakeAddress(1)], isInside[l.Host.Address()] = true, true
	c.DropPackets(func(from, to netip.AddrPort) bool { return isInside[from] != isInside[to] })
	l.Node.Transport.Send(members[0].Status().Contact, &message.Heartbeat{})
	c.RunFor(time.Second)
	require.Zero(t, countUnsealed(old, members))
	require.Error(t, c.Put(cluster.BuildName(0)))
}

func TestMembersThatReturnFromAPartitionStop(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		replaceSupervisor func(*cluster.Cluster)
		timeout           time.Duration
	}{
		"running supervisor":   {func(*cluster.Cluster) {}, 5 * time.Second},
		"restarted supervisor": {(*cluster.Cluster).RestartSupervisor, 5 * time.Second},
		"supervisor from its key": {func(c *cluster.Cluster) {
			c.RestoreSupervisor(store.Snapshot{})
			c.RunFor(time.Minute)
		}, 30 * time.Second},
		"no supervisor": {func(c *cluster.Cluster) {
			c.SupervisorHost.Kill()
			c.RunFor(time.Minute)
		}, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, old, _ := resetBehindAPartition(t)
			c.RunFor(time.Minute)
			test.replaceSupervisor(c)
			require.Equal(t, groupSize, countUnsealed(old, c.ListMembers(old)))
			c.EndPartition()
			c.RunFor(test.timeout)
			require.Zero(t, countUnsealed(old, c.ListMembers(old)))
		})
	}
}

// The link returns only after the questions that the members ask at their start.
func TestRestartedMembersLearnOfAResetWithoutTheSupervisor(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 60, 2, cluster.DisableResizes)
	old := c.WaitUntilHealthy(time.Second)[0]
	members, routes := c.ListMembers(old), c.Client.Router.Routes()
	cluster.CrashPeers(members)
	c.RunFor(15 * time.Minute)
	c.Reset(nil, old.Prefix, 1).Host.Kill()
	c.WaitUntilHealthy(5 * time.Minute)
	c.SupervisorHost.Kill()

	isOld := cluster.CollectAddresses(members)
	c.DropPackets(func(from, to netip.AddrPort) bool { return isOld[from] != isOld[to] })
	restartWithFirstFile(c, members)
	for _, member := range members {
		// They know other groups from their route caches.
		for _, route := range routes {
			member.Router.Add(route)
		}
	}
	c.RunFor(8 * time.Second)
	require.Equal(t, old.Size(), countUnsealed(old, members))
	c.EndPartition()
	c.RunFor(30 * time.Second)
	require.Less(t, countUnsealed(old, members), old.Quorum())
}

func TestQuorumThatRestartsAfterAResetAnswersNoRead(t *testing.T) {
	slowtest.Skip(t)
	for _, informant := range []string{"supervisor", "bootstrap peer", "candidate"} {
		t.Run(informant, func(t *testing.T) {
			c := startRing(t, 30, 0, cluster.DisableResizes)
			old := c.FindHealthyGroup(wholeRing)
			c.RunFor(time.Minute)
			members, others := c.ListMembers(old), c.ListSparePeers(old)
			cluster.CrashPeers(members)
			l := c.Reset(nil, wholeRing, 1)
			c.RunFor(time.Second)
			l.Host.Kill()
			if informant != "supervisor" {
				c.SupervisorHost.Kill()
			}
			if informant == "bootstrap peer" {
				informed := c.ListMembers(l.First.Config())[0]
				c.Parameters.Bootstrap = []ring.Contact{{Address: informed.Host.Address()}}
				others = slices.DeleteFunc(others, func(peer *cluster.Peer) bool { return peer == informed })
			}
			if informant != "candidate" {
				cluster.CrashPeers(others)
			}
			// The informant is far away, and the members are near each other.
			isOld := cluster.CollectAddresses(members)
			c.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
				delay := 400 * time.Millisecond
				if isOld[packet.From] && isOld[packet.To] {
					delay = time.Millisecond
				}
				c.Deliver(delay, packet)
			})
			restartWithFirstFile(c, members)
			require.False(t, c.RunUntil(time.Minute, func() bool {
				return slices.ContainsFunc(members, func(peer *cluster.Peer) bool {
					membership, found := peer.Groups.SelectMembership(wholeRing.FirstKey(), old.Ref)
					return found && membership.Config.Ref == old.Ref
				})
			}), "an old member has voted")
			require.Zero(t, countUnsealed(old, members))
		})
	}
}

// The peers from after a backup have split and recovered their range, and return after its restore.
func TestLaterPeersDisplaceNoPartOfARestoredRing(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 40, 0)
	backup := c.SupervisorDisk.Snapshot()
	whole := c.SendDecision(c.FindHealthyGroup(wholeRing), func(next *ring.Config) { next.Generation = 1 << 31 })
	c.WaitUntilHealthy(time.Minute, func(configs []*ring.Config) bool { return configs[0].Ref == whole.Ref })
	c.SendList(whole, ring.ResizeSplit, c.ListMembers(whole))
	halves := c.WaitUntilHealthy(time.Minute, cluster.HasGroupCount(2))
	c.RequireAllSaved()
	archive := c.SignReset(nil, wholeRing, 0)
	archive.Host.Kill()
	later := c.ListMembers(halves[0])
	archive.ExportRecords(later[0])
	cluster.CrashPeers(later)

	c.RestoreSupervisor(backup)
	l := c.SignReset(nil, wholeRing, 0)
	l.Publish()
	l.Records = archive.Records
	l.Finish()
	c.RestartPeers(later)
	c.RunFor(time.Minute)
	c.ServeFor(time.Second)
	restored := c.WaitUntilHealthy(time.Minute, cluster.HasGroupCount(1))[0]

	cluster.CrashPeers(c.ListMembers(restored)[:4])
	require.Greater(t, c.WaitUntilHealthy(5 * time.Minute)[0].Generation, restored.Generation)
	c.ServeFor(time.Second)
}

func TestResetIgnoresTheClocksOfMembersAndSupervisor(t *testing.T) {
	c := startRing(t, 30, 0)
	var resets *ring.ResetList
	for _, offset := range []time.Duration{1000 * time.Hour, -1000 * time.Hour} {
		c.SupervisorHost.SetClockOffset(-offset)
		for index, peer := range c.Peers {
			peer.Host.SetClockOffset(offset * time.Duration(index%3))
		}
		resets = c.Reset(resets, wholeRing, 0).Resets
		c.RequireAllSaved()
		c.WriteAll()
	}
}

func TestWatchFollowsAReset(t *testing.T) {
	c := startRing(t, 30, 0)
	name, host := cluster.BuildName(0), c.AddHost("watcher", c.MakeAddress(30000))
	var latest lookup.GetResult
	watcher := c.StartNode(host, node.Options{Key: identity.NewKey(identity.Seed{9})})
	watcher.Client.Watch(cluster.DeriveKey(name), func(result lookup.GetResult) { latest = result })
	c.RunFor(time.Second)
	c.Reset(nil, wholeRing, 0)
	require.NoError(t, c.Put(name))
	c.WaitUntil(
		time.Minute,
		func() bool { return latest.Record != nil && string(latest.Record.Value) == c.Saved[name] },
	)
}

func TestCachedRouteFromBeforeAResetIsDropped(t *testing.T) {
	c := startRing(t, 30, 1)
	routes, network := c.Supervisor.Proofs(), *c.Parameters
	network.Resets = c.SignReset(nil, lowerHalf, 0).Resets
	options := node.Options{Key: identity.NewKey(identity.Seed{9}), Network: &network, Routes: routes}
	client := c.StartNode(c.AddHost("client with a cache", c.MakeAddress(30000)), options)
	client.Router.Add(routes[0])
	require.Equal(t, routes[1:], client.Router.Routes())
}

// falseCounter claims resets that do not exist.
type falseCounter struct{}

func (falseCounter) GetResetCount() int               { return 5 }
func (falseCounter) NoteResetCount(ring.Contact, int) {}

func TestFalseResetCountBlocksNothingAndCostsOneRequestPerHeartbeat(t *testing.T) {
	c := startRing(t, groupSize, 0)
	faultyPeer, requestCount := c.StartNode(
		c.AddHost("liar", c.MakeAddress(30000)),
		node.Options{Key: identity.NewKey(identity.Seed{9})},
	), 0
	faultyPeer.Transport.SetResetCounter(falseCounter{})
	faultyPeer.Transport.SetHandler(func(request *rpc.Request) {
		requestCount++
		request.Reply(
			&message.NetworkRevision{
				LastReset: 5,
				Resets:    &ring.ResetList{Resets: []ring.Reset{{Number: 5, Ranges: []ring.ResetRange{{}}}}},
			},
		)
	})
	for range 100 {
		faultyPeer.Transport.Call(
			c.Peers[0].Status().Contact,
			&message.VoteProbe{},
			rpc.CallOptions{Timeout: time.Second},
			func(message.Message, error) {},
		)
		c.RunFor(100 * time.Millisecond)
	}
	require.Equal(t, 1, requestCount)
	require.Nil(t, c.Peers[0].Parameters.Resets)
	c.ServeFor(time.Second)
}

func TestResetSamplesNoPeerThatHasDiedSinceTheLastList(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 40, 1, cluster.ShortenLists, cluster.DisableResizes)
	c.RunFor(time.Minute)
	cluster.CrashPeers(c.Peers[20:])
	l := c.SignReset(nil, lowerHalf, 0)
	l.Publish()
	draft, err := l.TrySample()
	require.NoError(t, err)
	require.Equal(t, groupSize, cluster.CountMembers(draft, c.Peers[:20]))
}
