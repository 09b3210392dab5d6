package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestRestartedMembersLearnOfAReopeningWithoutTheSupervisor(t *testing.T) {
	n := startNetwork(t, 60, 7, 2, cluster.DisableResizes)
	lost := n.WaitUntilHealthy(time.Second)[0]
	members := n.ListMembers(lost)
	// The restarted members know other groups from their route caches.
	routes := n.Client.Router.Routes()
	cluster.CrashPeers(members)
	n.RunFor(15 * time.Minute)
	n.Supervisor.Reopen(lost.Prefix, func(_ ring.Ref, err error) { require.NoError(t, err) })
	n.WaitUntilHealthy(5 * time.Minute)
	n.WriteAll()
	n.SupervisorHost.Kill()

	isLinkUp := false
	n.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		isFromMember := slices.ContainsFunc(members, func(p *testPeer) bool { return p.Host == sender })
		if isLinkUp || isFromMember == slices.ContainsFunc(members, func(p *testPeer) bool { return p.Host.Address() == packet.To }) {
			n.Deliver(virtual.DefaultDelay, packet)
		}
	})
	n.RestartPeers(members)
	for _, member := range members {
		for _, route := range routes {
			member.Router.Add(route)
		}
	}
	countOldMembers := func() int {
		return len(slices.DeleteFunc(slices.Clone(members), func(p *testPeer) bool { return p.Groups.FindConfig(lost.Ref) == nil }))
	}
	n.RunFor(8 * time.Second)
	require.Equal(t, lost.Size(), countOldMembers())
	isLinkUp = true
	n.RunFor(30 * time.Second)
	require.Less(t, countOldMembers(), lost.Quorum())
}
