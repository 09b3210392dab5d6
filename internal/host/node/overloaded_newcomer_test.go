package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/syncgroup"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestOverloadedNewcomerCopiesFastOnlyIfAnEpochNeedsIt(t *testing.T) {
	slowtest.Skip(t)
	carriesPrevote := func(m message.Message) bool {
		update, isUpdate := m.(*message.Update)
		return cluster.FindStatement(m, ring.ClaimPrevote) != nil || isUpdate && len(update.Certificates) > 0
	}
	for name, test := range map[string]struct {
		isWithheld     func(message.Message) bool
		withholdCount  int
		expectsPartial bool
	}{"spare": {carriesPrevote, 0, true}, "agreement": {carriesPrevote, 4, false}, "checkpoint": {cluster.CarriesCheckpointVote, 4, false}} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 32, 16, 0, cluster.DisableResizes, cluster.DisableRotation)
			config := n.WaitUntilHealthy(time.Second)[0]
			members, spares := n.ListMembers(config), n.ListSparePeers(config)
			n.StoreRecords(members, 8000, 10)
			var hosts []*virtual.Host
			for _, spare := range spares {
				hosts = append(hosts, spare.Host)
			}
			syncgroup.ShareBusyCore(n.Network, 0.9, hosts...)
			n.RunFor(time.Minute)
			cluster.CrashPeers(members[:1])
			n.WaitUntil(3*time.Minute, func() bool { return slices.ContainsFunc(spares, (*testPeer).VotesPartially) })
			newcomer := spares[slices.IndexFunc(spares, (*testPeer).VotesPartially)]

			withholders := members[2:][:test.withholdCount]
			n.IsWithheld = func(peer *testPeer, m message.Message) bool {
				return slices.Contains(withholders, peer) && test.isWithheld(m)
			}
			n.IsCallDropped = func(_ *testPeer, to ring.Contact, m message.Message) bool {
				_, isPull := m.(*message.Pull)
				return (isPull || test.isWithheld(m)) && slices.ContainsFunc(withholders, func(peer *testPeer) bool { return peer.Key.ID() == to.ID })
			}
			cluster.CrashPeers(members[1:2])
			n.WaitUntil(3*time.Minute, func() bool {
				return n.HasMembership(func(s group.Status) bool { return s.Config.Epoch == config.Epoch+2 && s.Active })
			})
			n.RunFor(30 * time.Second)
			require.Equal(t, test.expectsPartial, newcomer.VotesPartially())
			require.False(t, n.HasMembership(func(s group.Status) bool { return s.Config.Origin == ring.OriginRecovery }))
		})
	}
}
